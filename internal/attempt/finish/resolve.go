package finish

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A resolver is the loop's part in finding outcomes. It feeds the graph with attempts and with what other nodes know, and collects what is done.
type resolver struct {
	graph     graph
	results   resultTable
	collected []*Attempt // empty between steps
	questions []question
	askedAt   time.Duration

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

	hasFetchedCode bool // only the loop uses it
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
	asked := len(f.questions)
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
	if len(f.questions) > asked || len(a.inputs) < int(count) && !a.ByHosts {
		f.Counts.Looked++
	}
	f.graph.add(a)
}

func (f *Finisher) seek(a *Attempt, claim int32, writer entry.Position) {
	r := f.results.get(writer)
	switch {
	case r == nil && a.ByHosts:
		return
	case r == nil:
		source := protocol.Source{Position: writer, Key: protocol.SenderKey(a.Tx.From)}
		if claim != previousAttempt {
			source.Key = a.Claims[claim].Key
		}
		switch r = new(result); {
		case source.Key.Kind != entry.Code:
			f.questions = append(f.questions, question{attempt: a, result: r, source: source})
		case a.Inputs == nil || entry.IsCodeHash(a.Inputs[claim]): // new code is left to the hosts
			r.isFinal.Store(true)
		default: // no settlement has a delegation's pointer
			f.borrowFor(r, writer)
		}
	}
	a.inputs = append(a.inputs, input{from: r, claim: claim})
}

func (f *Finisher) startWorkers() {
	for range f.graph.hire() {
		f.world.Execute(&Worker{graph: &f.graph, library: f.library, isFree: true})
	}
}

// collect ends the attempts that workers have concluded.
func (f *Finisher) collect() {
	done := f.graph.collect(f.collected)
	f.events = slices.Grow(f.events, len(done))
	for _, a := range done {
		f.Counts.Runs += uint64(a.runs)
		if a.runs > 1 {
			f.Counts.Repairs++
		}
		if a.wasReplayed {
			f.Counts.Replays++
		}
		if a.wasMisforeseen {
			f.Counts.Misforeseen++
		}
		switch {
		case a.loan != nil:
			f.collectBorrowed(a)
		case a.outcome == nil:
			f.findOutcome(a)
		default:
			f.end(a, &a.entry.Place)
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

// end settles and reports an attempt's final outcome.
func (f *Finisher) end(a *Attempt, place *entry.Place) {
	for _, key := range a.blamed {
		f.blame(key)
	}
	f.settle(&a.settlement, a.outcome.Growth)
	f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: place, Outcome: a.outcome, Took: a.took, Streak: a.streak, Doomed: a.wasDoomed})
	f.close(a)
}

func (f *Finisher) close(a *Attempt) {
	if a.inputs = nil; a.result.isOwn {
		f.open--
	}
}
