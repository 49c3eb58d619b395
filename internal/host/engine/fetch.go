package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	fetchAtOnce  = 64
	fetchTimeout = 5 * time.Second
	// An unsettled entry that the host may not recompute yet is fetched again after refetchAfter, since it may then be settled.
	refetchAfter = 100 * time.Millisecond
	// oldAtOnce bounds the look-ups of what the relays have pruned.
	oldAtOnce = 4
)

// A fetcher gets other groups' entries for recomputation. It has one request open at
// most: when the whole network is slow, every host wants many, and the relays must survive that.
type fetcher struct {
	wake chan struct{}
	old  chan struct{} // has an element for each look-up of a pruned entry
	// retries has the positions that are about to be tried again. One try may fail several times over, and must lead to only one more.
	retries sync.Map
	// historyFailedAt is when askHistory last did.
	historyFailedAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	wanted  map[entry.Position]*want
	entries map[entry.Position]*fetched // one usually brings along the next that is wanted
}

// A want is why an entry is to be fetched.
type want struct {
	needs     []schedule.Need
	recompute bool      // a caller has asked for its outcome
	notBefore time.Time // see refetchAfter
}

type fetched struct {
	*entry.Entry
	note *entry.Settlement
	// spared says that the relay has pruned its block, and so has compared that with history's.
	spared bool
	isPaid bool // see mayUse. The fetcher's lock guards it
}

func (f *fetcher) forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.entries)
}

// fetch has the entry at p used to meet the needs or, if there are none, recomputed. It does not block.
func (e *Engine) fetch(p entry.Position, needs ...schedule.Need) {
	f := &e.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	if en := f.entries[p]; en != nil && e.mayUse(en) {
		e.use(en, &want{needs: needs, recompute: needs == nil})
		return
	}
	w := f.wanted[p]
	if w == nil {
		w = &want{}
		f.wanted[p] = w
	}
	w.needs, w.recompute = append(w.needs, needs...), w.recompute || needs == nil
	wait.Signal(f.wake)
}

// mayUse charges once for an entry whose inputs have yet to be found. An entry that has its inputs never waits.
func (e *Engine) mayUse(en *fetched) bool {
	en.isPaid = en.isPaid || !en.isUnsettled() || e.thrift.mayRecompute()
	return en.isPaid
}

func (e *Engine) use(en *fetched, w *want) {
	if w.recompute {
		go e.recompute(en)
		return
	}
	for _, need := range w.needs {
		go e.rescue(need, en)
	}
}

func (e *Engine) fetchEntries() error {
	var again <-chan time.Time
	for f := &e.fetcher; ; {
		select {
		case <-f.wake:
		case <-again:
			again = nil
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
		due, wantsAny := e.stillWanted()
		for some := range slices.Chunk(due, fetchAtOnce) {
			e.fetchEach(some)
		}
		if wantsAny && again == nil {
			again = time.After(refetchAfter)
		}
	}
}

// stillWanted returns the positions to fetch now, and forgets those that nobody waits for any more.
// Of those that have been fetched before, it returns only the oldest, which are the likeliest to be settled.
func (e *Engine) stillWanted() (due []entry.Position, wantsAny bool) {
	f := &e.fetcher
	e.mu.Lock()
	defer e.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.wanted, func(p entry.Position, w *want) bool {
		return len(e.watchers[p]) == 0 && !slices.ContainsFunc(w.needs, e.graph.Lacks)
	})
	now, repeated := time.Now(), 0
	for _, p := range slices.Sorted(maps.Keys(f.wanted)) {
		w := f.wanted[p]
		if w.notBefore.IsZero() {
			due = append(due, p)
		} else if repeated++; repeated <= fetchAtOnce && !now.Before(w.notBefore) {
			due = append(due, p)
		}
	}
	return due, len(f.wanted) > 0
}

// fetchEach does not let a position that can't be had keep the others.
func (e *Engine) fetchEach(positions []entry.Position) {
	f := &e.fetcher
	switch err := e.askRelays(positions); {
	case err == nil, e.ctx.Err() != nil:
	case errors.Is(err, context.DeadlineExceeded): // the next round has the present list of relays
		wait.Signal(f.wake)
	case len(positions) > 1:
		e.fetchEach(positions[:len(positions)/2])
		e.fetchEach(positions[len(positions)/2:])
	case rpc.CodeOf(err) == rpc.Pruned:
		f.mu.Lock()
		defer f.mu.Unlock()
		if w := f.wanted[positions[0]]; w != nil {
			delete(f.wanted, positions[0])
			go e.pruned(positions[0], w.needs, err)
		}
	default:
		e.env.Log.Warn("no relay gives an entry that is to be recomputed", "position", positions[0], "err", err)
		time.AfterFunc(maxWait, func() { wait.Signal(f.wake) })
	}
}

