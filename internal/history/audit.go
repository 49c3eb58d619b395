package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// auditFile, in the node's folder, has the positions that have passed. The third release had only the last of those, in auditedFile.
	auditFile, auditedFile = "audit", "audited"
	saveAuditEvery         = time.Minute
	// auditPiece is how many records are run before the audit turns to the next reader.
	auditPiece = 256
	// auditWait is how long a reader waits for the audit. It is then told to try again.
	auditWait = time.Second
	// Sweeps that leave something undone come ever more seldom, down to one in longestAuditPause.
	longestAuditPause = 10 * time.Minute
	listedStretches   = 10
)

// errUnrunnable is for a record whose entry can't be run again, as when its code is lost.
var errUnrunnable = errors.New("it can't be run again")

// An audit runs the first release's records again, once, on one core. That release sealed records without waiting
// for their settlements, so a faulty node's wrong receipts may be among them. A receipt that differs is disputed.
//
// Nothing of a position's receipt reaches a client until the position has passed: not even that it has no event. So a reader calls
// await, and then Catalog.Undisputed. The audit sweeps through the store, past gaps and damage, and first runs what readers wait for.
type audit struct {
	h      *historian
	wanted chan stretch // by readers

	mu sync.Mutex
	// A position has passed if its record was run again, or is of later rules, or if the operator has vouched for it.
	passed stretches
	// unrunnable may have positions that have passed since.
	unrunnable stretches
	moved      chan struct{} // closed, and replaced, when either has grown

	// The rest belongs to run.
	runner  *Runner
	saved   stretches
	savedAt time.Time
}

var allPositions = stretch{1, entry.Forever}

func newAudit(h *historian) *audit {
	a := &audit{h: h, wanted: make(chan stretch, 64), moved: make(chan struct{}), runner: NewRunner(h.env.Cluster.ChainID, h.library)}
	a.runner.lost = map[common.Hash]error{}
	// Without its notes, the audit begins again.
	var through entry.Position
	if h.env.LoadNote(auditFile, &a.passed) != nil {
		a.passed = nil
	}
	if h.env.LoadNote(auditedFile, &through) == nil && through > 0 {
		a.passed.add(stretch{1, through})
	}
	a.saved = slices.Clone(a.passed)
	return a
}

