package txpool

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// A core is given tasks for at least leastBatch at once, since waking it takes as long as one. See batchFor.
	leastBatch = 400 * time.Microsecond
	mostBatch  = 8 * time.Millisecond
	// Their costs are only estimates. So once it has worked for mostOverrun longer, it gives the rest back.
	mostOverrun = 4 * leastBatch
)

// cores holds the jobs that wait for one, in the two classes of package fair. Even the signature check waits there.
//
// A client's jobs go in the order of their arrival, whatever they call, since that is as a rule the order of each sender's nonces.
// If contracts took turns, every sender would soon wait for a call of the busiest, and the cores would check only nonces that can't run.
type cores struct {
	fast, slow     fair.Queue[*job]
	busy, busySlow int
	idleFor        time.Duration // a core's usual wait between two batches
	tasks          spares[Task]
	drafts         spares[draft]

	// A job whose keys follow the block needs several runs before one block. If each waited in a long queue, all jobs would be late, and
	// the queue would stay long. So a few that have missed their blocks keep their turn until the next: their runs go before all others.
	urgent []*job
	ahead  fair.Queue[*job] // those of them that wait for a core
}

// urge lets a job whose runs are about to be aimed keep its turn, if there is room. That is for as many as the slow
// class has cores, and a client rests after each slow run. So they leave half of that class to the others.
func (p *Pool) urge(j *job) {
	c := &p.cores
	c.urgent = slices.DeleteFunc(c.urgent, func(other *job) bool {
		s := &other.search
		s.isUrgent = s.isUrgent && other.state >= queued && other.state <= awaitingWrite && p.clock.Now() < s.aim+entry.BlockInterval
		return !s.isUrgent
	})
	if len(c.urgent) < max(p.config.Cores/2, 1) && !slices.ContainsFunc(c.urgent, func(other *job) bool { return other.client == j.client }) {
		j.search.isUrgent, c.urgent = true, append(c.urgent, j)
	}
}

// flowOf names a contract.
func flowOf(address *common.Address) uint64 {
	if address == nil {
		return 1
	}
	return binary.LittleEndian.Uint64(address[12:]) | 1
}

// A streak is a client's run of calls to one contract. Such a flood must not hold up the client's other calls. So for each
// overtakeShare of the streak, one call of another contract gets a flow of its own. That bounds the work that is done out of order.
type streak struct {
	contract uint64
	length   int
}

const overtakeShare, longestStreak = 16, 1024

// flowFor takes a new call, and returns its flow for the cores.
func (s *streak) flowFor(to *common.Address) uint64 {
	switch contract := flowOf(to); {
	case contract == s.contract:
		s.length = min(s.length+1, longestStreak)
	case s.length >= overtakeShare:
		s.length -= overtakeShare
		return contract
	default:
		*s = streak{contract, 1}
	}
	return 0
}

func (j *job) isSlow() bool { return j.nature.heavy || j.client.cost > fair.SlowRun }

// Copies of what is in the log need only their signatures checked to be answered, so they pass their client's
// backlog. But they are only another flow. If they went first, those that clients keep repeating could take all the cores.
const copyFlow = math.MaxUint64 - 1

func (p *Pool) awaitCore(j *job) {
	q := &p.cores.fast
	if j.search.isUrgent {
		q = &p.cores.ahead
	} else if j.sender != nil && j.isSlow() {
		q = &p.cores.slow
	}
	// One that has waited for credit is older than those that have yet to find that they need it, and so goes before them.
	if j.state != queued {
		j.search.queuedAt = p.clock.Now()
	}
	flow := cmp.Or(j.nature.lateFlow, j.nature.coreFlow)
	if j.nature.isCopy {
		flow = copyFlow
	}
	p.enqueue(j, queued, q, flow)
}

// startTasks gives work to the free cores. The slow class gets half of them at most, and an only core last.
func (p *Pool) startTasks() {
	c := &p.cores
	for c.busy < p.config.Cores && !p.finisher.IsCongested() {
		maySlow := c.busySlow < p.config.Cores/2 || c.busySlow == 0 && !c.fast.Ready()
		switch {
		case c.busySlow < max(p.config.Cores/2, 1) && c.ahead.Ready():
			j := dequeue(&c.ahead)
			c.slow.Charge(j.client.id, int64(j.nature.cost))
			p.startSlow(j)
		case maySlow && c.slow.Ready():
			p.startSlow(dequeue(&c.slow))
		case c.fast.Ready():
			p.startFast()
		default:
			return
		}
	}
}

