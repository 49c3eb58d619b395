package serial

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
)

// A heavy job's run may take a second, so another core makes it, and the loop goes on. Its hold
// stops only the writers of the keys that it has read, and other heavy jobs. Its inputs thus stand still, as if the loop had made the run.
type heavyHold struct {
	hold
	runner  *predict.Runner
	cells   []*cell // those that are locked
	waiting []*job  // for the hold's end
}

func (h *heavyHold) await(j *job) { j.stage, h.waiting = behindHeavy, append(h.waiting, j) }

func (h *heavyHold) lock(c *cell) {
	if !c.locked {
		c.locked, h.cells = true, append(h.cells, c)
	}
}

func (h *heavyHold) unlockAll() {
	for _, c := range h.cells {
		c.locked = false
	}
	h.cells = nil
}

// writesLocked reports whether a job's run writes a key that another's heavy hold keeps still.
func (l *Lane) writesLocked(j *job, p prediction) bool {
	return l.heavy.job != nil && l.heavy.job != j && l.writesAny(p, func(c *cell) bool { return c.locked })
}

// A heavyRun is the predict.Source of one.
type heavyRun struct {
	errand
	lane  *Lane
	known map[entry.Key]common.Hash // the map's values of the keys that it will probably read
}

// beginHeavyRun has the held job run, and then predicted.
func (l *Lane) beginHeavyRun(j *job) {
	h, began := &l.heavy, l.clock.Now()
	l.Counts.Runs++
	l.repair()
	l.aimHeld(j)
	h.unlockAll()
	r, likely := &heavyRun{lane: l, known: map[entry.Key]common.Hash{}}, slices.Concat(j.cells, j.lastRead)
	if l.reserved.job == j {
		likely = append(likely, l.reserved.cells...)
	}
	for _, old := range likely {
		c := l.table.cellOf(&old.key, nil)
		h.lock(c)
		r.known[c.key] = c.value
	}

	var p prediction
	tx, env, rounds := j.Tx, l.log.EnvAt(j.aim), j.rounds
	h.isRunning = true
	r.begin(l.world, func() uint64 {
		p.Run = h.runner.Run(tx, env, r, rounds, true)
		return p.Gas
	}, func(worked time.Duration) {
		h.isRunning, p.took, j.took = false, worked, max(l.clock.Now()-began, worked)
		l.endHeavyRun(j, p)
	})
}

// Read makes a heavyRun a predict.Source.
func (r *heavyRun) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	if value, ok := r.known[*k]; ok {
		return value
	}
	_, value, isNew := r.lane.table.lookUp(k, guesser)
	if !isNew {
		r.onLoop(func(resume func()) {
			c := r.lane.table.cellOf(k, nil)
			r.lane.heavy.lock(c)
			value = c.value
			resume()
		})
	}
	return value
}

func (l *Lane) endHeavyRun(j *job, p prediction) {
	if l.config.Mispredict != nil {
		l.config.Mispredict(p.Run)
	}
	l.heavy.unlockAll()
	for i := range p.Result.Accesses {
		c := l.table.cellOf(&p.Result.Accesses[i].Key, nil)
		l.heavy.lock(c)
		p.cells = append(p.cells, c)
	}
	j.lastRead = p.cells
	l.chargeRun(j, p.Cost(p.took))
	l.world.Lap(0)
	l.absorb(j)
	if l.repair(); !l.takeTurn(j) {
		l.endHold(j)
		return
	}
	if j.Exact && p.hasOtherWitness() { // its attempt might be void, so it is run again
		if l.reserved.job == j {
			l.reserve(p)
		}
		return
	}
	// News from outside the lane may have overtaken the run. A walk deals with that, as it does with news that comes just after a run.
	stands := p.stands()
	if l.addToChain(&attempt{job: j, aim: j.aim, previous: j.previous()}, p); j.attempt != nil && !stands {
		l.chain.wrong = true
	}
}

// hasOtherWitness reports whether a witness has come since the run, and differs from what that read.
func (p *prediction) hasOtherWitness() bool {
	for i, c := range p.cells {
		if read := p.Result.Accesses[i].Before; c.witnessed && c.value != read && c.witness.Value != read {
			return true
		}
	}
	return false
}
