package evm

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"
)

// An instruction's shortcut depends on which operands are constants, and on whether those fit in 16 or 32 bits.
func TestShortcutsAtTheEdgesOfTheirForms(t *testing.T) {
	t.Parallel()
	words := []*uint256.Int{uint256.NewInt(1), uint256.NewInt(33)}
	for _, bits := range []uint{5, 6, 7, 8, 16, 32, 64, 128, 160, 255, 256} {
		power := new(uint256.Int).Lsh(uint256.NewInt(1), bits)
		words = append(words, power, new(uint256.Int).SubUint64(power, 1))
	}
	tw := newTwins(t)
	for _, op := range []vm.OpCode{vm.ADD, vm.SUB, vm.MUL, vm.AND, vm.SHL, vm.SHR, vm.LT, vm.SLT, vm.EQ, vm.MSTORE, vm.CALLDATALOAD} {
		for _, x := range words {
			for _, y := range words {
				msg := &Message{From: sender, To: &a, Nonce: 1, Gas: 200_000, Data: slices.Concat(x.PaddedBytes(32), y.PaddedBytes(32))}
				for _, constants := range [][2]*uint256.Int{{}, {x, nil}, {nil, y}, {x, y}} {
					tw.run(Env{}, msg, newMemory(showing(op, constants)), 0)
				}
			}
		}
	}
	tw.wantHits(1)
}

// showing returns the result of an opcode, or reverts with it if that is zero. An operand that is nil comes from the call's data.
func showing(op vm.OpCode, constants [2]*uint256.Int) *program.Program {
	p := program.New()
	push := func(operands ...int) *program.Program {
		for _, i := range operands {
			if constants[i] == nil {
				p.Push(32 * i).Op(vm.CALLDATALOAD)
			} else {
				p.Push(constants[i])
			}
		}
		return p
	}
	result := func() *program.Program {
		if push(1, 0).Op(op); op == vm.MSTORE { // only the second finds memory large enough for a shortcut
			push(0).Op(vm.MLOAD, vm.CALLER, vm.NOT)
			push(0).Op(vm.MSTORE)
		}
		return p
	}
	result().Op(vm.POP)
	result()
	result()
	p.Push(p.Size()+9).Op(vm.JUMPI, vm.PUSH0, vm.MSTORE, vm.PUSH1, 32, vm.PUSH0, vm.REVERT)
	return p.Op(vm.JUMPDEST, vm.PUSH0, vm.MSTORE, vm.PUSH1, 32, vm.PUSH0, vm.RETURN)
}

// Traces and the interpreter share the tables, so a comparison of those two would miss a fault in them.
func TestTablesGrowRevertAndLeaveNothingToTheNextRun(t *testing.T) {
	// For each i from the argument down to 1, this adds i to transient slot i, adds that to slot i, and warms an account.
	adding := func(p *program.Program) *program.Program {
		_, loop := p.Op(vm.PUSH0, vm.CALLDATALOAD).Jumpdest()
		p.Op(vm.DUP1, vm.DUP1, vm.TLOAD, vm.ADD, vm.DUP1, vm.DUP3, vm.TSTORE, vm.DUP2, vm.SLOAD, vm.ADD, vm.DUP2, vm.SSTORE)
		p.Op(vm.DUP1, vm.BALANCE, vm.POP, vm.DUP1, vm.PUSH0, vm.PUSH0, vm.LOG1)
		return p.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI)
	}
	outer := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.MSTORE).DelegateCall(nil, b, 0, 32, 0, 0)
	tw, state := newTwins(t), newMemory(adding(adding(outer)), adding(program.New()).Op(vm.PUSH0, vm.PUSH0, vm.REVERT))
	for _, keys := range []int{3, 2 * firstBuckets, 3, 2 * maxKeptRows, 3, 2 * firstBuckets} {
		msg := callWith(200_000_000, uint64(keys))
		msg.Call = true
		got := tw.run(Env{}, msg, state, 0)
		if !reflect.DeepEqual(got, NewMachine(1).Trace(Env{}, msg, state, nil)) {
			t.Fatalf("with %d keys, a used machine differs from a new one", keys)
		}
		written := slices.DeleteFunc(got.Accesses, func(x Access) bool { return x.After == x.Before })
		if got.Err != nil || len(written) != keys || len(got.Logs) != 2*keys {
			t.Fatalf("%d keys gave %d writes, %d logs and the error %v", keys, len(written), len(got.Logs), got.Err)
		}
		for _, x := range written {
			if slot, value := x.Key.Slot.Big().Int64(), x.After.Big().Int64(); value != 3*slot {
				t.Fatalf("with %d keys, slot %d has %d", keys, slot, value)
			}
		}
	}
	tw.wantHits(1)
}
