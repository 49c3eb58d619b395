package finish

import (
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/platform/step"
)

const (
	// A worker is started for each gasPerWorker that is ready to run, since waking a core takes as long as a run.
	gasPerWorker = 2_000_000
	// Other entries don't wait for a worker whose run may take more than slowGas.
	slowGas = gasPerWorker / 2
	// Gas can be a poor measure of time. So they don't wait for a worker that has not caught up in freeFor either.
	freeFor = time.Millisecond
)

// A graph says which ordered attempts can be run. The loop and the workers share it, and change it in short steps under its lock.
// Its edges are the writers that the sequencers have stamped, which point backwards in the log, so nothing can deadlock.
type graph struct {
	mu sync.Mutex
	// Attempts that others have released go ahead of those that have just been placed: more is likely to wait for them.
	released, placed step.FIFO[*Attempt]
	readyGas         uint64 // of both
	// freeWorkers have been started, and will soon take what is ready: they are not following a chain, and their runs are quick.
	freeWorkers int

	// done have had their runs, or need their hosts. An attempt is listed before those that take inputs from it.
	done        []*Attempt
	collections uint64 // how often the loop has taken those
}

// A node is an attempt's part in the graph, whose lock guards it.
type node struct {
	awaits      int32 // the results that it takes inputs from, and that are not final
	unpredicted int32 // those of them that its own prediction has probably missed
	// isTaken means that it is ready, with a worker or done. Whoever has taken an attempt owns its work, and needs no lock for that.
	isTaken     bool
	hasRunEarly bool
}

// add links an attempt that has just been placed to its writers.
func (g *graph) add(a *Attempt) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.link(a)
}

// addAgain is add for an attempt that has been done.
func (g *graph) addAgain(a *Attempt) {
	g.mu.Lock()
	defer g.mu.Unlock()
	a.node = node{}
	g.link(a)
}

func (g *graph) link(a *Attempt) {
	var deepest *result
	for i := range a.inputs {
		in := &a.inputs[i]
		r := in.from
		if r.isFinal.Load() {
			continue
		}
		if r.waiting == nil || r.waiting.attempt != a {
			in.attempt, in.next, r.waiting = a, r.waiting, in
			if a.awaits++; !r.isPredicted {
				a.unpredicted++
			}
		}
		if r.waiting.count++; deepest == nil || r.depth > deepest.depth {
			deepest = r
		}
	}
	if a.result.depth = a.mostGas; deepest != nil {
		a.result.depth += deepest.depth
		if count := deepest.waiting.count; count > deepest.heirInputs {
			deepest.heir, deepest.heirInputs = a, count
		}
	}
	if a.nextTask() != none {
		g.push(&g.placed, a)
	}
}

// A task is what a worker does with an attempt.
type task uint8

const (
	none     task = iota
	conclude      // all its writers are final
	runEarly      // on predicted inputs
)

// nextTask returns what can be done now with an attempt that is not done.
func (a *Attempt) nextTask() task {
	switch {
	case a.awaits == 0:
		return conclude
	case !a.ByHosts && a.Inputs != nil && a.unpredicted == 0 && !a.hasRunEarly:
		return runEarly
	}
	return none
}

func (g *graph) push(ready *step.FIFO[*Attempt], a *Attempt) {
	if a.isTaken {
		panic("finish: an attempt is taken twice")
	}
	a.isTaken = true
	if a.ByHosts {
		g.done = append(g.done, a)
		return
	}
	ready.Push(a)
	g.readyGas += a.mostGas
}

// pop returns an attempt that is ready, or nil.
func (g *graph) pop() (a *Attempt) {
	switch {
	case g.released.Len() > 0:
		a = g.released.Pop()
	case g.placed.Len() > 0:
		a = g.placed.Pop()
	default:
		return nil
	}
	g.readyGas -= a.mostGas
	return a
}

// release makes a result final. It returns the heir if that has become ready, for the caller to take or push.
func (g *graph) release(r *result) (heir *Attempt) {
	if r.isFinal.Swap(true) {
		panic("finish: a result is final twice")
	}
	for in := r.waiting; in != nil; in = r.waiting {
		a := in.attempt
		r.waiting, in.attempt, in.next = in.next, nil, nil
		if a.awaits--; !r.isPredicted {
			a.unpredicted--
		}
		if g.wake(a, r) {
			heir = a
		}
	}
	r.heir = nil
	return heir
}

// wake pushes an attempt if news of a result has made it ready. If it is that result's heir, wake only says so.
func (g *graph) wake(a *Attempt, r *result) (isReadyHeir bool) {
	if a.isTaken || a.nextTask() == none {
		return false
	}
	if a == r.heir && !a.ByHosts {
		return true
	}
	g.push(&g.released, a)
	return false
}

// learn takes a result that the loop has from other nodes.
func (g *graph) learn(r *result, e effects) {
	r.effects = e
	g.mu.Lock()
	defer g.mu.Unlock()
	if heir := g.release(r); heir != nil {
		g.push(&g.released, heir)
	}
}

// runHere takes back an attempt that was done without an outcome.
func (g *graph) runHere(a *Attempt) {
	g.mu.Lock()
	defer g.mu.Unlock()
	a.ByHosts, a.isTaken = false, false
	g.push(&g.released, a)
}

// readersOf returns the nearest attempts that wait for a result, directly or through each other.
func (g *graph) readersOf(r *result, most int) (readers []*Attempt) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for next := 0; ; next++ {
		for in := r.waiting; in != nil && len(readers) < most; in = in.next {
			if !slices.Contains(readers, in.attempt) {
				readers = append(readers, in.attempt)
			}
		}
		if next == len(readers) {
			return readers
		}
		r = readers[next].result
	}
}

// leaveToHosts has an attempt be done without a run once its writers are final. It reports false, and does nothing, if the attempt is taken.
func (g *graph) leaveToHosts(a *Attempt) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !a.isTaken {
		a.ByHosts, a.outcome = true, nil // that of an early run
	}
	return !a.isTaken
}

// collect returns the attempts that are done, in exchange for an empty list.
func (g *graph) collect(empty []*Attempt) (done []*Attempt) {
	g.mu.Lock()
	defer g.mu.Unlock()
	done, g.done = g.done, empty
	g.collections++
	return done
}

// hire returns how many workers the caller must start.
func (g *graph) hire() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	wanted := int((g.readyGas + gasPerWorker - 1) / gasPerWorker)
	more := max(wanted-g.freeWorkers, 0)
	g.freeWorkers += more
	return more
}
