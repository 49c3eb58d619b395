package serial

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/platform/fair"
)

// Hot keys are connected over time, but of the next few dozen jobs most have nothing to do with each other. So a lane that has a
// queue takes a batch from it, divides that into sets which share no written key, and runs the sets ahead on several cores. The map
// does not change meanwhile. Then the loop takes the jobs one by one as ever, but need not run one whose inputs were the map's.
const (
	// With fewer than leastBatch jobs in the queue, waking other cores would take longer than it saves.
	leastBatch = 8
	mostBatch  = 96
	// A sender's jobs are all in one set. So while others wait, a batch has no more than mostOfSender of them.
	mostOfSender = 12
	// A core begins no further run of a batch after aheadFor.
	aheadFor = 2 * time.Millisecond
	// After batchFor, jobs that have yet to be run go back to the queue. Nothing is sent meanwhile, so attempts would miss their block.
	batchFor = 3 * aheadFor
)

// Cores are those that a lane may run ahead on. Core 0 is that of its loop.
type Cores interface {
	Count() int
	// Each calls do for each i below n, on any of the cores, and returns when all calls have. A core makes one at a time.
	Each(n int, do func(core, i int))
	// Lap is World.Lap for one of the cores.
	Lap(core int, gas uint64) time.Duration
}

type batch struct {
	number  uint64
	members []member
	sets    []set
	cores   []*core
}

// A member is a job of the batch.
type member struct {
	job    *job
	parent int        // another of its set, or itself
	next   int        // of its set, or -1
	ahead  prediction // without a run, if it has not been run ahead
}

type set struct {
	first, last int
	cost        time.Duration // as far as is known
}

// A mark says which member of a batch was the first to write a cell, or to have a sender.
type mark struct {
	batch  uint64
	member int32
}

// workOnBatch predicts several jobs, and returns the time that this took. It does nothing unless enough of them wait.
func (l *Lane) workOnBatch() time.Duration {
	b := &l.batch
	if l.config.Cores == nil || l.queue.Len() < leastBatch || l.hold.job != nil || l.isCongested() {
		return 0
	}
	l.repair()
	l.fillBatch()
	if len(b.members) == 0 {
		return 0
	}
	aim := l.chain.aimAt(l.clock.Now())
	if b.divide(); len(b.sets) > 1 {
		l.runAhead(l.log.EnvAt(aim))
	}

	spent, isLong := l.world.Lap(0), false
	for i := range b.members {
		m := &b.members[i]
		hasRun := m.ahead.Run != nil
		switch j := m.job; {
		case isLong && (!hasRun || !m.ahead.stands()): // others may be due first, by now
			l.admit(j)
			if !hasRun {
				l.queue.Charge(j.client.id, -int64(j.cost))
			}
		case l.takeTurn(j):
			l.returnCredit(j)
			l.repair()
			took := l.predict(j, m.ahead)
			spent, isLong = spent+took, isLong || took > fair.SlowRun || spent > batchFor
		}
		if m.job.stage == early && hasRun { // the nonce before it has stepped aside, and it might be next to do so
			l.fetchMissing(m.job, m.ahead.cells)
		}
		m.job, m.ahead.Run = nil, nil
	}
	return max(spent, time.Microsecond)
}

// fillBatch takes jobs from the queue, up to one that needs a hold. Each lets its sender's next into the queue.
func (l *Lane) fillBatch() {
	b := &l.batch
	b.number++
	b.members = b.members[:0]
	for len(b.members) < mostBatch && l.queue.Ready() && !l.queue.Peek().needsHold(l.clock.Now()) {
		j := l.dequeue(len(b.members) > 0)
		if j.sender.mark.batch != b.number && !l.takeTurn(j) {
			continue
		}
		i := len(b.members)
		b.members = slices.Grow(b.members, 1)[:i+1]
		m := &b.members[i]
		m.job, m.parent, m.next = j, i, -1
		l.absorb(j)
		b.meet(&j.sender.mark, i)
		for k, c := range j.cells {
			if j.Keys[k].Write {
				b.meet(&c.mark, i)
			}
		}
		s := j.sender
		hasItsShare := j.Tx.Nonce-b.members[s.mark.member].job.Tx.Nonce >= mostOfSender-1 && l.queue.Ready()
		if next := s.at(j.Tx.Nonce + 1); next != nil && next.stage == early && s.unfinished < s.window && !hasItsShare {
			l.enqueue(next)
		}
	}
}

// meet puts a member in one set with the first that came to a mark.
func (b *batch) meet(at *mark, i int) {
	if at.batch != b.number {
		*at = mark{b.number, int32(i)}
		return
	}
	one, other := b.root(int(at.member)), b.root(i)
	b.members[max(one, other)].parent = min(one, other)
}

// root returns the first member of a set.
func (b *batch) root(i int) int {
	for b.members[i].parent != i {
		b.members[i].parent = b.members[b.members[i].parent].parent
		i = b.members[i].parent
	}
	return i
}

// divide lists the sets, the longest first.
func (b *batch) divide() {
	for i := range b.members {
		for _, c := range b.members[i].job.cells {
			if c.mark.batch == b.number {
				b.meet(&c.mark, i)
			}
		}
	}
	b.sets = b.sets[:0]
	for i := range b.members {
		root := b.root(i)
		at := slices.IndexFunc(b.sets, func(s set) bool { return s.first == root })
		if at < 0 {
			b.sets = append(b.sets, set{i, i, b.members[i].job.cost})
			continue
		}
		s := &b.sets[at]
		b.members[s.last].next, s.last, s.cost = i, i, s.cost+b.members[i].job.cost
	}
	slices.SortStableFunc(b.sets, func(x, y set) int { return cmp.Compare(y.cost, x.cost) })
}

func (l *Lane) runAhead(env evm.Env) {
	b, cores := &l.batch, l.config.Cores
	for len(b.cores) < cores.Count() {
		c := l.newCore()
		c.written, b.cores = map[*cell]common.Hash{}, append(b.cores, c)
	}
	for _, c := range b.cores {
		c.spent = 0
	}
	cores.Each(len(b.sets), func(core, s int) {
		c := b.cores[core]
		clear(c.written)
		cores.Lap(core, 0)
		for i := b.sets[s].first; i >= 0 && c.spent < aheadFor; i = b.members[i].next {
			m := &b.members[i]
			c.run(m.job, env, &m.ahead)
			for k := range m.ahead.Result.Accesses {
				if access := &m.ahead.Result.Accesses[k]; predict.Writes(access) {
					c.written[m.ahead.cells[k]] = access.After
				}
			}
			m.ahead.took = cores.Lap(core, m.ahead.Gas)
			c.spent += m.ahead.took
		}
	})
}
