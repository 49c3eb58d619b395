package finish

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/step"
)

// A finisher that can't get an entry's outputs from the leader borrows the entry: it takes it from a relay. If no settlement there has
// the outputs, it borrows the entry's writers too, runs them all in its graph, and settles those that are unsettled.
//
// So a dead node's backlog ends at the speed of runs, with a round trip for each page of entries. Hosts would need one for each link.
// See journal/bug-373-finishers-borrow-entries.md.
const (
	// One request names at most mostAsked entries. The relay adds their unsettled writers.
	mostAsked = 256
	// The result of a borrowed entry is kept for loanLife, which is longer than the sequencers remember a writer.
	loanLife = 5 * time.Second
	// An unsettled entry that may take more than heavyGas is left to its hosts, as its own finisher would have done.
	heavyGas = 2 * fair.GasBudget
)

// A borrower is the loop's part in borrowing.
type borrower struct {
	loans  map[entry.Position]*loan
	wanted map[entry.Position]*loan // those that lack their entries
	ended  step.FIFO[*loan]         // those that have their results, oldest first

	isSeekingPruned bool // see prefetchIfPruned

	isAsking bool
	askLimit int                      // for the next request. One pruned position fails a whole request, so a failure halves it
	lackCode map[common.Hash][]func() // what waits for each code that is being fetched
}

// A loan is a borrowed entry.
type loan struct {
	position entry.Position
	result   *result
	endedAt  time.Duration
	hasEnded bool // the result is agreed, and the loop has told the readers and the takers

	isSettled bool       // the relay had its settlement
	mustRun   bool       // a taker needs the whole outcome
	readers   []*result  // that stand for it in the inputs of this finisher's own attempts
	takers    []*Attempt // see TakeOver
}

// TakeOver is Follow for an attempt that may be unsettled, and whose finisher may have dropped it.
func (f *Finisher) TakeOver(tx *evm.Tx, place *entry.Place, owner any) {
	f.takeOver(followed(tx, place, owner), false)
}

func (f *Finisher) takeOver(a *Attempt, mustRun bool) {
	p := a.admission.Place.Position
	if l := f.loans[p]; mustRun && l != nil && l.hasEnded {
		delete(f.loans, p)
	}
	if l := f.borrow(p); l.hasEnded {
		f.tellTaker(a, l, nil)
	} else {
		l.takers, l.mustRun = append(l.takers, a), l.mustRun || mustRun
	}
}

// borrowFor makes a result final with the effects of the entry at a position, unless something else does so first.
func (f *Finisher) borrowFor(r *result, p entry.Position) {
	if l := f.borrow(p); l.hasEnded {
		f.tellReader(r, l)
	} else {
		l.readers = append(l.readers, r)
	}
}

func (f *Finisher) borrow(p entry.Position) *loan {
	l := f.loans[p]
	if l == nil {
		l = &loan{position: p, result: new(result)}
		f.loans[p], f.wanted[p] = l, l
		f.Counts.Borrowed++
	}
	return l
}

func (f *Finisher) flushLoans() {
	for f.ended.Len() > 0 && f.clock.Now()-f.ended.Peek().endedAt > loanLife {
		if l := f.ended.Pop(); f.loans[l.position] == l {
			delete(f.loans, l.position)
		}
	}
	if f.isAsking || len(f.wanted) == 0 {
		return
	}
	asked := slices.Sorted(maps.Keys(f.wanted))
	asked = asked[:min(len(asked), f.askLimit)]
	f.isAsking = true
	f.world.Entries(&protocol.EntriesRequest{Positions: asked, Sources: true}, func(reply *protocol.EntriesReply, err error) {
		switch f.isAsking = false; {
		case err == nil:
			f.askLimit = min(2*f.askLimit, mostAsked)
			f.takePage(reply)
		case len(asked) > 1:
			f.askLimit = len(asked) / 2
		case rpc.CodeOf(err) != rpc.Pruned:
			f.isAsking = true
			f.clock.After(f.log.Overdue(), func() { f.isAsking = false })
		default:
			l := f.wanted[asked[0]]
			delete(f.wanted, l.position)
			f.learnLoan(l, effects{})
		}
	})
}

// takePage goes backwards in the log, since each entry may make its writers wanted.
func (f *Finisher) takePage(page *protocol.EntriesReply) {
	notes := make(map[entry.Position]*entry.Settlement, len(page.Settled))
	for i := range page.Settled {
		notes[page.Settled[i].Position] = &page.Settled[i]
	}
	slices.SortFunc(page.Entries, func(a, b *entry.Entry) int { return cmp.Compare(b.Position, a.Position) })
	for _, e := range page.Entries {
		l, note := f.wanted[e.Position], notes[e.Position]
		if l == nil {
			continue
		}
		delete(f.wanted, e.Position)
		if l.isSettled = note != nil; l.isSettled && !l.mustRun && e.Claims.AreAllWrites(note.Outputs) {
			f.learnLoan(l, effectsOf(note.Verdict, note.Outputs, e.Claims))
		} else {
			a := f.link(l, e, note)
			f.openCase(a, protocol.SumOnly)
			f.fetchAll(f.lackingCode(a), func() { f.graph.add(a) })
		}
	}
}

