package evm

import (
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/entry"
)

// Choices sum up how a run's comparisons and branches came out, by their places in the code.
type Choices [256]uint64

// Hooks returns a tracer that fills them in.
func (c *Choices) Hooks() *tracing.Hooks {
	hasCompared := false
	return &tracing.Hooks{OnOpcode: func(pc uint64, op byte, _, _ uint64, scope tracing.OpContext, _ []byte, _ int, err error) {
		note := func(fromTop int) {
			stack, place := scope.StackData(), &c[pc%uint64(len(c))]
			*place = entry.Mix(*place, 1+uint64(min(stack[len(stack)-fromTop].BitLen(), 1)))
		}
		if hasCompared {
			note(1)
		}
		if err == nil && vm.OpCode(op) == vm.JUMPI {
			note(2)
		}
		hasCompared = err == nil && vm.LT <= vm.OpCode(op) && vm.OpCode(op) <= vm.ISZERO
	}}
}
