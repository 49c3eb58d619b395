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
	took    time.Duration // that task
	worked  time.Duration // since nothing was ready
	isFree  bool          // it counts among graph.freeWorkers

	collection uint64        // the loop's last, as far as it has seen
	unseen     time.Duration // its work since then, or since it woke the loop
	gatherer

	sketch    sketch             // to record
	recording *execute.Recording // that it has made, or is to replay
	foreseen  effects            // by its last task, unless the verdict is 0
}

// work is what workers have made of an attempt. See node.isTaken.
type work struct {
	entry          *entry.Entry // with its writers stamped
	early          entry.Work   // what its last early run had, if it has had one
	runs           uint8
	wasReplayed    bool
	wasMisforeseen bool
	took           time.Duration
	wasDoomed      bool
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
		w.recording, a.recording = a.recording, nil
		if w.task == runEarly && a.unknown == 0 {
			a.ranOn = foreseen
		} else if w.task == runEarly {
			a.ranOn = predicted
		}
	} else {
		w.sketch, w.task = g.takeSketch(), record
		a = w.sketch.attempt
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
func (w *Worker) publish() (next *Attempt) {
	g, a := w.graph, w.attempt
	switch {
	case a == nil:
		return nil
	case w.task == record:
		g.recording--
		if w.recording == nil {
			g.noteReplay(a, false)
		} else if a.unknown > 0 {
			a.recording = w.recording
		}
		return nil
	case w.task == conclude:
		return w.publishFinal(a)
	case w.task == replay:
		g.noteReplay(a, a.wasReplayed)
	}
	if r := a.result; w.foreseen.verdict != 0 && !r.isForeseen.Load() && !g.isMisled {
		r.foreseen = w.foreseen
		g.lookAhead(a, r.foreseen)
		next = g.foresee(r, a.streak+w.took)
	}
	switch a.isTaken = false; {
	case a.nextTask() == none:
	case next == nil:
		return a
	default:
		g.push(&g.released, a)
	}
	return next
}

func (w *Worker) publishFinal(a *Attempt) (next *Attempt) {
	g, r := w.graph, a.result
	if g.done = append(g.done, a); a.outcome == nil {
		return nil
	}
	if !r.isForeseen.Load() {
		g.lookAhead(a, r.effects)
	}
	g.isMisled = g.isMisled || a.wasMisforeseen
	return g.release(r, a.streak+w.took)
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
	if w.task == record {
		w.record(x)
		return a.mostGas
	}
	a.stamp()
	found, basis := w.gather(a)
	w.foreseen = effects{}
	switch {
	case w.task == replay:
		if basis >= foreseen && !found.Doomed {
			w.foreseen.verdict, w.foreseen.changes = x.Replay(w.recording, found.Inputs)
		}
		a.wasReplayed = w.foreseen.verdict != 0
	case w.task == runEarly:
		if gas = w.run(x, a, &found); basis >= foreseen && a.outcome != nil {
			w.foreseen = effects{a.outcome.Verdict, a.outcome.Changes}
		}
		if a.early = found; slices.Equal(found.Inputs, a.Inputs) {
			a.early.Inputs = a.Inputs
		} else {
			w.inputs = nil
		}
	case basis == final:
		gas = w.conclude(x, a, &found)
	default:
		a.outcome = nil
	}
	return gas
}

// Charge takes the time of the last Run.
func (w *Worker) Charge(took time.Duration) {
	if w.task != record {
		w.attempt.took += took
	}
	w.took = took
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
	a.wasMisforeseen = a.result.isForeseen.Load() && !a.result.foreseen.isSame(&a.result.effects)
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

// A basis is the least that an attempt's inputs rest on.
type basis uint8

const (
	predicted basis = iota + 1
	foreseen
	final // the rule of this package gives all of them
)

// A gatherer has the memory for one attempt's inputs at a time.
type gatherer struct{ inputs []common.Hash }

// gather returns the best that is known of an attempt's inputs.
func (w *gatherer) gather(a *Attempt) (entry.Work, basis) {
	found, least := entry.Work{Entry: a.entry, Inputs: w.given(a)}, final
	for i := range a.inputs {
		switch r, claim := a.inputs[i].from, a.inputs[i].claim; {
		case r.isFinal.Load() && r.effects.give(&found, claim):
		case r.isFinal.Load() && r.giveCode(&found, claim):
		case r.isForeseen.Load() && r.foreseen.give(&found, claim):
			least = min(least, foreseen)
		default:
			if least = predicted; claim != previousAttempt && a.Inputs != nil {
				found.Inputs[claim] = a.Inputs[claim]
			}
		}
	}
	return found, least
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
