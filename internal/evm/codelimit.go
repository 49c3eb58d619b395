package evm

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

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
