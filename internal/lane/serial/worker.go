package serial

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/platform/step"
)

// Workers are the cores that a lane has besides that of its loop.
type Workers interface {
	Count() int
	// Start has a worker call run, after all that it was given before. Then done is called within a step, in the same order.
	Start(worker int, run func(Lap), done func())
}

// A Lap is World.Lap for a worker.
type Lap func(gas uint64) time.Duration

// A train is jobs that a worker runs one after another, each on the writes of those before. It belongs to that worker until done is called.
type train struct {
	strand  *strand // nil once the loop has committed the train
	number  uint64  // among that strand's
	members []member
	aim     time.Duration
	env     evm.Env       // of that aim
	cost    time.Duration // as estimated
	isSlow  bool          // it has a job of a client whose last run was
	waiting []*job        // for its writes. Only the loop uses this
}

// A member is a job of a train.
type member struct {
	job *job
	// prediction has no run if the worker has skipped the job.
	prediction
	// builtOn is the values that its run took from the worker's earlier runs.
	builtOn []cellValue
}

type cellValue struct {
	cell  *cell
	value common.Hash
}

// A worker runs the trains of a strand. It never waits for the loop to commit one: until then it keeps the writes, on top of the map.
type worker struct {
	*core
	written map[*cell]ownWrite
	expiry  step.FIFO[*cell]  // the key of each write, in order
	writes  uint64            // so far
	ends    step.FIFO[uint64] // that number after each train whose writes it still keeps
	expired uint64            // the number of the train before those
	givenUp uint64            // like cancelled, but by its own decision
	builtOn []cellValue       // of the train at hand

	// The loop sets these. Trains up to those numbers have been given to it, are in the map, and are not to be run any further.
	started, committed, cancelled atomic.Uint64
}

type ownWrite struct {
	value  common.Hash
	number uint64 // among the worker's writes
}

// runTrain gives up on all that the worker has been given, once a train has taken far longer than was thought. Those jobs then take turns with everybody's.
func (w *worker) runTrain(t *train, lap Lap) {
	w.forgetCommitted()
	w.builtOn = make([]cellValue, 0, len(w.builtOn))
	lap(0)
	var spent time.Duration
	for i := 0; i < len(t.members) && t.number > max(w.cancelled.Load(), w.givenUp); i++ {
		m, first := &t.members[i], len(w.builtOn)
		m.prediction = w.run(m.job, t.env, w, m.uses)
		m.builtOn = w.builtOn[first:]
		if m.IsWhole() && slices.ContainsFunc(m.uses, func(u use) bool { return u.write && !u.isLooseOnceSent }) {
			w.keepWrites(m.uses)
		}
		m.took = lap(m.Gas)
		if spent += m.took; spent > aheadFor {
			w.givenUp = w.started.Load()
		}
	}
	w.ends.Push(w.writes)
}

func (w *worker) keepWrites(uses []use) {
	for i := range uses {
		if u := &uses[i]; u.write {
			w.writes++
			w.written[u.cell] = ownWrite{u.out, w.writes}
			w.expiry.Push(u.cell)
		}
	}
}

// forgetCommitted drops the writes of the trains that the loop has dealt with. The map has them now, unless they were wrong.
func (w *worker) forgetCommitted() {
	for committed := w.committed.Load(); w.expired < committed; w.expired++ {
		for end := w.ends.Pop(); w.writes-uint64(w.expiry.Len()) < end; {
			if c := w.expiry.Pop(); w.written[c].number <= end {
				delete(w.written, c)
			}
		}
	}
}

// valueOf makes a worker the view of its runs.
func (w *worker) valueOf(c *cell) common.Hash {
	own, isWritten := w.written[c]
	if !isWritten {
		return c.value.load()
	}
	w.builtOn = append(w.builtOn, cellValue{c, own.value})
	return own.value
}

// wasMisled reports whether a run has built on an earlier run's write which the map does not have. The worker's later runs are probably wrong too.
func (m *member) wasMisled() bool {
	for i := range m.builtOn {
		if b := &m.builtOn[i]; b.cell.value.load() != b.value {
			return true
		}
	}
	return false
}
