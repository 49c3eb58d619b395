package txpool

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/fair"
)

// If each run on a contended key waited for the pool to take the one before, the key would stand idle half the time. So a job
// that waits only for the jobs of one chain shares their locks, and runs next on the same core, on top of their writes.
// The pool takes the runs in order, and checks each as any other. If one does not enter the overlay, the rest queue again.

// MaxChain bounds a chain's tasks that the pool has not taken back. It outlasts most of the pool's steps.
const MaxChain = 8

type chain struct {
	tasks  []*Task
	open   bool          // to new jobs
	took   time.Duration // so far; after a fair.SlowRun it ends if its core is wanted
	broken atomic.Bool
}

// chainLink is a task's part.
type chainLink struct {
	chain  *chain
	after  []*Task // whose writes may not be in the overlay yet
	writes []write
	next   atomic.Pointer[Task]
}

type write struct {
	cell  *cell
	value common.Hash
}

var endOfChain = new(Task)

// Next returns the task that the same worker is to run after this one, or nil. The worker calls it
// after Run, and before the task is given to Done. Later calls, on any goroutine, give the same answer.
func (t *Task) Next() *Task {
	if t.chain == nil || t.next.CompareAndSwap(nil, endOfChain) || t.next.Load() == endOfChain {
		return nil
	}
	return t.next.Load()
}

// mayChain reports whether a job's run is likely to be short, and to enter the overlay.
func (p *Pool) mayChain(j *job) bool {
	return j.run != nil && !j.run.result.Aborted && j.cost <= fair.SlowRun && !j.isHeavy() && !j.exact && j.missedBlocks <= 1 && !p.givesWay(j.client)
}

// startChain takes the task of a job that has its locks to itself.
func (p *Pool) startChain(t *Task) {
	if j := t.job.j; p.mayChain(j) {
		j.chain = &chain{tasks: []*Task{t}, open: true}
		t.chain = j.chain
		for _, l := range j.list {
			if l.cell.writers+l.cell.readers == 1 {
				l.cell.chain = j.chain
			}
		}
		p.extend(j.chain)
	}
}

// chainFor returns the chain that a queued job can join: one that has all the locks in its way, and whose last job has one of them.
// Jobs that need not wait for each other would otherwise share one core.
func (j *job) chainFor() (found *chain) {
	followsLast := false
	for _, l := range j.list {
		switch c := l.cell; {
		case c.isBarred() || !j.isFirstFor(l):
			return nil
		case !c.heldAgainst(l.write):
		case c.chain == nil || found != nil && c.chain != found || !c.chain.open || len(c.chain.tasks) == 0 || len(c.chain.tasks) >= MaxChain:
			return nil
		default:
			found = c.chain
			followsLast = followsLast || c.grantee == found.last().job.j
		}
	}
	if !followsLast {
		return nil
	}
	return found
}

func (c *chain) last() *Task { return c.tasks[len(c.tasks)-1] }

func (p *Pool) joinChain(j *job) bool {
	c := j.chainFor()
	if c == nil || c.took > fair.SlowRun && p.work.isWanted() || !p.mayChain(j) || !j.sender.mayGo(j) && j.sender.cell.chain != c {
		return false
	}
	j.chain = c
	p.grant(j)
	t := p.predictionTask(j)
	if t.chain, t.after = c, slices.Clone(c.tasks); !c.last().next.CompareAndSwap(nil, t) { // from here on a worker may have it
		p.work.chained.push(t)
	}
	c.tasks = append(c.tasks, t)
	p.extend(c)
	return true
}

// extend offers the chain to those who wait for its last job.
func (p *Pool) extend(c *chain) {
	if !c.open || len(c.tasks) == 0 {
		return
	}
	last := c.last()
	for _, l := range last.job.j.list {
		if len(c.tasks) < MaxChain && c.last() == last && len(l.cell.queue) > 0 && l.cell.chain == c {
			p.joinChain(l.cell.queue[0].job)
		}
	}
}

// chainRan is ran for a task of a chain.
func (p *Pool) chainRan(t *Task, ran func()) {
	j, c := t.job.j, t.chain
	c.tasks, c.open = slices.Delete(c.tasks, 0, 1), false // enter opens it again
	if c.broken.Load() {
		p.relock(j)
		return
	}
	if ran(); j.attempt == nil {
		c.open = false
		c.broken.Store(true)
	}
	p.extend(c)
}

// written returns the last value that the tasks before this one have given a key.
func (l *chainLink) written(c *cell) *common.Hash {
	for _, t := range slices.Backward(l.after) {
		for i := range t.writes {
			if t.writes[i].cell == c {
				return &t.writes[i].value
			}
		}
	}
	return nil
}
