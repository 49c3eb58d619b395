package evm

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"

	"weft.dev/weft/internal/model/entry"
)

// ErrMayNotDeploy fails a whole run under Env.NoDeploy that ends with new code in the state. It has no effect, and uses all its gas.
//
// The rule is applied once the run is over, so no contract can see it. The run has then read the same keys and done the same work as
// without the rule. So a prediction need not know of it, and it makes no attempt void.
var ErrMayNotDeploy = errors.New("deployment not allowed: the quota that pays for this transaction may not deploy contracts")

// undoDeployment applies that rule to a run that has come to its end. PeakGas stays the work that was done.
func (m *Machine) undoDeployment(env Env, msg *Message, result *Result) {
	if env.NoDeploy && m.world.leavesNewCode() {
		m.world.revertAll()
		result.Err, result.GasUsed, result.Output = ErrMayNotDeploy, msg.Gas, nil
	}
}

// showingDeployment returns hooks that see the top frame fail if undoDeployment is going to undo it.
func (m *Machine) showingDeployment(hooks *tracing.Hooks) *tracing.Hooks {
	if hooks.OnExit == nil {
		return hooks
	}
	shown := *hooks
	shown.OnExit = func(depth int, output []byte, gasUsed uint64, err error, reverted bool) {
		if depth == 0 && m.world.leavesNewCode() {
			output, err, reverted = nil, ErrMayNotDeploy, true
		}
		hooks.OnExit(depth, output, gasUsed, err, reverted)
	}
	return &shown
}

// leavesNewCode reports whether an account has got code in this run, and has not destroyed itself.
func (w *world) leavesNewCode() bool {
	for i := range w.accesses {
		a := &w.accesses[i]
		if a.Key.Kind == entry.Code && a.Before == (common.Hash{}) && entry.IsCodeHash(a.After) && !w.has(a.Key.Address, destructed) {
			return true
		}
	}
	return false
}