// pruned does without an entry that the relays no longer have. Callers who want its outcome are told so, and
// turn to history. Tasks that need it get their settlements, or else its outcome from history. Failing that, a
// recomputation ends. One of the group's own entries tries every way again, and the host is not ready meanwhile.
func (e *Engine) pruned(p entry.Position, needs []schedule.Need, why error) {
	e.refuse(p, why)
	lacking := func() bool { return slices.ContainsFunc(needs, e.lacking) }
	if !lacking() || !wait.Send(e.ctx, e.fetcher.old, struct{}{}) {
		return
	}
	defer func() { <-e.fetcher.old }()
	if e.settleBlocked(p); !lacking() {
		return
	}
	outcome, err := peers.AskHistory(e.ctx, e.env.Network, protocol.Await, &protocol.AwaitRequest{Position: p, Part: protocol.StatePart})
	if err == nil {
		e.change(func() { e.graph.Learn(outcome) })
	}
	if !lacking() || e.ctx.Err() != nil {
		return
	}
	e.mu.Lock()
	dropped, stuck := e.graph.Abandon(p)
	e.mu.Unlock()
	for _, later := range dropped {
		e.refuse(later, rpc.Errorf(rpc.NotReady, "position %d can't be recomputed: %v", later, why))
	}
	if stuck != 0 {
		if why := fmt.Errorf("lacks an input: %v; %v", why, err); e.stuckAt(stuck, why) {
			e.env.Log.Warn("an input can be neither asked for nor recomputed", "entry", stuck, "err", why)
		}
		if _, due := e.fetcher.retries.LoadOrStore(p, true); !due {
			time.AfterFunc(maxWait, func() {
				e.fetcher.retries.Delete(p)
				e.change(func() { e.graph.Retry(p) })
			})
		}
	}
}

// settleBlocked looks up the settlements of the tasks that wait for a position. A relay spares no entry whose
// output a settlement states, and a host that was paused may have a task from before its settlement.
func (e *Engine) settleBlocked(p entry.Position) {
	var positions []entry.Position
	e.mu.Lock()
	blocked := e.graph.Blocked(p)
	e.mu.Unlock()
	for _, t := range blocked[:min(len(blocked), maxUnsettled)] {
		positions = append(positions, t.Position)
	}
	ctx, cancel := context.WithTimeout(e.ctx, maxWait)
	defer cancel()
	_ = e.lookUp(ctx, positions) // the caller has other ways
}

// refuse answers the callers who have asked for a position to be recomputed.
func (e *Engine) refuse(p entry.Position, err error) {
	e.mu.Lock()
	refused := e.watchers.Refused(p)
	e.mu.Unlock()
	for _, w := range refused {
		w.Refuse(err)
	}
}

func (e *Engine) askRelays(positions []entry.Position) error {
	ctx, cancel := context.WithTimeout(e.ctx, fetchTimeout)
	defer cancel()
	request := &protocol.EntriesRequest{Positions: positions, Sources: true, Limit: len(positions) + e.thrift.recomputesLeft()}
	reply, err := peers.Ask(ctx, e.env.Network.Relays(), protocol.Entries, request, 4*peers.Patience)
	if err != nil {
		return err
	}
	notes := map[entry.Position]*entry.Settlement{}
	for i := range reply.Settled {
		notes[reply.Settled[i].Position] = &reply.Settled[i]
	}
	f := &e.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, en := range reply.Entries {
		got := &fetched{Entry: en, note: notes[en.Position], spared: reply.PrunedThrough > 0 && en.Block <= reply.PrunedThrough}
		f.entries[en.Position] = got
		switch w := f.wanted[en.Position]; {
		case w == nil:
		case e.mayUse(got):
			delete(f.wanted, en.Position)
			e.use(got, w)
			wait.Signal(f.wake) // others may now be among the oldest
		default:
			w.notBefore = time.Now().Add(refetchAfter)
		}
	}
	return nil
}
