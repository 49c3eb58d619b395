package draft

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A Task is a job's signature check, its run, or both.
type Task struct {
	// Took is for the driver to set, before it does the next task.
	Took time.Duration

	Owner       any     // not for the worker to use
	Tx          *evm.Tx // which the check replaces with one that has its sender
	Checks      bool
	Runs, Heavy bool // the worker clears Runs if a run would be of no use
	Env         evm.Env
	Rounds      int
	Assumptions Assumptions
	Before      *Task         // in its batch
	Within      time.Duration // it is given back if those before it take so long

	Waited  time.Duration // for those before it
	Invalid error
	Draft   *Draft // whose Run is nil if the task has made none
}

// IsGivenBack reports whether the worker has left the task undone.
func (t *Task) IsGivenBack() bool { return t.Before != nil && t.Waited >= t.Within }

// Gas returns what the task's run used, and whether it checked a signature, for a simulation to charge.
func (t *Task) Gas() (gas uint64, checked bool) {
	if t.Draft.Run != nil {
		gas = t.Draft.Run.Gas
	}
	return gas, t.Checks && !t.IsGivenBack()
}

// Run returns the task's run, or nil, for a simulation to spoil. That can cost time, but never a right answer.
func (t *Task) Run() *predict.Run { return t.Draft.Run }

// A Worker does one task at a time.
type Worker struct {
	*predict.Runner
	chainID uint64
	cache   *cache.Cache
	view    *cache.View
	task    *Task // at hand
}

// NewWorker returns a worker for a pool with this cache.
func NewWorker(chainID uint64, c *cache.Cache) *Worker {
	return &Worker{Runner: predict.NewRunner(chainID, c), chainID: chainID, cache: c, view: c.NewView()}
}

// Do does a task. It may be called on any goroutine, while the pool steps.
func (w *Worker) Do(t *Task) {
	if t.Before != nil {
		t.Waited = t.Before.Waited + t.Before.Took
	}
	if t.IsGivenBack() {
		return
	}
	if t.Checks {
		t.Tx, t.Invalid = evm.CheckHashed(t.Tx.Raw, t.Tx.Hash, w.chainID)
		t.Runs = t.Runs && t.Invalid == nil && w.lookUpSender(t.Tx)
	}
	if t.Runs {
		t.Tx = t.Tx.WithAuthorities(w.chainID, predict.Budget(t.Heavy), w.leastNonce)
		w.task, t.Draft.Reads = t, slices.Grow(t.Draft.Reads, usualKeys)
		w.Reuse(t.Draft.accesses)
		t.Draft.Run = w.Runner.Run(t.Tx, t.Env, w, t.Rounds, t.Heavy)
		w.Reuse(nil)
		if !t.Heavy {
			t.Draft.Shape = t.Draft.Run.Shape(t.Tx)
		}
		w.task, t.Draft.accesses, t.Draft.Reads = nil, nil, t.Draft.Reads[:min(len(t.Draft.Reads), len(t.Draft.Run.Result.Accesses))]
	}
}

// lookUpSender notes in a transaction that has just been checked whether its sender has delegated.
// It reports false if the transaction's run would probably be thrown away, since its nonce is used or has to wait.
func (w *Worker) lookUpSender(tx *evm.Tx) (mayGoSoon bool) {
	next, hasDelegated := w.cache.NextNonce(tx.From)
	if hasDelegated {
		tx.Delegations = OfDelegatedSender(tx.Delegations)
	}
	return next == 0 || next == tx.Nonce || next+1 == tx.Nonce
}

// Read makes a worker a predict.Source.
func (w *Worker) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	d, tag := w.task.Draft, w.cache.Tag(k)
	d.Reads = append(d.Reads, Read{Tag: tag, Known: w.view.Look(k, tag)})
	r := &d.Reads[len(d.Reads)-1]
	value := r.Known.Value
	if !r.Known.Witnessed {
		r.Guessed, r.NeedsFetch = true, k.Kind != entry.Code && !r.Known.Hot
		value, r.Site = guesser.Guess(k, &r.Known)
	}
	r.IsAssumed = w.task.Assumptions.raise(tag, &value)
	if r.Known.Hot && k.Kind != entry.Code {
		d.HotAsOf = max(d.HotAsOf, r.Known.ValueAt)
	}
	d.IsHot, d.NeedsFetch = d.IsHot || r.Known.Hot, d.NeedsFetch || r.NeedsFetch
	return value
}

// OfDelegatedSender returns the same delegations for a sender that has delegated.
func OfDelegatedSender(d entry.Delegations) entry.Delegations {
	return entry.NewDelegations(true, d.Authorizations())
}

// leastNonce lets a run foresee that an authorization is stale. Else the sequencers would turn the attempt down, and the lane distrust its client.
func (w *Worker) leastNonce(authority common.Address) uint64 {
	next, _ := w.cache.NextNonce(authority)
	return next
}
