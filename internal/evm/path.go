package evm

import (
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// These bound a Path's memory.
const (
	mostTurns    = 1 << 18
	mostReadings = 1 << 12
)

// A Path is the way that one run took through the code. Of a very long run it has only the start.
type Path struct {
	turns    []bool            // how each comparison and branch came out
	readings map[site][]uint64 // what GAS gave there, each time
	read     int               // how many those are
}

type site struct {
	depth int
	pc    uint64
}

// Hooks returns a tracer that records the path anew.
func (p *Path) Hooks() *tracing.Hooks {
	*p = Path{readings: map[site][]uint64{}}
	return &tracing.Hooks{OnOpcode: func(pc uint64, code byte, gas, cost uint64, scope tracing.OpContext, _ []byte, depth int, err error) {
		switch op, at := vm.OpCode(code), (site{depth, pc}); {
		case err != nil:
		case isTurn(op) && len(p.turns) < mostTurns:
			p.turns = append(p.turns, turnOf(op, scope.StackData()))
		case op == vm.GAS && p.read < mostReadings:
			p.readings[at] = append(p.readings[at], gas-cost)
			p.read++
		}
	}}
}

// Bytes is about the memory that the path takes.
func (p *Path) Bytes() int { return cap(p.turns) + 16*p.read + 96*len(p.readings) }

// Scaled returns a path that has only this one's readings of the gas, each multiplied by part/whole.
func (p *Path) Scaled(part, whole uint64) *Path {
	scaled := &Path{readings: map[site][]uint64{}}
	for at, readings := range p.readings {
		for _, gas := range readings {
			scaled.readings[at] = append(scaled.readings[at], gas*part/whole)
		}
	}
	return scaled
}

// Steer returns a tracer that changes the stack of a run, so that it takes this path's turns, and is told the gas that another run had.
// Such a run is no run of the EVM, and its result is only to be compared. followed says afterwards whether it took all those turns, and no more.
func (p *Path) Steer(gasOf *Path) (hooks *tracing.Hooks, followed func() bool) {
	taken, visits := 0, map[site]int{}
	var reading *uint64 // for the GAS that has just run
	hooks = &tracing.Hooks{OnOpcode: func(pc uint64, code byte, _, _ uint64, scope tracing.OpContext, _ []byte, depth int, err error) {
		op, at, stack := vm.OpCode(code), site{depth, pc}, scope.StackData()
		if reading != nil && err == nil && usesOnlyStack(op) { // any other has been given its memory already
			stack[len(stack)-1].SetUint64(*reading)
		}
		switch reading = nil; {
		case err != nil:
		case isTurn(op):
			if taken < len(p.turns) {
				force(op, stack, p.turns[taken])
			}
			taken++
		case op == vm.GAS && visits[at] < len(gasOf.readings[at]):
			reading = &gasOf.readings[at][visits[at]]
			visits[at]++
		}
	}}
	return hooks, func() bool { return taken == len(p.turns) }
}

func usesOnlyStack(op vm.OpCode) bool {
	return op <= vm.SAR || vm.PUSH0 <= op && op <= vm.SWAP16 || op == vm.JUMPDEST
}

func isTurn(op vm.OpCode) bool { return vm.LT <= op && op <= vm.ISZERO || op == vm.JUMPI }

// turnOf returns how a comparison or a branch is about to come out.
func turnOf(op vm.OpCode, stack []uint256.Int) bool {
	first := &stack[len(stack)-1]
	if op == vm.ISZERO {
		return first.IsZero()
	}
	switch second := &stack[len(stack)-2]; op {
	case vm.LT:
		return first.Lt(second)
	case vm.GT:
		return first.Gt(second)
	case vm.SLT:
		return first.Slt(second)
	case vm.SGT:
		return first.Sgt(second)
	case vm.EQ:
		return first.Eq(second)
	default:
		return !second.IsZero()
	}
}

// force gives a comparison or a branch operands with which it comes out as wanted. Zeros and ones can do that for each.
func force(op vm.OpCode, stack []uint256.Int, wanted bool) {
	for bits := uint64(0); turnOf(op, stack) != wanted; bits++ {
		if op != vm.JUMPI { // whose first is its destination
			stack[len(stack)-1].SetUint64(bits & 1)
		}
		if op != vm.ISZERO {
			stack[len(stack)-2].SetUint64(bits >> 1)
		}
	}
}
