package finish

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// An attempt that is done is held until two things are true: a run on another machine has agreed, and so have all the results that it took inputs from.
// Those wait side by side, and workers go on down the chain meanwhile. So a chain pays one round trip, and is released in order.
//
// If the first run proves wrong, the agreed outcome gets a new result, which supersedes the first. Each attempt that took an
// input from a superseded result is run again, with a new result of its own, and so on down the chain.
type held struct {
	search   *agreement.Case
	firstSum uint64 // of the run that has made its result final, or 0 if none has
	// isClear means that it is done, and that all its inputs are agreed. Until then it is behind one of them, once it is done.
	isClear    bool
	nextBehind *Attempt
}

// openCase begins the search for a second run, and returns how many forerunners that waits for.
func (f *Finisher) openCase(a *Attempt, detail protocol.Detail) (forerunners int) {
	a.search = &agreement.Case{Position: a.admission.Place.Position, Gas: a.mostGas, Owner: a, Detail: detail}
	if a.mostGas > rerun.LightGas { // light ones go in the log's order, in which they are released
		a.search.Client = a.Client
	}
	if a.Helper != "" && a.Helper != f.config.Name {
		a.search.Helper = f.panel.Roster().Find(entry.NodeIDOf(a.Helper))
	}
	return f.panel.Open(a.search)
}

// holdOwnRun takes an attempt that a worker has concluded.
func (f *Finisher) holdOwnRun(a *Attempt) {
	a.firstSum = a.sum
	f.hold(a, agreement.Run{By: f.panel.Roster().Self, Sum: a.sum, Outcome: a.outcome, Checksums: a.checksums})
}

// canAnticipate reports whether the inputs of an attempt that is not in the graph yet are final, or are probably as predicted.
func (a *Attempt) canAnticipate() bool {
	return !slices.ContainsFunc(a.inputs, func(in input) bool {
		isPredicted := in.from.isPredicted && a.Inputs != nil && in.claim != previousAttempt && a.Claims[in.claim].Kind != entry.Code
		return !isPredicted && !in.from.isFinal.Load() || in.from.isAgreed && in.from.effects.verdict == 0
	})
}

// hold takes an attempt that is done and has all its inputs, with its first run if it has had one.
func (f *Finisher) hold(a *Attempt, first agreement.Run) {
	if f.panel.WasMisled(a.search, first.Sum) {
		a.search.Void()
		f.openCase(a, a.search.Detail)
	}
	f.panel.Begin(a.search, first)
	f.toReview.Push(a)
}

// review moves on the attempts that were held behind a result, or have just been done.
func (f *Finisher) review() {
	for f.toReview.Len() > 0 {
		a := f.toReview.Pop()
		if a.hasSupersededInput() {
			f.runAgain(a)
		} else if i := slices.IndexFunc(a.inputs, func(in input) bool { return !in.from.isAgreed }); i >= 0 {
			r := a.inputs[i].from
			a.nextBehind, r.behind = r.behind, a
		} else if a.isClear = true; a.search.Agreed != nil {
			f.release(a)
		}
	}
}

func (a *Attempt) hasSupersededInput() bool {
	return slices.ContainsFunc(a.inputs, func(in input) bool { return in.from.successor != nil })
}

// reviewBehind has the attempts reviewed that wait for a result, in the order in which they came.
func (f *Finisher) reviewBehind(r *result) {
	before := f.toReview.Len()
	for a := r.behind; a != nil; a = r.behind {
		r.behind, a.nextBehind = a.nextBehind, nil
		f.toReview.Push(a)
	}
	slices.Reverse(f.toReview.All()[before:])
}

