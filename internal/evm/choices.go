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
	return &tracing.Hooks{OnOpcode: func(pc uint64, op byte, _, _ uint64, scope tracing.OpContext, _ []byte, _ int, err error) {
		if err != nil || !isTurn(vm.OpCode(op)) {
			return
		}
		place, turn := &c[pc%uint64(len(c))], uint64(1)
		if turnOf(vm.OpCode(op), scope.StackData()) {
			turn = 2
		}
		*place = entry.Mix(*place, turn)
	}}
}
