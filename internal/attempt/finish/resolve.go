package finish

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A resolver is the loop's part in finding outcomes. It feeds the graph with attempts and with what other nodes know, and collects what is done.
type resolver struct {
	graph       graph
	results     resultTable
	collected   []*Attempt // empty between steps
	questions   []question
	askedAt     time.Duration
	foretelling step.FIFO[*Attempt] // that wait for forerunners to tell their inputs, oldest first
	toReview    step.FIFO[*Attempt]
	gatherer    gatherer
	summer      entry.Summer

	open int // attempts that are placed, and have not ended
}

// ordered is the part of an attempt that has a position. Its first fields don't change while it is in the graph.
type ordered struct {
	admission *protocol.Admission
	placedAt  time.Duration
	mostGas   uint64  // that its run can take, and never 0
	inputs    []input // one for each stamped writer whose output the admission does not tell, and for the sender's previous attempt
	result    *result
	loan      *loan // if it is another node's entry. It then has no Tx unless the entry holds one

	node
	work

	// Only the loop uses the rest.
	held
	prefetch       *prefetch
	hasFetchedCode bool
	wasForetelling bool // it has waited for forerunners to tell its inputs
}

// place takes an attempt's position, and the writer of each of its inputs. It leaves the claims in other cores' caches, unless a writer is another node's.
func (f *Finisher) place(a *Attempt, admission *protocol.Admission) {
	a.admission, a.placedAt, a.result = admission, f.clock.Now(), &result{isOwn: true, isPredicted: a.Inputs != nil}
	a.mostGas = cmp.Or(a.GasClaim, a.Tx.Gas, 1)
	f.results.set(admission.Place.Position, a.result)
	f.open++

	count := min(admission.Previous, 1)
	for _, writer := range admission.Writers {
		count += min(writer, 1)
	}
	a.inputs = make([]input, 0, count)
	var told uint64 // a bit for each of the first claims
	for i := range entry.Unpack(admission.Inputs, len(a.Claims)) {
		told |= 1 << i
	}
	for i, writer := range admission.Writers {
		if writer != 0 && (told>>i&1 == 0 || f.results.get(writer) != nil) {
			f.seek(a, int32(i), writer)
		}
	}
	if admission.Previous != 0 {
		f.seek(a, previousAttempt, admission.Previous)
	}
	lacksInputs := a.awaitsOthers()
	if lacksInputs || len(a.inputs) < int(count) {
		f.Counts.Looked++
	}
	detail := protocol.SumOnly
	if a.ByHosts {
		detail = protocol.WithOutcome
	} else if lacksInputs {
		detail = protocol.WithInputs
	}
	switch forerunners := f.openCase(a, detail); {
	case lacksInputs && forerunners >= 2:
		a.stamp()
		f.foretelling.Push(a)
		a.wasForetelling = true
	case lacksInputs:
		a.stamp()
		f.askForInputs(a)
	case forerunners == 0 && a.canAnticipate():
		a.stamp()
		f.panel.Anticipate(a.search)
	}
	f.graph.add(a)
}

func (f *Finisher) seek(a *Attempt, claim int32, writer entry.Position) {
	r := f.results.get(writer)
	if r == nil {
		r = &result{isStandIn: true}
	}
	a.inputs = append(a.inputs, input{from: r, claim: claim})
}

// flushForetelling returns when the next attempt will have waited too long for forerunners.
func (f *Finisher) flushForetelling() time.Duration {
	for ; f.foretelling.Len() > 0; f.foretelling.Pop() {
		a := f.foretelling.Peek()
		if due := a.placedAt + f.log.Overdue(); due > f.clock.Now() && a.awaitsOthers() {
			return due
		}
		f.askForInputs(a)
	}
	return step.Never
}

// askForInputs turns to the log for the inputs from other nodes' entries that forerunners have not told.
func (f *Finisher) askForInputs(a *Attempt) {
	for i := range a.inputs {
		switch r, claim := a.inputs[i].from, a.inputs[i].claim; {
		case !r.isAwaitedFromOthers():
		case claim == previousAttempt:
			f.questions = append(f.questions, question{attempt: a, result: r, source: protocol.Source{Position: a.admission.Previous, Key: protocol.SenderKey(a.Tx.From)}})
		case a.Claims[claim].Kind == entry.Code: // no settlement has code, or a delegation's pointer
			f.borrowFor(r, a.admission.Writers[claim])
		default:
			f.questions = append(f.questions, question{attempt: a, result: r, source: protocol.Source{Position: a.admission.Writers[claim], Key: a.Claims[claim].Key}})
		}
	}
}

// learnAgreed makes a result final with effects that need no second run.
func (f *Finisher) learnAgreed(r *result, e effects) {
	r.isAgreed = true
	f.graph.learn(r, e)
}

func (f *Finisher) startWorkers() {
	for range f.graph.hire() {
		f.world.Execute(&Worker{graph: &f.graph, library: f.library, isFree: true})
	}
}

// collect holds the attempts that workers have concluded.
func (f *Finisher) collect() {
	done := f.graph.collect(f.collected)
	f.events = slices.Grow(f.events, len(done))
	for _, a := range done {
		f.Counts.Runs += uint64(a.runs)
		if a.runs > 1 {
			f.Counts.Repairs++
		}
		switch {
		case a.outcome != nil:
			f.holdOwnRun(a)
		case a.hasSupersededInput():
			f.runAgain(a)
		case a.loan != nil:
			f.findBorrowedOutcome(a)
		default:
			f.findOutcome(a)
		}
	}
	clear(done)
	f.collected = done[:0]
}

// findOutcome takes an attempt that is done, and has no outcome. It is run once more if it may only have lacked code that can be fetched.
func (f *Finisher) findOutcome(a *Attempt) {
	if !a.ByHosts && !a.hasFetchedCode {
		if code := f.lackingCode(a); code != nil {
			a.hasFetchedCode, a.runs = true, 0
			f.fetchAll(code, func() { f.graph.runHere(a) })
			return
		}
	}
	f.next.Delayed = append(f.next.Delayed, a.admission.Place.Position)
	f.sendWithin(settleWithin)
	f.askHosts(a)
}

// end settles and reports an attempt's agreed outcome.
func (f *Finisher) end(a *Attempt, place *entry.Place) {
	for _, key := range a.blamed {
		f.blame(key)
	}
	f.settle(&a.settlement, a.outcome.Growth)
	f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: place, Outcome: a.outcome, Doomed: a.wasDoomed})
	f.close(a)
}

func (f *Finisher) close(a *Attempt) {
	if a.inputs = nil; a.result.isOwn {
		f.open--
	}
}