// batchFor returns how much work a core is given. The busier the pool's own loop is, the longer
// a core waits for its next batch. So that must grow too, as far as the queue has enough for all.
func (p *Pool) batchFor() time.Duration {
	c := &p.cores
	share := time.Duration(c.fast.Len()) * fair.UsualCost / time.Duration(p.config.Cores)
	return max(min(4*c.idleFor, share, mostBatch), leastBatch)
}

func (p *Pool) startFast() {
	c, batchFor, began := &p.cores, p.batchFor(), p.clock.Now()
	tasks := make([]*Task, 0, 8)
	for cost := time.Duration(0); cost < batchFor && c.fast.Ready(); {
		j := dequeue(&c.fast)
		if j.sender != nil && j.isSlow() { // as has turned out while it waited
			p.awaitCore(j)
			continue
		}
		t := p.newTask(j)
		t.within = batchFor + mostOverrun
		if len(tasks) > 0 {
			t.before = tasks[len(tasks)-1]
		}
		tasks, cost = append(tasks, t), cost+max(j.nature.cost, j.client.cost)
	}
	if len(tasks) == 0 {
		return
	}
	c.busy++
	p.world.Work(tasks, func() {
		last := tasks[len(tasks)-1]
		c.busy--
		c.idleFor += (p.clock.Now() - began - last.waited - last.Took - c.idleFor) / 16
		for _, t := range tasks {
			p.taskDone(t, &c.fast)
			*t = Task{}
			c.tasks.put(t)
		}
	})
}

// startSlow gives a client one core, and then has it rest for as long as the run took. Each group that will repeat the run adds half of that.
func (p *Pool) startSlow(j *job) {
	c, client, t := &p.cores, j.client, p.newTask(j)
	c.busy, c.busySlow, client.takesTurn = c.busy+1, c.busySlow+1, true
	p.pace(client)
	p.world.Work([]*Task{t}, func() {
		c.busy, c.busySlow = c.busy-1, c.busySlow-1
		var rest time.Duration
		if took := t.run.Cost(t.Took); took >= fair.SlowRun {
			rest = took * time.Duration(max(len(p.participants(t.run))/2, 1))
		}
		p.taskDone(t, &c.slow)
		p.clock.After(rest, func() {
			client.takesTurn = false
			p.pace(client)
			p.forgetClient(client)
		})
	})
}
<<<<<<< HEAD

// participants counts the groups that will repeat a run.
func (p *Pool) participants(r *predict.Run) int {
	groups := map[entry.Group]bool{}
	for i := range r.Result.Accesses {
		if access := &r.Result.Accesses[i]; predict.Writes(access) {
			groups[p.world.GroupOf(access.Key.Address)] = true
		}
	}
	for i := range r.Extra {
		groups[p.world.GroupOf(r.Extra[i].Address)] = true
	}
	return len(groups)
}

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
	before      *Task         // in its batch
	within      time.Duration // it is given back if those before it take so long

	waited  time.Duration // for those before it
	invalid error
	run     *predict.Run
	reads   []read
}

// A read is how a run came by the value of one of its accesses.
type read struct {
	tag     uint64
	guessed bool
	site    cache.Site // of the guess, until it has been trained
}

func (p *Pool) newTask(j *job) *Task {
	j.search.queuedFor += p.clock.Now() - j.search.queuedAt
	p.setState(j, running)
	if s := &j.search; s.aim == 0 && s.misses >= missesToUrge {
		p.urge(j)
	}
	t := &Task{job: j, tx: j.tx, checks: j.sender == nil, heavy: j.nature.heavy, rounds: j.search.rounds}
	t.runs = !t.checks || !j.isSlow()
	t.env = p.log.EnvAt(p.aim(j))
	return t
}

func (p *Pool) taskDone(t *Task, q *fair.Queue[*job]) {
	j := t.job // nothing else moves a job that is running
	if t.isGivenBack() {
		q.Charge(j.client.id, -int64(j.nature.cost))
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
	if t.checks {
		j.tx = t.tx
		if p.hasTooManyRivals(j.tx) {
			p.end(j, errRivals)
			return
		}
		p.joinSender(j)
		p.applySendersBound(j)
	}
	if t.run != nil {
		p.ran(j, &draft{run: t.run, reads: t.reads}, took)
	}
	p.advance(j)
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
	reads   []read
}

// NewWorker returns a worker for a pool with this cache.
func NewWorker(chainID uint64, c *cache.Cache) *Worker {
	return &Worker{Runner: predict.NewRunner(chainID, c), chainID: chainID, cache: c}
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
		t.tx, t.invalid = evm.Check(t.tx.Raw, w.chainID)
		t.runs = t.runs && t.invalid == nil && w.mayGoSoon(t.tx)
	}
	if t.runs {
		w.reads = w.reads[:0]
		t.run = w.Runner.Run(t.tx, t.env, w, t.rounds, t.heavy)
		t.reads = append([]read(nil), w.reads[:min(len(w.reads), len(t.run.Result.Accesses))]...)
	}
}

