package evm

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// ErrTooMuchCode fails a whole run, which no contract can catch: it has no effect, and uses all its gas.
var ErrTooMuchCode = fmt.Errorf("code limit exceeded: a transaction or call may look at the code of at most %d different contracts", limits.Codes)

// A codeCount holds a run to limits.Codes. Contracts with the same code count once, and those that the run creates not at all.
type codeCount struct {
	contracts int
	different map[common.Hash]bool // nil until the contracts are so many that it matters
}

func (c *codeCount) exceeded() bool { return len(c.different) > limits.Codes }

// add counts the last of the accesses, which found code. It unwinds the run if that is one too many.
func (c *codeCount) add(accesses []Access) {
	if c.contracts++; c.contracts <= limits.Codes {
		return
	}
	if c.different == nil {
		c.different = make(map[common.Hash]bool, c.contracts)
	} else {
		accesses = accesses[len(accesses)-1:]
	}
	for i := range accesses {
		if a := &accesses[i]; a.Key.Kind == entry.Code && entry.IsCodeHash(a.Before) {
			c.different[a.Before] = true
		}
	}
	if c.exceeded() {
		panic(abort{})
	}
}

// failForCode ends a run that was unwound for looking at too much code.
func (m *Machine) failForCode(env Env, msg *Message) *Result {
	if env.Budget > 0 && msg.Gas > env.Budget {
		return &Result{OverBudget: true}
	}
	w := &m.world
	w.revertAll()
	result := &Result{Err: ErrTooMuchCode, GasUsed: msg.Gas, PeakGas: msg.Gas, ReadNumber: true, ReadTime: true}
	w.finish(result)
	return result
}

// trackingFrames returns hooks, and a function that tells them how a run has ended which was unwound for its codes: each open frame fails with all its gas.
func (m *Machine) trackingFrames(hooks *tracing.Hooks) (_ *tracing.Hooks, fail func(*Message)) {
	if hooks == nil || hooks.OnExit == nil {
		return hooks, func(*Message) {}
	}
	var open []uint64 // the gas of each frame
	tracked := *hooks
	tracked.OnEnter = func(depth int, kind byte, from, to common.Address, input []byte, gas uint64, value *big.Int) {
		if open = append(open, gas); hooks.OnEnter != nil {
			hooks.OnEnter(depth, kind, from, to, input, gas, value)
		}
	}
	tracked.OnExit = func(depth int, output []byte, gasUsed uint64, err error, reverted bool) {
		if !m.world.codes.exceeded() { // as it is unwound, the EVM says that its calls have succeeded
			open = open[:len(open)-1]
			hooks.OnExit(depth, output, gasUsed, err, reverted)
		}
	}
	return &tracked, func(msg *Message) {
		for depth, gas := range slices.Backward(open) {
			hooks.OnExit(depth, nil, gas, ErrTooMuchCode, true)
		}
		if hooks.OnTxEnd != nil {
			hooks.OnTxEnd(&types.Receipt{GasUsed: msg.Gas}, nil)
		}
	}
}
