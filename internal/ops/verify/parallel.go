package verify

import (
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
)

// A Step is a transaction or a call for a Pipeline.
type Step struct {
	Message core.Message
	Block   Block
	Call    bool    // as Oracle.Call, and not Oracle.Apply
	Guesses []Guess // slots that the steps just before it have probably changed
	Series  int     // if not zero, it probably depends on the earlier steps that have this number

	// Done gets the result, in the order of the steps, during some later Add or Drain. It must not keep it.
	Done func(*Result)
}

// Result is what came of a step.
type Result struct {
	Receipt  Receipt // of a transaction
	Output   []byte  // of a call
	Err      error
	Touched  []common.Address
	RanTwice bool
}

// A Guess is what a slot may hold. A wrong or missing one costs time, and changes no result.
type Guess struct {
	Address     common.Address
	Slot, Value common.Hash
}

// MaxInPipeline is the most steps that a Pipeline has added and not finished.
const MaxInPipeline = 1024

const finishedAtOnce = 32 // so that the caller is not woken for each

// A Pipeline has the results of Apply or Call on each step in turn, but uses many cores.
//
// Helpers run steps ahead of their turn, each on a new StateDB over the state of the moment and the step's guesses.
// A new StateDB knows nothing but what its reader tells it, so the reader sees every input of the run. When a step's
// turn comes, those inputs are compared with the true state. If all are equal, so is the result, and its changes
// are stored; if not, it runs again on the true state.
type Pipeline struct {
	oracle   *Oracle
	ring     [MaxInPipeline]attempt
	added    int64
	finished atomic.Int64
	series   map[int]*series
	waiting  chan *attempt
	helpers  sync.WaitGroup
}

// Pipeline starts a pipeline. Until that is closed, use only the oracle's Slot, which sees the finished steps.
func (o *Oracle) Pipeline(cores int) *Pipeline {
	o.flush()
	p := &Pipeline{oracle: o, waiting: make(chan *attempt, MaxInPipeline), series: map[int]*series{}}
	for i := range p.ring {
		p.ring[i] = attempt{world: o.world, ran: make(chan struct{}, 1)}
	}
	for range max(cores-1, 1) { // one is the caller's, which must never wait for a helper to yield
		p.help(p.waiting)
	}
	return p
}

func (p *Pipeline) help(waiting <-chan *attempt) {
	m := newMachine(p.oracle.evm.ChainConfig(), p.oracle.hashes, p.oracle.db.authorities)
	p.helpers.Go(func() {
		for a := range waiting {
			if a.run(m, true); a.series != nil {
				a.series.note(a)
			}
			a.ran <- struct{}{}
		}
	})
}

// Add queues the next step.
func (p *Pipeline) Add(step Step) {
	if p.added-p.finished.Load() == MaxInPipeline {
		p.finish(finishedAtOnce)
	}
	a := &p.ring[p.added%MaxInPipeline]
	a.Step, a.number, a.series = step, p.added, nil
	p.added++
	if step.Series == 0 {
		p.waiting <- a
	} else {
		a.series = p.seriesOf(step.Series)
		a.series.waiting <- a
	}
	for p.finished.Load() < p.added && len(p.ring[p.finished.Load()%MaxInPipeline].ran) > 0 {
		p.finish(1)
	}
}

// Drain finishes every step.
func (p *Pipeline) Drain() {
	for p.finished.Load() < p.added {
		p.finish(min(p.added-p.finished.Load(), finishedAtOnce))
	}
	for _, s := range p.series {
		s.forget()
	}
}

// Close drains the pipeline and gives the oracle back.
func (p *Pipeline) Close() {
	p.Drain()
	close(p.waiting)
	for _, s := range p.series {
		close(s.waiting)
	}
	p.helpers.Wait()
	p.oracle.db.open(p.oracle.world)
}

func (p *Pipeline) finish(n int64) {
	for i := n - 1; i >= 0; i-- {
		<-p.ring[(p.finished.Load()+i)%MaxInPipeline].ran
	}
	for range n {
		a := &p.ring[p.finished.Load()%MaxInPipeline]
		if !a.readTheTruth() {
			a.run(p.oracle.machine, false)
			p.oracle.db.open(a.world)
		}
		p.oracle.trace.add(a)
		a.store(&a.wrote)
		a.Done(&a.result)
		p.finished.Add(1)
	}
}

// attempt is one run of a step. It is that run's state.Reader, and notes each value that it hands out.
// Code needs no note: it is asked for by its hash, which is part of the account.
type attempt struct {
	*world
	Step
	number int64
	series *series // nil if it has none
	early  bool    // before its turn
	ran    chan struct{}

	read, wrote values
	result      Result
}

func (a *attempt) run(m *machine, early bool) {
	a.early, a.result = early, Result{Touched: a.result.Touched[:0], RanTwice: !early}
	a.read.clear()
	a.wrote.clear()
	m.db.open(a)
	if r := &a.result; a.Call {
		r.Output, r.Err = m.call(a.Message, a.Block)
	} else {
		r.Receipt, r.Err = m.apply(a.Message, a.Block)
		m.db.listChanges(&a.wrote, a.world)
	}
	a.result.Touched = append(a.result.Touched, m.db.touched...)
}

func (a *attempt) Account(address common.Address) (*types.StateAccount, error) {
	account := a.account(address)
	if a.early && !a.Call && address == a.Message.From && account.nonce < a.Message.Nonce {
		account.nonce = a.Message.Nonce
		if !account.exists() {
			account.codeHash = types.EmptyCodeHash
		}
	}
	a.read.accounts = append(a.read.accounts, accountValue{address: address, account: account})
	return account.forStateDB(), nil
}

func (a *attempt) account(address common.Address) account {
	if a.early && a.series != nil {
		if guess, found := a.series.account(address); found {
			return guess
		}
	}
	return a.accounts.get(address)
}

func (a *attempt) Storage(address common.Address, slot common.Hash) (common.Hash, error) {
	key := slotKey{address, slot}
	value := a.slot(key)
	a.read.slots = append(a.read.slots, slotValue{key, value})
	return value, nil
}

func (a *attempt) slot(key slotKey) common.Hash {
	if a.early {
		for i := range a.Guesses {
			if g := &a.Guesses[i]; g.Address == key.address && g.Slot == key.slot {
				return g.Value
			}
		}
	}
	if a.early && a.series != nil {
		if guess, found := a.series.slot(key); found {
			return guess
		}
	}
	return a.slots.get(key)
}

func (a *attempt) readTheTruth() bool {
	for i := range a.read.accounts {
		if v := &a.read.accounts[i]; a.accounts.own(v.address) != v.account {
			return false
		}
	}
	for i := range a.read.slots {
		if v := &a.read.slots[i]; a.slots.own(v.key) != v.value {
			return false
		}
	}
	return true
}
