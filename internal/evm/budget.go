package evm

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// overBudget is the panic that stops the interpreter.
type overBudget struct{}

// A meter watches the interpreter opcode by opcode. It stops the run before the work
// that would pass the budget, and notes what the run reads of its block.
//
// It must count no gas that may come back: compiled traces stop at other points, and both have to agree on whether an entry is void.
type meter struct {
	world  *world
	on     bool
	hooks  *tracing.Hooks
	budget uint64
	// floor is the least gas that all frames together may have left.
	floor uint64
	// waiting has, for each frame, the gas that its callers hold.
	waiting []uint64
	left    uint64 // in the running frame once its opcode has been paid for, or in compiled frames before the first
	total   uint64 // in all frames, when it was last checked

	readNumber, readTime bool
}

func (m *meter) reset(gas, budget uint64, wanted bool) {
	if m.hooks == nil {
		m.hooks = &tracing.Hooks{OnEnter: m.onEnter, OnOpcode: m.onOpcode, OnExit: m.onExit}
	}
	*m = meter{world: m.world, on: wanted && budget > 0, hooks: m.hooks, budget: budget, floor: gas - min(gas, budget), total: gas, waiting: m.waiting[:0]}
}

func (m *meter) check(gas uint64) {
	if m.total = m.waiting[len(m.waiting)-1] + gas; m.total < m.floor {
		panic(overBudget{})
	}
}

func (m *meter) onEnter(depth int, kind byte, from, to common.Address, input []byte, gas uint64, value *big.Int) {
	op, waiting := vm.OpCode(kind), m.left
	if depth > 0 {
		// A call's cost includes the gas that it passes on. A creation's does not.
		if waiting = m.waiting[depth-1] + m.left; op == vm.CREATE || op == vm.CREATE2 {
			waiting -= gas
		}
	}
	m.waiting = append(m.waiting[:depth], waiting)
	m.check(gas)
	precompile := precompileAt(to)
	if precompile == nil || op == vm.SELFDESTRUCT {
		return
	}
	// A call that its caller can't fund runs nothing.
	if sends := op == vm.CALL || op == vm.CALLCODE; !sends || canTransfer(m.world, from, uint256.MustFromBig(value)) {
		m.check(gas - min(gas, precompile.RequiredGas(input)))
	}
}

func (m *meter) onExit(depth int, _ []byte, _ uint64, _ error, _ bool) { m.waiting = m.waiting[:depth] }

func (m *meter) onOpcode(_ uint64, op byte, gas, cost uint64, _ tracing.OpContext, _ []byte, _ int, err error) {
	if err != nil {
		return
	}
	m.left = gas - cost
	switch vm.OpCode(op) {
	case vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL:
		return // checked on entry
	case vm.NUMBER, vm.BLOCKHASH, vm.PREVRANDAO:
		m.readNumber = true
	case vm.TIMESTAMP:
		m.readTime = true
	}
	m.check(m.left)
}
