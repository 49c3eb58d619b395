package finish

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
)

// Waking the loop takes a worker as long as a run. So outcomes may wait for the loop for wakeWithin, but not for a slow run.
const wakeWithin = 300 * time.Microsecond

// A Worker runs ordered entries on one core, for as long as any is ready. Its driver does this:
//
//	for w.Next(wake) {
//		w.Run(executor)
//		w.Charge(theTimeThatTook)
//	}
//
// It goes on with the entry that its last run has released. So a chain runs back to back, with no step of the loop between its links.
type Worker struct {
	graph   *graph
	library execute.Library

	attempt *Attempt
	task    task
	worked  time.Duration // since nothing was ready
	isFree  bool          // it counts among graph.freeWorkers

	collection uint64        // the loop's last, as far as it has seen
	unseen     time.Duration // its work since then, or since it woke the loop
	gatherer
}

// work is what workers have made of an attempt. See node.isTaken.
type work struct {
	entry     *entry.Entry // with its writers stamped
	early     entry.Work   // what its last early run had, if it has had one
	runs      uint8
	wasDoomed bool
	// outcome is of its last run. Once the attempt is done, that had final inputs, or else it is nil: then hosts must be asked.
	outcome    *entry.Outcome
	settlement entry.Settlement // of the outcome, once that is agreed
	sum        uint64           // of that run, once the attempt is done
	checksums  entry.Checksums  // that the sum covers
	blamed     []entry.Key
}

// Next publishes the worker's last run, and reports whether it has another to make. It calls wake if the finisher's loop should step.
func (w *Worker) Next(wake func()) bool {
	g := w.graph
	g.mu.Lock()
	a := w.publish()
	followsChain := a != nil
	if a == nil {
		a = g.pop()
	}
	if a != nil {
		a.isTaken, w.task = true, a.nextTask()
		a.hasRunEarly = a.hasRunEarly || w.task == runEarly
	}
	w.attempt = a
	w.setFree(a != nil && !followsChain && a.mostGas <= slowGas && w.worked < freeFor)
	if g.readyGas == 0 {
		w.worked = 0
	}
	if w.collection != g.collections {
		w.collection, w.unseen = g.collections, 0
	}
	hasNews := len(g.done) > 0 || g.readyGas > 0 && g.freeWorkers == 0
	g.mu.Unlock()

	if hasNews && (a == nil || w.unseen > wakeWithin || a.mostGas > slowGas) {
		w.unseen = 0
		wake()
	}
	return a != nil
}

// publish returns an attempt for the worker to go on with, or nil.
func (w *Worker) publish() *Attempt {
	g, a := w.graph, w.attempt
	switch {
	case a == nil:
	case w.task == runEarly:
		if a.isTaken = false; a.nextTask() != none {
			return a
		}
	default:
		if g.done = append(g.done, a); a.outcome != nil {
			return g.release(a.result)
		}
	}
	return nil
}

func (w *Worker) setFree(isFree bool) {
	if w.isFree {
		w.graph.freeWorkers--
	}
	if w.isFree = isFree; isFree {
		w.graph.freeWorkers++
	}
}

// Run makes the run that Next has chosen, if that is still needed, and returns the gas that it took.
func (w *Worker) Run(x *execute.Executor) (gas uint64) {
	a := w.attempt
	a.stamp()
	found, isFinal := w.gather(a)
	switch {
	case w.task == runEarly:
		gas = w.run(x, a, &found)
		if a.early = found; slices.Equal(found.Inputs, a.Inputs) {
			a.early.Inputs = a.Inputs
		} else {
			w.inputs = nil
		}
	case isFinal:
		gas = w.conclude(x, a, &found)
	default:
		a.outcome = nil
	}
	return gas
}

// Charge takes the time of the last Run.
func (w *Worker) Charge(took time.Duration) {
	w.unseen += took
	w.worked += took
}

