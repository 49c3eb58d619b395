package serial

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// A heavy job's run may take a second, so another core makes it, and the loop goes on. Its hold stops only other heavy jobs,
// and the writers of the keys that it has read. Its inputs thus stand still, as if the loop had made the run.
type heavyHold struct {
	hold
	core    *core
	locks   locks
	earlier []*attempt // see awaitsEarlier
	stopped []*job     // wait for the hold's end
}

func (h *heavyHold) stop(j *job) { j.stage, h.stopped = behindHold, append(h.stopped, j) }

// locks are the cells that a heavy hold keeps still. They are safe for concurrent use.
//
// They are the view of its runs, which lock each cell before they read it. A write that the loop is just making may still
// overtake that. The job's next run is safe from it, since the loop has locked that key beforehand.
type locks struct {
	mu    sync.Mutex
	cells []*cell
}

func (s *locks) valueOf(c *cell) common.Hash {
	s.lock(c)
	return c.value.load()
}

func (s *locks) lock(c *cell) {
	if !c.isLocked.Swap(true) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.cells = append(s.cells, c)
	}
}

func (s *locks) all() []*cell {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cells
}

// unlockAll must not be called during a run.
func (s *locks) unlockAll() {
	for _, c := range s.cells {
		c.isLocked.Store(false)
	}
	s.cells = nil
}

// lockLikelyKeys begins a heavy hold, with the keys that its job will probably read.
func (l *Lane) lockLikelyKeys(j *job) {
	h, likely := &l.heavy, slices.Concat(j.cells, j.lastRead)
	for _, c := range likely {
		h.locks.lock(l.table.cellOf(&c.key, nil))
	}
	if l.isExactOnLoose(j, likely) {
		h.earlier = slices.Collect(l.chain.all())
	}
}

// awaitsEarlier reports whether an attempt from before the hold, which may write a loose key of an exact job, has yet to be placed.
func (h *heavyHold) awaitsEarlier() bool {
	for len(h.earlier) > 0 && h.earlier[0].phase >= placed {
		h.earlier = h.earlier[1:]
	}
	return len(h.earlier) > 0
}

func (l *Lane) endHeavyHold() {
	l.heavy.locks.unlockAll()
	l.heavy.earlier = nil
	l.admitAll(&l.heavy.stopped)
}

// writesLocked reports whether a job's run writes a key that another's heavy hold keeps still.
func (l *Lane) writesLocked(j *job, p *prediction) bool {
	return l.heavy.job != nil && l.heavy.job != j && l.writesAny(p, func(c *cell) bool { return c.isLocked.Load() })
}

// beginHeavyRun has the held job run, and then predicted. Meanwhile the other core reads the job, as a worker would.
func (l *Lane) beginHeavyRun(j *job) {
	h, began := &l.heavy, l.clock.Now()
	l.Counts.Runs++
	l.repair()
	l.aimHeld(j)
	var p prediction
	env := l.log.EnvAt(j.aim)
	h.isRunning = true
	l.world.Aside(func() uint64 {
		p = h.core.run(j, env, &h.locks, nil)
		return p.Gas
	}, func(worked time.Duration) {
		h.isRunning, p.took = false, worked
		l.charge(j, &p)
		j.took = max(l.clock.Now()-began, worked)
		l.endHeavyRun(j, &p)
	})
}

func (l *Lane) endHeavyRun(j *job, p *prediction) {
	l.findCellsAgain(p)
	j.lastRead = p.cells
	l.world.Lap(0)
	l.absorb(j)
	if l.repair(); !l.takeTurn(j) {
		l.endHold(j)
		return
	}
	switch {
	case p.stands():
		if p.IsWhole() {
			j.keep(p)
		}
		l.extendHeld(j, p)
	case j.Exact && p.hasOtherWitness(): // its attempt might be void, so it is run again
		if l.reserved.job == j {
			l.reserve(p)
		}
	default: // news has overtaken the run. A walk deals with that, as it does with news that comes just after a run
		for i := range p.uses {
			p.uses[i].in = p.uses[i].cell.value.load()
		}
		l.extendHeld(j, p)
		l.chain.markStale(j.attempt)
	}
}

// hasOtherWitness reports whether a witness has come since the run, and differs from what that read.
func (p *prediction) hasOtherWitness() bool {
	return slices.ContainsFunc(p.uses, func(u use) bool {
		return u.cell.witnessed && u.cell.value.load() != u.in && u.cell.witness.Value != u.in
	})
}

// An errand is a run on another core. Of the lane it may use only the table, so it is suspended whenever it needs the loop.
type errand struct {
	suspend func(onLoop func(resume func())) bool
}

// onLoop has the loop call a function, and returns once that, or a later step, has called resume.
func (e *errand) onLoop(do func(resume func())) { e.suspend(do) }

// begin has another core call run, which returns the gas that it has used. The loop then calls done, with the time that the core has worked.
func (e *errand) begin(world World, run func() uint64, done func(worked time.Duration)) {
	var gas uint64
	var worked time.Duration
	next, _ := iter.Pull(func(suspend func(func(resume func())) bool) { // it is always resumed until it ends
		e.suspend = suspend
		gas = run()
	})
	var resume func()
	resume = func() {
		var onLoop func(resume func())
		world.Aside(func() uint64 {
			onLoop, _ = next()
			return gas
		}, func(took time.Duration) {
			if worked += took; onLoop != nil {
				onLoop(resume)
			} else {
				done(worked)
			}
		})
	}
	resume()
}
