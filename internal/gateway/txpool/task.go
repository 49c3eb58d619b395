package txpool

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
)

// A Task is a job's signature check, its run, or both.
type Task struct {
	// Took is for the driver to set, before it does the next task.
	Took time.Duration

	job         *job // not for the worker to use
	tx          *evm.Tx
	checks      bool
	runs, heavy bool
	env         evm.Env
	rounds      int
	assumptions assumptions
	before      *Task         // in its batch
	within      time.Duration // it is given back if those before it take so long

	waited  time.Duration // for those before it
	invalid error
	*draft  // whose run is nil if the task has made none
}

func (p *Pool) newTask(j *job) *Task {
	j.search.queuedFor += p.clock.Now() - j.search.queuedAt
	p.setState(j, running)
	if s := &j.search; s.aim == 0 && s.misses >= missesToUrge {
		p.urge(j)
	}
	t := p.cores.tasks.get()
	*t = Task{job: j, tx: j.tx, checks: j.sender == nil, heavy: j.nature.heavy, rounds: j.search.rounds, draft: p.cores.drafts.get()}
	t.runs = !t.checks || !j.isSlow()
	t.env, t.assumptions = p.log.EnvAt(p.aim(j)), j.search.assumptions
	return t
}

func (p *Pool) taskDone(t *Task, q *fair.Queue[*job]) {
	j := t.job // nothing else moves a job that is running
	if t.isGivenBack() {
		q.Charge(j.client.id, -int64(j.nature.cost))
		p.cores.drafts.put(t.draft)
		p.advance(j)
		return
	}
	gas, _ := t.Gas()
	took := fair.Cost(t.Took, gas)
	q.Charge(j.client.id, int64(took-j.nature.cost))
	if t.runs {
		j.client.cost += (took - j.client.cost) / 8
	}
	if t.invalid != nil {
		p.end(j, Invalid{t.invalid})
		return
	}
	if j.tx = t.tx; t.run != nil {
		p.ran(j, t.draft, took)
	} else {
		p.cores.drafts.put(t.draft)
	}
	if owner := p.shards.owner(j.tx.From); owner != p {
		p.handOver(j, owner)
	} else if !t.checks || p.joinSender(j) {
		p.advance(j)
	}
}

func (t *Task) isGivenBack() bool { return t.before != nil && t.waited >= t.within }

// Gas returns what the task's run used, and whether it checked a signature, for a simulation to charge.
func (t *Task) Gas() (gas uint64, checked bool) {
	if t.run != nil {
		gas = t.run.Gas
	}
	return gas, t.checks && !t.isGivenBack()
}

// Run returns the task's run, or nil, for a simulation to spoil. That can cost time, but never a right answer.
func (t *Task) Run() *predict.Run { return t.run }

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
	if t.before != nil {
		t.waited = t.before.waited + t.before.Took
	}
	if t.isGivenBack() {
		return
	}
	if t.checks {
		t.tx, t.invalid = evm.CheckHashed(t.tx.Raw, t.tx.Hash, w.chainID)
		t.runs = t.runs && t.invalid == nil && w.lookUpSender(t.tx)
	}
	if t.runs {
		t.tx = t.tx.WithAuthorities(w.chainID, predict.Budget(t.heavy), w.leastNonce)
		w.task, t.reads = t, slices.Grow(t.reads, usualKeys)
		w.Reuse(t.accesses)
		t.run = w.Runner.Run(t.tx, t.env, w, t.rounds, t.heavy)
		w.Reuse(nil)
		w.task, t.accesses, t.reads = nil, nil, t.reads[:min(len(t.reads), len(t.run.Result.Accesses))]
	}
}

// lookUpSender notes in a transaction that has just been checked whether its sender has delegated.
// It reports false if the transaction's run would probably be thrown away, since its nonce is used or has to wait.
func (w *Worker) lookUpSender(tx *evm.Tx) (mayGoSoon bool) {
	next, hasDelegated := w.cache.NextNonce(tx.From)
	if hasDelegated {
		tx.Delegations = ofDelegatedSender(tx.Delegations)
	}
	return next == 0 || next == tx.Nonce || next+1 == tx.Nonce
}

// Read makes a worker a predict.Source.
func (w *Worker) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	d, tag := w.task.draft, w.cache.Tag(k)
	d.reads = append(d.reads, read{tag: tag, known: w.view.Look(k, tag)})
	r := &d.reads[len(d.reads)-1]
	value := r.known.Value
	if !r.known.Witnessed {
		r.guessed, r.needsFetch = true, k.Kind != entry.Code && !r.known.Hot
		value, r.site = guesser.Guess(k, &r.known)
	}
	r.isAssumed = w.task.assumptions.raise(tag, &value)
	d.isHot, d.needsFetch = d.isHot || r.known.Hot, d.needsFetch || r.needsFetch
	return value
}
