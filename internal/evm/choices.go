package evm

import (
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/entry"
)

// Choices sum up how a run's branches, comparisons and arithmetic came out, by their places in the code.
// The stack's height is part of a place, which tells most callers of a shared function apart.
type Choices [1 << 14]uint32

// Hooks returns a tracer that fills them in, and also calls another, which may be nil.
func (c *Choices) Hooks(other *tracing.Hooks) *tracing.Hooks {
	var computing *uint32 // the place of the opcode before, if its result is now on the stack
	placeOf := func(depth int, pc uint64, height int) *uint32 {
		return &c[entry.Mix(pc, uint64(depth)<<48|uint64(height)<<32)%uint64(len(c))]
	}
	note := func(place *uint32, outcome uint64) { *place = uint32(entry.Mix(uint64(*place)+1, outcome)) }
	return &tracing.Hooks{OnOpcode: func(pc uint64, code byte, gas, cost uint64, scope tracing.OpContext, returned []byte, depth int, err error) {
		op, stack := vm.OpCode(code), scope.StackData()
		if computing != nil && len(stack) > 0 {
			for _, limb := range stack[len(stack)-1] {
				note(computing, limb)
			}
		}
		if other != nil { // it may change the stack
			other.OnOpcode(pc, code, gas, cost, scope, returned, depth, err)
		}
		switch computing = nil; {
		case err != nil:
		case vm.ADD <= op && op < vm.KECCAK256:
			computing = placeOf(depth, pc, len(stack))
		case op == vm.JUMPI && turnOf(op, stack):
			note(placeOf(depth, pc, len(stack)), 2)
		case op == vm.JUMPI:
			note(placeOf(depth, pc, len(stack)), 1)
		}
	}}
}