// release is the only way out for an outcome that this finisher has found.
func (f *Finisher) release(a *Attempt) {
	agreed, o := a.search.Agreed, a.search.Agreed.Outcome
	f.panel.Close(a.search)
	if agreed.Sum != a.firstSum {
		f.supersede(a)
		a.result.code = o.Code
		f.graph.learn(a.result, effects{o.Verdict, o.Changes})
	}
	a.result.isAgreed = true
	f.reviewBehind(a.result)

	if o != a.outcome {
		o.Answerer, a.outcome, a.wasDoomed, a.blamed = agreed.By.ID, o, a.isDoomed(), nil
		if o.Verdict == entry.Void && !a.wasDoomed {
			a.blameKeys()
		}
	}
	a.settlement = o.SettlementWith(agreed.Checksums, a.entry.Sender, a.entry.Nonce)
	a.settlement.Second = a.search.Second.ID
	if a.loan != nil {
		f.endBorrowed(a)
	} else {
		f.end(a, &a.entry.Place)
	}
}

// supersede gives an attempt a result that is not final, unless it has one.
func (f *Finisher) supersede(a *Attempt) {
	old := a.result
	if !old.isFinal.Load() {
		return
	}
	old.successor = &result{isOwn: old.isOwn}
	a.result = old.successor
	if a.loan != nil {
		a.loan.result = a.result
	} else if p := a.admission.Place.Position; f.results.get(p) == old {
		f.results.set(p, a.result)
	}
	f.reviewBehind(old)
}

// runAgain takes an attempt that is done, and has built on a wrong outcome.
func (f *Finisher) runAgain(a *Attempt) {
	f.Counts.Redone++
	a.search.Void()
	f.supersede(a)
	inputs := make([]input, len(a.inputs)) // a recorder may still read the old ones
	for i := range a.inputs {
		inputs[i] = input{from: a.inputs[i].from.latest(), claim: a.inputs[i].claim}
	}
	a.inputs, a.work, a.firstSum = inputs, work{entry: a.entry}, 0
	f.openCase(a, a.search.Detail)
	f.graph.addAgain(a)
}

// caller is the finisher as an agreement.Caller.
type caller struct{ *Finisher }

func (f caller) Work(c *agreement.Case) entry.Work {
	work, _ := f.gatherer.gather(c.Owner.(*Attempt))
	return work
}

func (f caller) Decided(c *agreement.Case) {
	if a := c.Owner.(*Attempt); a.isClear {
		f.toReview.Push(a)
	}
}

func (f caller) Patience() time.Duration { return f.log.Overdue() }

// TakeInputs answers an attempt's questions about other nodes' entries.
func (f caller) TakeInputs(c *agreement.Case, packed entry.RunInputs) {
	a := c.Owner.(*Attempt)
	if !a.awaitsOthers() {
		return
	}
	told, err := packed.Unpack(a.entry)
	if err != nil {
		return
	}
	f.Counts.Foretold++
	for i := range a.inputs {
		in, e := &a.inputs[i], effects{verdict: entry.Committed} // only whether it is void matters
		switch {
		case !in.from.isAwaitedFromOthers():
			continue
		case in.claim != previousAttempt:
			e.changes = []entry.Change{{Key: a.Claims[in.claim].Key, After: told.Inputs[in.claim]}}
		case told.Doomed:
			e.verdict = entry.Void
		}
		in.from.code = told.Code
		f.learnAgreed(in.from, e)
	}
}

func (a *Attempt) awaitsOthers() bool {
	for i := range a.inputs { // workers may change the rest of an input
		if a.inputs[i].from.isAwaitedFromOthers() {
			return true
		}
	}
	return false
}

func (f caller) FetchCode(of []*agreement.Case, hashes []common.Hash, then func([][]byte)) {
	var lacking []protocol.CodeRef
	for _, c := range of {
		lacking = append(lacking, f.lackingCode(c.Owner.(*Attempt))...)
	}
	f.fetchAll(lacking, func() {
		var all [][]byte
		for i, bytes := 0, 0; i < len(hashes) && bytes < limits.CodePieceBytes; i++ {
			if code, isAtHand := f.library(hashes[i]); isAtHand {
				all, bytes = append(all, code), bytes+len(code)
			}
		}
		then(all)
	})
}