// conclude finds the outcome of an attempt on its real inputs.
func (w *Worker) conclude(x *execute.Executor, a *Attempt, actual *entry.Work) (gas uint64) {
	gas = w.run(x, a, actual)
	o := a.outcome
	if o == nil {
		return gas
	}
	a.result.effects, a.result.code, a.sum = effects{o.Verdict, o.Changes}, o.Code, x.Sum(actual, o)
	a.checksums = x.Last
	if a.wasDoomed = actual.Doomed; o.Verdict == entry.Void && !actual.Doomed {
		gas += a.blameStructures(x, w.library, a.blameKeys())
	}
	return gas
}

// run gives an attempt its outcome on some inputs, or none if its code is not at hand. Its early run counts only if that had the same inputs.
func (w *Worker) run(x *execute.Executor, a *Attempt, on *entry.Work) (gas uint64) {
	if a.outcome != nil && a.early.Doomed == on.Doomed && slices.Equal(a.early.Inputs, on.Inputs) {
		return 0
	}
	a.runs++
	var message *evm.Message
	if a.Tx != nil {
		message = &a.Tx.Message
	}
	if a.outcome = x.Run(on, message, w.library); a.outcome == nil {
		return 0
	}
	return a.outcome.GasUsed
}

// stamp makes the entry, as the log has it.
func (a *Attempt) stamp() {
	if a.entry != nil {
		return
	}
	a.entry = a.newEntry()
	for i, writer := range a.admission.Writers {
		a.Claims[i].Writer = writer
	}
}

func (a *Attempt) newEntry() *entry.Entry {
	tx := a.Tx
	attempt := entry.Attempt{Hash: tx.Hash, Sender: tx.From, Nonce: tx.Nonce, Raw: tx.Raw, Claims: a.Claims, GasClaim: a.GasClaim, LogClaim: a.LogClaim, Delegations: tx.Delegations}
	return &entry.Entry{Place: a.admission.Place, Attempt: attempt, Previous: a.admission.Previous}
}

// A gatherer has the memory for one attempt's inputs at a time.
type gatherer struct{ inputs []common.Hash }

// gather returns the best that is known of an attempt's inputs, and whether the rule of this package gives all of them.
func (w *gatherer) gather(a *Attempt) (found entry.Work, isFinal bool) {
	found, isFinal = entry.Work{Entry: a.entry, Inputs: w.given(a)}, true
	for i := range a.inputs {
		switch r, claim := a.inputs[i].from, a.inputs[i].claim; {
		case r.isFinal.Load() && r.effects.give(&found, claim):
		case r.isFinal.Load() && r.giveCode(&found, claim):
		default:
			if isFinal = false; claim != previousAttempt && a.Inputs != nil {
				found.Inputs[claim] = a.Inputs[claim]
			}
		}
	}
	return found, isFinal
}

// given returns an attempt's witnesses, and the settled inputs of its admission in place of some.
func (w *gatherer) given(a *Attempt) []common.Hash {
	w.inputs = slices.Grow(w.inputs[:0], len(a.Claims))[:len(a.Claims)]
	for i := range a.Claims {
		w.inputs[i] = a.Claims[i].Value
	}
	for i, value := range entry.Unpack(a.admission.Inputs, len(a.Claims)) {
		w.inputs[i] = value
	}
	return w.inputs
}

// give sets an input of a later entry, and reports whether the effects have it.
func (e *effects) give(to *entry.Work, claim int32) bool {
	if claim == previousAttempt {
		to.Doomed = e.verdict == entry.Void
		return e.verdict != 0
	}
	key := &to.Entry.Claims[claim].Key
	value := e.find(key)
	if value == nil || key.Kind == entry.Code && entry.IsCodeHash(*value) { // see giveCode
		return false
	}
	to.Inputs[claim] = *value
	return true
}

// giveCode is give for an input that is code. That comes from its writer, whose result must be final, since the log may not have it yet.
func (r *result) giveCode(to *entry.Work, claim int32) bool {
	if claim == previousAttempt {
		return false
	}
	value := r.effects.find(&to.Entry.Claims[claim].Key)
	if value != nil {
		to.Inputs[claim], to.Code = *value, append(to.Code, r.code...)
	}
	return value != nil
}
