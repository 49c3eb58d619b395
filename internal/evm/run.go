package evm

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

// Traces holds the compiled traces of all the Machines in this process.
var Traces = compiled.NewCache()

// checkOneIn is how seldom a run is repeated on the interpreter if all its traces have been checked before.
const checkOneIn = 256

// Run runs msg on state: as compiled traces if it can, and otherwise on the interpreter. Neither the
// Result nor the questions that state is asked depend on which, unless the run passes its budget. Then
// one may ask a little more than the other before it stops, and so be aborted instead.
//
// The first run through any trace is repeated on the interpreter, and so is a random sample of
// the others. The interpreter's result is the one that counts, and a difference turns traces off.
func (m *Machine) Run(env Env, msg *Message, state State) *Result {
	if m.Interprets || env.Expired || !m.traces.On() {
		return m.Trace(env, msg, state, nil)
	}
	quick := m.runCompiled(env, msg, state)
	if quick != nil && quick.returned() {
		m.traces.Hits.Add(1)
	}
	if quick != nil && (quick.OverBudget || !m.runner.Unchecked() && rand.Uint32N(checkOneIn) != 0) {
		return quick
	}

	m.answers.recall(&m.world)
	result := m.Trace(env, msg, &m.answers, nil)
	switch {
	case result.OverBudget && (quick == nil || quick.Aborted):
	case !m.answers.repeated() || quick != nil && !quick.equal(result):
		m.traces.Fault(fmt.Errorf("a run differs from the interpreter's: sender %v, nonce %d, recipient %v", msg.From, msg.Nonce, msg.To))
	case quick != nil:
		if m.traces.Checked.Add(1); quick.returned() { // any other shows too little
			m.runner.Confirm()
		}
	case msg.To != nil && result.returned():
		m.traces.Misses.Add(1)
	}
	return result
}

// returned reports whether the outermost frame came to a STOP, RETURN or REVERT.
func (r *Result) returned() bool {
	return !r.Aborted && !r.OverBudget && (r.Err == nil || r.Err == ErrExecutionReverted)
}

// runCompiled does what apply and core.ApplyMessage would. It returns nil to leave the run to them.
func (m *Machine) runCompiled(env Env, msg *Message, state State) (result *Result) {
	m.begin(env, msg, state, nil)
	if msg.To == nil || msg.From == entry.SystemAddress {
		return nil
	}
	intrinsic, floor, err := fixedGas(msg)
	if err != nil || msg.Gas < max(intrinsic, floor) || msg.Gas > MaxTxGas && !msg.Call {
		return nil
	}
	admitted := false
	defer func() {
		switch p := recover(); {
		case p == nil:
		case p == abort{} && !admitted:
			result = m.aborted(env, msg, msg.Gas)
		case p == abort{}:
			result = m.aborted(env, msg, m.runner.GasLeft())
		case p == overBudget{}:
			result = &Result{OverBudget: true}
		case m.world.asking:
			panic(p) // it is the caller's own
		default:
			m.traces.Fault(fmt.Errorf("a call to %v: %v", msg.To, p))
		}
	}()
	w, budget := &m.world, cmp.Or(env.Budget, NoLimit)
	m.authorize(msg)
	if admitted = w.admit(msg); !admitted {
		return nil
	}
	if !w.hasLocalNonce(msg.From) { // an authorization has found that a call's sender is a contract, whose nonce is a key
		return nil
	}
	w.senderNonce++
	w.Prepare(osaka, msg.From, common.Address{}, msg.To, nil, msg.AccessList)
	call := compiled.Call{From: msg.From, To: *msg.To, Value: msg.Value, Data: msg.Data, Gas: msg.Gas, IntrinsicGas: intrinsic, Budget: budget}
	exit := m.runner.Run(&call)
	if exit.Status == compiled.GaveUp {
		return nil
	}
	if exit.Status == compiled.OverBudget {
		return &Result{OverBudget: true}
	}
	peak := msg.Gas - exit.GasLeft
	used := peak - min(w.refund, peak/params.RefundQuotientEIP3529)
	result = &Result{GasUsed: max(used, floor), PeakGas: max(peak, floor), Output: exit.Output, ReadNumber: exit.ReadNumber, ReadTime: exit.ReadTime}
	if exit.Status == compiled.Reverted {
		result.Err = ErrExecutionReverted
	}
	m.undoDeployment(env, msg, result)
	return m.finish(result)
}

// create runs a creation on the interpreter, in the middle of a compiled run.
func (m *Machine) create(c *compiled.Creation) (created common.Address, reverted []byte, gasLeft uint64) {
	m.evm.SetTxContext(vm.TxContext{Origin: m.world.sender, GasPrice: new(uint256.Int)})
	m.meter.left = c.Waiting
	gas, err := vm.NewGasBudget(c.Gas, 0), error(nil)
	if c.Salt == nil {
		reverted, created, gas, err = m.evm.Create(c.Creator, c.Code, gas, &c.Value)
	} else {
		reverted, created, gas, err = m.evm.Create2(c.Creator, c.Code, gas, &c.Value, c.Salt)
	}
	if err != nil {
		created = common.Address{}
	}
	if err != ErrExecutionReverted {
		reverted = nil
	}
	return created, reverted, gas.ExecutionGas
}

func (r *Result) equal(other *Result) bool {
	return r.Aborted == other.Aborted && r.OverBudget == other.OverBudget && r.ReadNumber == other.ReadNumber && r.ReadTime == other.ReadTime &&
		r.Err == other.Err && r.GasUsed == other.GasUsed && r.PeakGas == other.PeakGas &&
		bytes.Equal(r.Output, other.Output) && slices.Equal(r.Accesses, other.Accesses) && slices.EqualFunc(r.Code, other.Code, bytes.Equal) &&
		slices.EqualFunc(r.Logs, other.Logs, func(a, b entry.Log) bool {
			return a.Address == b.Address && slices.Equal(a.Topics, b.Topics) && bytes.Equal(a.Data, b.Data)
		})
}
