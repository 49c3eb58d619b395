package serial

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
)

// Hot keys are connected over time, but of the next few dozen jobs most have nothing to do with each other. So a lane that has a
// queue takes a batch from it, divides that into sets which share no written key, and runs the sets ahead on several cores. The map
// does not change meanwhile. Then the loop takes the jobs one by one as ever, but need not run one whose inputs were the map's.
const (
	// With fewer than leastBatch jobs in the queue, waking other cores would take longer than it saves.
	leastBatch = 8
	mostBatch  = 96
	// A core begins no further run of a batch after aheadFor.
	aheadFor = 2 * time.Millisecond
	// After batchFor, jobs that have not been run go back to the queue. Nothing is sent meanwhile, so attempts would miss their block.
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
	number  uint32
	members []member
	sets    []set
	views   []*view // one for each core
	spare   [][]evm.Access
}

// A member is a job of the batch.
type member struct {
	job      *job
	expected []*cell
	parent   int // another of its set, or itself
	next     int // of its set, or -1

	run   *predict.Run // nil if it has not been run ahead
	reads []read
	took  time.Duration
}

type set struct{ first, last, size int }

// A read is how a run that was made ahead came by the value of one of its accesses.
type read struct {
	cell *cell // nil if the map had none
	tag  uint64
	site cache.Site // if it guessed
}

// A mark says which member of a batch was the first to write a cell, or to have a sender.
type mark struct {
	batch  uint32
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
	l.credit.spread(spent)
	for i := range b.members {
		m := &b.members[i]
		switch j := m.job; {
		case isLong && m.run == nil: // others may be due first, by now
			l.admit(j)
		case l.takeTurn(j):
			l.returnCredit(j)
			l.repair()
			took := l.predict(j, m)
			spent, isLong = spent+took, isLong || took > fair.SlowRun || spent > batchFor
		}
		m.job, m.run = nil, nil
	}
	return max(spent, time.Microsecond)
}

// fillBatch takes jobs from the queue, up to one that needs a hold. Each lets its sender's next into the queue.
func (l *Lane) fillBatch() {
	b := &l.batch
	b.number++
	b.members = b.members[:0]
	for len(b.members) < mostBatch && l.queue.Ready() && !l.queue.Peek().needsHold(l.clock.Now()) {
		j := l.queue.Pop()
		j.stage = atHand
		if j.sender.mark.batch != b.number && !l.takeTurn(j) {
			continue
		}
		i := len(b.members)
		b.members = slices.Grow(b.members, 1)[:i+1]
		m := &b.members[i]
		*m = member{job: j, expected: l.state.absorb(j.Keys, m.expected[:0]), parent: i, next: -1, reads: m.reads[:0]}
		b.meet(&j.sender.mark, i)
		for k, c := range m.expected {
			if j.Keys[k].Write {
				b.meet(&c.mark, i)
			}
		}
		if next := j.sender.at(j.Tx.Nonce + 1); next != nil && next.stage == early && j.sender.unfinished < j.sender.window {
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

// divide lists the sets, the largest first.
func (b *batch) divide() {
	for i := range b.members {
		for _, c := range b.members[i].expected {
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
			b.sets = append(b.sets, set{i, i, 1})
			continue
		}
		s := &b.sets[at]
		b.members[s.last].next, s.last, s.size = i, i, s.size+1
	}
	slices.SortStableFunc(b.sets, func(x, y set) int { return cmp.Compare(y.size, x.size) })
}

func (l *Lane) runAhead(env evm.Env) {
	b, cores := &l.batch, l.config.Cores
	for len(b.views) < cores.Count() {
		v := &view{state: &l.state, runner: predict.NewRunner(l.config.ChainID, l.config.Cache), written: map[uint64]common.Hash{}}
		v.runner.Interprets, v.runner.InChain, b.views = l.config.Interprets, true, append(b.views, v)
	}
	for _, v := range b.views {
		v.spent = 0
	}
	for len(b.spare) < len(b.members) {
		b.spare = append(b.spare, nil)
	}
	cores.Each(len(b.sets), func(core, s int) {
		v := b.views[core]
		clear(v.written)
		cores.Lap(core, 0)
		for i := b.sets[s].first; i >= 0 && v.spent < aheadFor; i = b.members[i].next {
			m := &b.members[i]
			v.runner.Reuse(b.spare[i])
			v.run(m, env)
			b.spare[i], m.took = m.run.Result.Accesses, cores.Lap(core, m.run.Gas)
			v.spent += m.took
		}
	})
}

// A view is the map as one core sees it, with the writes of the set that it is running on top.
type view struct {
	state   *state
	runner  *predict.Runner
	written map[uint64]common.Hash // by tag
	spent   time.Duration

	expected []*cell
	reads    []read
}

func (v *view) run(m *member, env evm.Env) {
	v.expected, v.reads = m.expected, m.reads
	m.run = v.runner.Run(m.job.Tx, env, v, m.job.rounds, false)
	m.reads = v.reads
	for i := range m.run.Result.Accesses {
		if access := &m.run.Result.Accesses[i]; predict.Writes(access) {
			v.written[m.reads[i].tag] = access.After
		}
	}
}

// Read makes a view a predict.Source.
func (v *view) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	var r read
	if len(v.expected) > 0 && v.expected[0].key == *k {
		r.cell, r.tag, v.expected = v.expected[0], v.expected[0].tag, v.expected[1:]
	} else {
		r.cell, r.tag = v.state.find(k, v.state.cache.Tag(k))
	}
	value, isWritten := v.written[r.tag]
	switch {
	case isWritten:
	case r.cell != nil:
		value = r.cell.value
	default:
		known := v.state.cache.Look(k, r.tag)
		if value = known.Value; !known.Witnessed {
			value, r.site = guesser.Guess(k, &known)
		}
	}
	v.reads = append(v.reads, r)
	return value
}

// stands reports whether a member has been run ahead on the values that the map has now. If so, it is as if the lane had just made that run.
func (s *state) stands(m *member) bool {
	if m == nil || m.run == nil {
		return false
	}
	s.read = s.read[:0]
	for i := range m.run.Result.Accesses {
		access, r := &m.run.Result.Accesses[i], &m.reads[i]
		c := r.cell
		if c == nil {
			c = s.cellOf(&access.Key, guessed{access.Before, r.site})
		}
		if c.value != access.Before {
			return false
		}
		c.usedAt, s.read = s.clock.Now(), append(s.read, c)
	}
	return true
}

// guessed is a guess that has been made already.
type guessed struct {
	value common.Hash
	site  cache.Site
}

func (g guessed) Guess(*entry.Key, *cache.Known) (common.Hash, cache.Site) { return g.value, g.site }
