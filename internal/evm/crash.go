package evm

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrCrashed is no outcome: a transaction whose prediction has it must be kept out of the log, where it would stop every group that ran it.
var ErrCrashed = errors.New("the EVM crashed on this transaction, which is a bug in Weft")

// Predict is Run for a caller that must outlive a panic of the EVM. The result then has ErrCrashed,
// and the keys that led there, as reads. A panic of state is the caller's own, and goes on.
func (m *Machine) Predict(env Env, msg *Message, state State) (result *Result) {
	hasEnded := false
	defer func() {
		if hasEnded || m.world.asking {
			return
		}
		result = &Result{Err: fmt.Errorf("%w: %v", ErrCrashed, recover()), GasUsed: msg.Gas, PeakGas: msg.Gas, Accesses: m.world.copyAccesses()}
		result.Stack = debug.Stack()
		for i := range result.Accesses {
			result.Accesses[i].After = result.Accesses[i].Before
		}
		m.renew()
	}()
	result, hasEnded = m.Run(env, msg, state), true
	return result
}

// Crashed reports whether the result has ErrCrashed.
func (r *Result) Crashed() bool { return errors.Is(r.Err, ErrCrashed) }