// await returns nil once some sealed positions have passed. If that takes long, it fails with rpc.NotReady.
func (a *audit) await(ctx context.Context, s stretch) error {
	if p := a.firstOpen(s); p == 0 {
		return nil
	} else if r, err := a.h.record(ctx, p); err != nil || a.passLater(r) {
		return err
	}
	for timeout := time.After(auditWait); ; {
		a.mu.Lock()
		p, moved := a.passed.firstMissing(s), a.moved
		isUnrunnable := a.unrunnable.has(p)
		a.mu.Unlock()
		if p == 0 {
			return nil
		} else if isUnrunnable {
			return rpc.Errorf(rpc.NotReady, `the first release's record at position %d can't be run again to check it. The operator may vouch for it: see "weft confirm"`, p)
		}
		select {
		case a.wanted <- stretch{p, s.Last}:
		default: // the audit has enough to do, and will move
		}
		select {
		case <-moved:
		case <-timeout:
			return rpc.Errorf(rpc.NotReady, "history has yet to check the first release's record at position %d: try again", p)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitRecord is await for one that is at hand.
func (a *audit) awaitRecord(ctx context.Context, r *segment.Record) error {
	if r.Entry.Rules > compat.Version1 {
		return nil
	}
	return a.await(ctx, stretch{r.Entry.Position, r.Entry.Position})
}

func (a *audit) firstOpen(s stretch) entry.Position {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.passed.firstMissing(s)
}

// passLater reports whether a record is of later rules. Then so are all after it, and they pass.
func (a *audit) passLater(r *segment.Record) bool {
	if r.Entry.Rules <= compat.Version1 {
		return false
	}
	a.note(&a.passed, stretch{r.Entry.Position, entry.Forever})
	return true
}

// note adds to one of the two sets.
func (a *audit) note(set *stretches, s stretch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	set.add(s)
	close(a.moved)
	a.moved = make(chan struct{})
}

// run returns when no position is left that could need an audit.
func (a *audit) run(ctx context.Context) {
	defer a.save()
	for pause := a.h.round; a.firstOpen(allPositions) != 0 && ctx.Err() == nil; {
		a.rest(ctx, pause)
		if err := a.sweep(ctx); err == nil {
			pause = a.h.round
		} else if ctx.Err() == nil {
			pause = min(2*pause, longestAuditPause)
			a.h.env.Log.Warn("the audit of the first release's records has left some out, and will try those again", "first", err)
		}
		a.save()
	}
	a.h.env.Withdraw(protocol.TopicUnaudited)
}

// rest serves readers for a while, and asks the operator about the records that can't be run.
func (a *audit) rest(ctx context.Context, pause time.Duration) {
	a.mu.Lock()
	a.unrunnable = a.unrunnable.without(a.passed)
	doubted := slices.Clone(a.unrunnable)
	a.mu.Unlock()
	var vouched <-chan struct{}
	if len(doubted) > 0 {
		vouched = a.h.env.Ask(questionAbout(doubted))
	} else {
		a.h.env.Withdraw(protocol.TopicUnaudited)
	}
	for end := time.After(pause); ; {
		select {
		case s := <-a.wanted:
			a.serve(ctx, s)
		case <-vouched:
			for _, s := range doubted {
				a.note(&a.passed, s)
			}
			a.save()
			return
		case <-end:
			return
		case <-ctx.Done():
			return
		}
	}
}

func questionAbout(doubted stretches) node.Question {
	var count entry.Position
	for _, s := range doubted {
		count += s.Last - s.First + 1
	}
	list := fmt.Sprint(doubted[0])
	for _, s := range doubted[1:min(len(doubted), listedStretches)] {
		list += fmt.Sprint(", ", s)
	}
	if len(doubted) > listedStretches {
		list += fmt.Sprint(", and more up to ", doubted[len(doubted)-1].Last)
	}
	return node.Question{
		Topic:   protocol.TopicUnaudited,
		Unknown: fmt.Sprintf("whether the first release sealed the right receipts for the entries that it can't run again (%d in all, at positions %s)", count, list),
		Risk:    "clients get wrong receipts there, and searches miss events",
		Instead: "put back the segments that have those entries' code. The node's log names it",
	}
}

// sweep tries every record in the store that has not passed, and returns the first failure.
func (a *audit) sweep(ctx context.Context) (first error) {
	clear(a.runner.lost)
	for _, ref := range a.h.catalog.Segments(0) {
		if a.firstOpen(stretch{max(ref.First, 1), entry.Forever}) == 0 {
			break
		}
		for s := (stretch{ref.First, ref.Last}); ctx.Err() == nil; s.First++ {
			if s.First = a.firstOpen(s); s.First == 0 {
				break
			}
			err := a.check(ctx, s.First)
			if first == nil {
				first = err
			}
			if err != nil && !errors.Is(err, errUnrunnable) { // the rest of the segment would fail too
				break
			}
			if len(a.wanted) > 0 {
				a.serve(ctx, <-a.wanted)
			}
			if time.Since(a.savedAt) > saveAuditEvery {
				a.save()
			}
		}
	}
	return first
}

// serve checks a piece of what a reader waits for. The next sweep reports any failure.
func (a *audit) serve(ctx context.Context, s stretch) {
	for range auditPiece {
		if s.First = a.firstOpen(s); s.First == 0 || a.check(ctx, s.First) != nil {
			return
		}
	}
}

// check has a position pass, or fails.
func (a *audit) check(ctx context.Context, p entry.Position) error {
	h := a.h
	r, err := h.catalog.Linked().Record(ctx, p)
	if err != nil || a.passLater(r) {
		return err
	}
	outcome, err := a.runner.Run(ctx, r.Work())
	if err != nil {
		if ctx.Err() != nil || !h.relayGives(0) { // a relay may yet give the code
			return err
		}
		a.note(&a.unrunnable, stretch{p, p})
		return fmt.Errorf("%w: %w", errUnrunnable, err)
	}
	if difference := CheckRecord(r, outcome); difference != nil && h.catalog.Undisputed(p, p) == nil {
		h.metrics.contradictions.Inc()
		h.env.Log.Error("the first release has sealed another receipt than this node computes, so it is an error from now on", "error", difference)
		roster, _ := h.env.Roster()
		if err := h.catalog.Dispute(ctx, r, roster.Log); err != nil {
			return fmt.Errorf("%w: %w", difference, err)
		}
	}
	a.note(&a.passed, stretch{p, p})
	return nil
}

// save is tried again after a failure.
func (a *audit) save() {
	a.mu.Lock()
	passed := slices.Clone(a.passed)
	a.mu.Unlock()
	if a.savedAt = time.Now(); !slices.Equal(passed, a.saved) && a.h.env.SaveNote(auditFile, passed) == nil {
		a.saved = passed
	}
}

// awaitBlock is await for all of a block's positions.
func (a *audit) awaitBlock(ctx context.Context, number uint64) error {
	if number == 0 || a.firstOpen(allPositions) == 0 {
		return nil
	}
	b, err := a.h.catalog.Linked().Block(ctx, number)
	if err != nil {
		return err
	}
	return a.await(ctx, stretch{max(b.First, 1), b.Last})
}

// A stretch is the positions from First to Last.
type stretch struct{ First, Last entry.Position }

func (s stretch) String() string {
	if s.First == s.Last {
		return fmt.Sprint(s.First)
	}
	return fmt.Sprintf("%d to %d", s.First, s.Last)
}

// stretches are a set of positions, none of which is 0. They are in order, and neither overlap nor touch.
type stretches []stretch

// reaching returns the index of the first that ends at a position or later.
func (all stretches) reaching(p entry.Position) int {
	return sort.Search(len(all), func(i int) bool { return all[i].Last >= p })
}

func (all *stretches) add(s stretch) {
	from := all.reaching(s.First - 1)
	to := from
	for ; to < len(*all) && (*all)[to].First-1 <= s.Last; to++ {
		s = stretch{min(s.First, (*all)[to].First), max(s.Last, (*all)[to].Last)}
	}
	*all = slices.Replace(*all, from, to, s)
}

// firstMissing returns the first position of a stretch that is not in the set, or 0 if there is none.
func (all stretches) firstMissing(s stretch) entry.Position {
	switch i := all.reaching(s.First); {
	case s.First > s.Last:
		return 0
	case i == len(all) || all[i].First > s.First:
		return s.First
	case all[i].Last >= s.Last:
		return 0
	default:
		return all[i].Last + 1
	}
}

func (all stretches) has(p entry.Position) bool { return all.firstMissing(stretch{p, p}) == 0 }

// without returns the positions that are not in another set.
func (all stretches) without(other stretches) (rest stretches) {
	for _, s := range all {
		for s.First = other.firstMissing(s); s.First != 0; s.First = other.firstMissing(s) {
			part := s
			if i := other.reaching(s.First); i < len(other) {
				part.Last = min(s.Last, other[i].First-1)
			}
			if rest = append(rest, part); part.Last == s.Last {
				break
			}
			s.First = part.Last + 1
		}
	}
	return rest
}
