package verify

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sys/unix"
)

// A sample ends at whichever of these comes first. Either is a few seconds of one core.
const (
	sampleTransactions = 30_000
	sampleGas          = 5_000_000_000
)

// A Yardstick says how hard some transactions are, whatever runs them.
type Yardstick struct {
	Transactions int `json:"transactions"` // on which it was measured
	// Rate is R: how many of them plain go-ethereum runs in a second of one core, with
	// the state in memory and the senders already recovered.
	Rate float64 `json:"rate"`
	// CriticalPath is the share of the gas that lies on the longest chain of transactions in
	// which each needs the result of the one before. With any number of cores, Rate / CriticalPath is the limit.
	CriticalPath float64 `json:"criticalPath"`
}

// A Trace is the first transactions that pipelines have finished since it began, with the state that they found.
type Trace struct {
	oracle *Oracle
	steps  []Step
	before *world // only what the steps read
	seen   map[common.Address]bool

	// The gas on the longest chain that ends with the last change of each.
	slots           map[slotKey]uint64
	balances, codes map[common.Address]uint64
	gas, longest    uint64
}

// StartTrace has the oracle's pipelines keep their next transactions, for a Yardstick.
func (o *Oracle) StartTrace() *Trace {
	o.trace = &Trace{
		oracle: o, before: new(world), seen: map[common.Address]bool{},
		slots: map[slotKey]uint64{}, balances: map[common.Address]uint64{}, codes: map[common.Address]uint64{},
	}
	return o.trace
}

// add takes an attempt that has read the truth, before its changes are stored.
func (t *Trace) add(a *attempt) {
	if t == nil || a.Call || a.result.Err != nil || len(t.steps) == sampleTransactions || t.gas >= sampleGas {
		return
	}
	t.steps = append(t.steps, Step{Message: a.Message, Block: a.Block})
	for _, v := range a.read.accounts {
		if !t.seen[v.address] {
			t.seen[v.address] = true
			v.code = a.code.own(v.account.codeHash)
			t.before.store(&values{accounts: []accountValue{v}})
		}
	}
	for _, v := range a.read.slots {
		if _, seen := t.slots[v.key]; !seen {
			t.slots[v.key] = 0
			t.before.slots.set(v.key, v.value)
		}
	}
	t.extendChains(a)
}

// extendChains puts a transaction after the last to change a slot or code that it reads, or a balance that it changes.
// A sender's nonce makes no chain, since it is known without running anything.
func (t *Trace) extendChains(a *attempt) {
	var chain uint64
	for _, v := range a.read.slots {
		chain = max(chain, t.slots[v.key])
	}
	for _, v := range a.read.accounts {
		chain = max(chain, t.codes[v.address])
	}
	for _, v := range a.wrote.accounts {
		if v.account.balance != a.accounts.own(v.address).balance {
			chain = max(chain, t.balances[v.address])
		}
	}
	gas := uint64(a.result.Receipt.GasUsed)
	chain += gas
	t.gas, t.longest = t.gas+gas, max(t.longest, chain)

	for _, v := range a.wrote.slots {
		if v.value != a.slots.own(v.key) {
			t.slots[v.key] = chain
		}
	}
	for _, v := range a.wrote.accounts {
		old := a.accounts.own(v.address)
		if v.account.balance != old.balance {
			t.balances[v.address] = chain
		}
		if v.account.codeHash != old.codeHash && v.account.codeHash != types.EmptyCodeHash {
			t.codes[v.address] = chain
		}
	}
}

// Measure runs the trace's transactions again, on one bare StateDB with none of the oracle's bookkeeping.
// It counts its own thread's CPU time, so that a busy machine does not lower the rate.
func (t *Trace) Measure() (*Yardstick, error) {
	if len(t.steps) == 0 {
		return nil, errors.New("no transaction ran")
	}
	m := newMachine(t.oracle.evm.ChainConfig(), t.oracle.hashes, t.oracle.db.authorities)
	m.db.open(t.before)
	m.evm.StateDB = m.db.StateDB

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var gas uint64
	began := threadTime()
	for _, step := range t.steps {
		used, err := m.applyBare(step.Message, step.Block)
		if err != nil {
			return nil, err
		}
		gas += used
	}
	took := threadTime() - began
	if gas != t.gas {
		return nil, fmt.Errorf("run again, the transactions used %d gas and not %d", gas, t.gas)
	}
	return &Yardstick{len(t.steps), float64(len(t.steps)) / took.Seconds(), float64(t.longest) / float64(t.gas)}, nil
}

func (m *machine) applyBare(msg core.Message, block Block) (gas uint64, err error) {
	m.begin(&msg, block)
	defer m.db.Finalise(m.rules)
	if m.db.GetBalance(msg.From).Lt(msg.Value) {
		return m.bounce(&msg, true)
	}
	result, err := core.ApplyMessage(m.evm, &msg, nil)
	if err := cmp.Or(err, m.db.Error()); err != nil {
		return 0, err
	}
	return result.UsedGas, nil
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // it fails only for a clock that does not exist
	return time.Duration(now.Nano())
}