// link makes the attempt that runs a borrowed entry, and borrows the writers that it needs. note is the entry's settlement, or nil.
func (f *Finisher) link(l *loan, e *entry.Entry, note *entry.Settlement) *Attempt {
	a := &Attempt{Claims: e.Claims, GasClaim: e.GasClaim, LogClaim: e.LogClaim}
	a.loan, a.result, a.entry, a.mostGas = l, l.result, e, 1
	a.admission = &protocol.Admission{Place: e.Place, Previous: e.Previous}
	if tx, err := evm.Decode(e.Raw, e.Sender); err == nil {
		tx.Hash, tx.Delegations = e.Hash, e.Delegations
		a.Tx, a.mostGas = tx, cmp.Or(e.GasClaim, tx.Gas, 1)
	}
	a.ByHosts = note == nil && a.mostGas > heavyGas

	switch {
	case e.Previous == 0:
	case note == nil:
		a.inputs = append(a.inputs, input{from: f.resultAt(e.Previous), claim: previousAttempt})
	default: // a void entry has the same outcome whatever made it so. So its own verdict can stand for that of the previous attempt
		verdict := &result{isAgreed: true, effects: effects{verdict: note.Verdict}}
		verdict.isFinal.Store(true)
		a.inputs = append(a.inputs, input{from: verdict, claim: previousAttempt})
	}
	for i := range e.Claims {
		if writer := e.Claims[i].Writer; writer != 0 {
			a.inputs = append(a.inputs, input{from: f.resultAt(writer), claim: int32(i)})
		}
	}
	return a
}

func (f *Finisher) resultAt(p entry.Position) *result {
	if own := f.results.get(p); own != nil {
		return own
	}
	return f.borrow(p).result
}

// lackingCode returns the code that an attempt has witnessed, and that is not at hand.
func (f *Finisher) lackingCode(a *Attempt) (lacking []protocol.CodeRef) {
	for i := range a.Claims {
		if c := &a.Claims[i]; c.Kind == entry.Code && c.Writer == 0 && entry.IsCodeHash(c.Value) {
			if _, isAtHand := f.library(c.Value); !isAtHand {
				lacking = append(lacking, protocol.CodeRef{Address: c.Address, Hash: c.Value})
			}
		}
	}
	return lacking
}

// fetchAll calls then once each piece of code has come, or is not to be had.
func (f *Finisher) fetchAll(code []protocol.CodeRef, then func()) {
	left := 1 + len(code)
	arrived := func() {
		if left--; left == 0 {
			then()
		}
	}
	for _, piece := range code {
		f.fetchCode(piece, arrived)
	}
	arrived()
}

func (f *Finisher) fetchCode(code protocol.CodeRef, then func()) {
	if f.lackCode[code.Hash] = append(f.lackCode[code.Hash], then); len(f.lackCode[code.Hash]) > 1 {
		return
	}
	f.world.Code(code, func(error) {
		for _, then := range f.lackCode[code.Hash] {
			then()
		}
		delete(f.lackCode, code.Hash)
	})
}

// findBorrowedOutcome takes a borrowed attempt that is done, and has no outcome.
func (f *Finisher) findBorrowedOutcome(a *Attempt) {
	if a.lacksInput() {
		a.search.Void()
		f.learnLoan(a.loan, effects{})
	} else {
		f.askHosts(a)
	}
}

// endBorrowed takes a borrowed attempt whose outcome is agreed.
func (f *Finisher) endBorrowed(a *Attempt) {
	if a.runs > 0 {
		f.Counts.BorrowedRuns++
	}
	if !a.loan.isSettled {
		f.settle(&a.settlement, a.outcome.Growth)
	}
	f.endLoan(a.loan, a.outcome)
}

// learnLoan ends a loan that is not run.
func (f *Finisher) learnLoan(l *loan, e effects) {
	f.learnAgreed(l.result, e)
	f.endLoan(l, nil)
}

func (f *Finisher) tellReader(r *result, l *loan) {
	if !r.isFinal.Load() {
		r.code = l.result.code
		f.learnAgreed(r, l.result.effects)
	}
}

// endLoan takes a loan whose result is agreed, with the whole outcome if that is at hand.
func (f *Finisher) endLoan(l *loan, whole *entry.Outcome) {
	for _, r := range l.readers {
		f.tellReader(r, l)
	}
	for _, a := range l.takers {
		f.tellTaker(a, l, whole)
	}
	l.hasEnded, l.endedAt, l.readers, l.takers = true, f.clock.Now(), nil, nil
	if l.result.effects.verdict == 0 {
		delete(f.loans, l.position) // whoever needs it next tries again
	} else {
		f.ended.Push(l)
	}
}

// tellTaker leaves a receipt that is not at hand to the hosts. They have the entry's settlement, and so need nobody else.
func (f *Finisher) tellTaker(a *Attempt, l *loan, whole *entry.Outcome) {
	switch verdict := l.result.effects.verdict; {
	case whole != nil:
		f.tell(a, whole, nil)
	case verdict == entry.Void:
		f.tell(a, &entry.Outcome{Position: l.position, Verdict: entry.Void}, nil)
	case verdict == 0:
		f.Counts.ToHosts.NoInput++
		f.fetchStored(a)
	default:
		f.follow(a)
	}
}