// mayGoSoon reports false if a transaction's run would probably be thrown away, since its nonce is used or has to wait.
func (w *Worker) mayGoSoon(tx *evm.Tx) bool {
	next := w.cache.NextNonce(tx.From)
	return next == 0 || next == tx.Nonce || next+1 == tx.Nonce
}

// Read makes a worker a predict.Source.
func (w *Worker) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	r := read{tag: w.cache.Tag(k)}
	known := w.cache.Look(k, r.tag)
	value := known.Value
	if !known.Witnessed {
		r.guessed = true
		value, r.site = guesser.Guess(k, &known)
	}
	w.reads = append(w.reads, r)
	return value
}
||||||| d9dab741

// participants counts the groups that will repeat a run.
func (p *Pool) participants(r *predict.Run) int {
	groups := map[entry.Group]bool{}
	for i := range r.Result.Accesses {
		if access := &r.Result.Accesses[i]; predict.Writes(access) {
			groups[p.world.GroupOf(access.Key.Address)] = true
		}
	}
	for i := range r.Extra {
		groups[p.world.GroupOf(r.Extra[i].Address)] = true
	}
	return len(groups)
}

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
	before      *Task         // in its batch
	within      time.Duration // it is given back if those before it take so long

	waited  time.Duration // for those before it
	invalid error
	run     *predict.Run
	reads   []read
}

// A read is how a run came by the value of one of its accesses.
type read struct {
	tag     uint64
	guessed bool
	site    cache.Site // of the guess, until it has been trained
}

func (p *Pool) newTask(j *job) *Task {
	j.search.queuedFor += p.clock.Now() - j.search.queuedAt
	p.setState(j, running)
	if s := &j.search; s.aim == 0 && s.misses >= missesToUrge {
		p.urge(j)
	}
	t := &Task{job: j, tx: j.tx, checks: j.sender == nil, heavy: j.nature.heavy, rounds: j.search.rounds}
	t.runs = !t.checks || !j.isSlow()
	t.env = p.log.EnvAt(p.aim(j))
	return t
}

func (p *Pool) taskDone(t *Task, q *fair.Queue[*job]) {
	j := t.job // nothing else moves a job that is running
	if t.isGivenBack() {
		q.Charge(j.client.id, -int64(j.nature.cost))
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
	if t.checks {
		j.tx = t.tx
		if p.hasTooManyRivals(j.tx) {
			p.end(j, errRivals)
			return
		}
		p.joinSender(j)
	}
	if t.run != nil {
		p.ran(j, &draft{run: t.run, reads: t.reads}, took)
	}
	p.advance(j)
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
	reads   []read
}

// NewWorker returns a worker for a pool with this cache.
func NewWorker(chainID uint64, c *cache.Cache) *Worker {
	return &Worker{Runner: predict.NewRunner(chainID, c), chainID: chainID, cache: c}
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
		t.tx, t.invalid = evm.Check(t.tx.Raw, w.chainID)
		t.runs = t.runs && t.invalid == nil && w.mayGoSoon(t.tx)
	}
	if t.runs {
		w.reads = w.reads[:0]
		t.run = w.Runner.Run(t.tx, t.env, w, t.rounds, t.heavy)
		t.reads = append([]read(nil), w.reads[:min(len(w.reads), len(t.run.Result.Accesses))]...)
	}
}

// mayGoSoon reports false if a transaction's run would probably be thrown away, since its nonce is used or has to wait.
func (w *Worker) mayGoSoon(tx *evm.Tx) bool {
	next := w.cache.NextNonce(tx.From)
	return next == 0 || next == tx.Nonce || next+1 == tx.Nonce
}

// Read makes a worker a predict.Source.
func (w *Worker) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	r := read{tag: w.cache.Tag(k)}
	known := w.cache.Look(k, r.tag)
	value := known.Value
	if !known.Witnessed {
		r.guessed = true
		value, r.site = guesser.Guess(k, &known)
	}
	w.reads = append(w.reads, r)
	return value
}
=======
>>>>>>> faster
