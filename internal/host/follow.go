package host

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// A relay with nothing to say says so once a second. One that has been sending
	// without a break is suspected much sooner.
	idlePatience = 1300 * time.Millisecond
	busyPatience = 40 * time.Millisecond
	busyReplies  = 20
	// If this many entries gather in a round trip to the relay, the next reply is not far behind.
	denseEntries = 3

	// A host stands by once nobody has waited for one of its entries for standbyAfter.
	standbyAfter = 100 * time.Millisecond

	// currentFor is how long after asking for the log's end a host counts as up to date.
	currentFor = 2500 * time.Millisecond
	// deafAfter is how long all relays may take over a position that is known to be saved.
	deafAfter = 150 * time.Millisecond
	// maxBacklog bounds the entries in memory. The rest wait at the relay.
	maxBacklog      = 50_000
	maxBacklogBytes = 64 << 20
	maxCreations    = 4096 // of at most 24 KB each
	maxUnsettled    = 1024
)

// A pace says how long a host that stands by rests between two requests for entries: for about as long as a batch takes to gather.
type pace struct {
	batch             int
	shortest, longest time.Duration
}

var (
	// Witnesses should be recent, and should not wait for a long batch to be run.
	witnessPace = pace{batch: 32, shortest: 5 * time.Millisecond, longest: 100 * time.Millisecond}
	// Longer rests would save more, but the entries must still be in the relay's memory.
	sparePace = pace{batch: 200, shortest: 40 * time.Millisecond, longest: 350 * time.Millisecond}
)

// next returns the rest that follows one in which so many entries have gathered.
func (p pace) next(rest time.Duration, got int) time.Duration {
	return min(max(rest*time.Duration(p.batch)/time.Duration(got), p.shortest), p.longest)
}

var started = time.Now()

// A follower is what an engine knows of the log's end.
type follower struct {
	current   atomic.Int64 // when the last request that reached the end was sent
	last      atomic.Uint64
	dense     atomic.Bool // entries come so fast that asking for the watermark would bring it no sooner
	deaf      atomic.Bool // no relay answers
	resting   atomic.Bool // it stands by, so entries may be waiting at the relay
	hurry     signal
	overtaken signal
	called    signal
	calledAt  atomic.Int64
	askedAt   atomic.Int64 // for a witness

	// The engine's lock guards these.
	wanted  entry.Position
	overdue bool // a timer will hurry to awaited
	awaited entry.Position
	placed  bool // the network's placement is right up to the watermark
}

// current reports whether the engine is near enough to the log's end to give witnesses.
func (e *engine) current() bool {
	at := e.follower.current.Load()
	return at != 0 && !e.follower.deaf.Load() && time.Since(started)-time.Duration(at) < currentFor
}

// followLog keeps one request for the group's next entries open at a relay.
func (e *engine) followLog() error {
	for streak, got, current, rest := 0, 0, false, time.Duration(0); ; {
		request, patience := e.followRequest(), idlePatience
		if streak >= busyReplies {
			patience = busyPatience
		}
		e.follower.dense.Store(streak >= busyReplies && got >= denseEntries)
		was := current
		if current = e.current(); current != was {
			e.readiness.changed.raise()
		}
		if !current {
			request.Need, patience = request.After, 4*busyPatience // answered at once
		}
		ctx, cancel := context.WithCancel(e.ctx)
		sent, done := time.Now(), make(chan func() (int, error), 1)
		peers.Go(ctx, e.env.Network.Relays(), protocol.Follow, request, patience, func(reply *protocol.FollowReply, err error) {
			done <- func() (int, error) { return e.receive(sent, reply, err) }
		})
		var err error
		select {
		case receive := <-done:
			got, err = receive()
		case <-e.follower.overtaken:
			got = 0
		case <-e.ctx.Done():
			err = e.ctx.Err()
		}
		cancel()
		if err != nil {
			return err
		}
		if streak++; got == 0 || time.Since(sent) > busyPatience/2 {
			streak = 0
		}
		resting := e.current() && e.standingBy() && entry.Position(e.follower.last.Load()) <= e.watermark()
		e.follower.resting.Store(resting)
		if resting && got > 0 {
			streak, rest = 0, e.pace().next(rest, got)
			select {
			case <-time.After(rest):
			case <-e.follower.called:
			}
		}
	}
}

// standingBy reports whether nobody is waiting for this host's entries. It then takes them in batches, with their
// settlements: the same work for a fraction of the messages and wake-ups, on warm caches.
//
// That is the usual state, even of the host that is asked first. Receipts come from finishers, and a witness may be a second old.
func (e *engine) standingBy() bool {
	return time.Since(started)-time.Duration(e.follower.calledAt.Load()) > standbyAfter
}

func (e *engine) pace() pace {
	if e.givesWitnesses() {
		return witnessPace
	}
	return sparePace
}

// givesWitnesses reports whether this host is asked first, or has lately been asked in place of that one.
func (e *engine) givesWitnesses() bool {
	return e.first() || time.Since(started)-time.Duration(e.follower.askedAt.Load()) < sparePace.longest
}

// first reports whether everyone in this host's zone asks it before the group's others.
func (e *engine) first() bool {
	hosts := e.env.Network.Hosts(e.env.Self.Group)
	return len(hosts) == 0 || hosts[0].Name == e.env.Self.Name
}

// called notes that somebody is waiting for one of this host's entries.
func (e *engine) called() {
	if now := int64(time.Since(started)); now-e.follower.calledAt.Swap(now) > int64(standbyAfter) {
		e.follower.called.raise()
	}
}

func (e *engine) watermark() entry.Position {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.graph.Watermark()
}

func (e *engine) followRequest() *protocol.FollowRequest {
	e.mu.Lock()
	for (e.graph.Backlog() > maxBacklog || e.graph.BacklogBytes() > maxBacklogBytes || e.graph.Creations() > maxCreations) && e.ctx.Err() == nil {
		e.mu.Unlock()
		time.Sleep(storeEvery / 4)
		e.mu.Lock()
	}
	request := &protocol.FollowRequest{
		Group: e.env.Self.Group, After: e.graph.Watermark(), Durable: e.store.Durable(),
		Placements: len(e.env.Network.Placement().Placements()), Unsettled: e.graph.Unsettled(maxUnsettled),
	}
	e.mu.Unlock()
	request.FromGenesis = request.Durable == 0
	request.Uncompared = e.uncompared(request.Unsettled)
	return request
}

// receive adds a reply's entries, and returns how many were new.
func (e *engine) receive(sent time.Time, reply *protocol.FollowReply, err error) (got int, _ error) {
	if err != nil {
		return 0, err
	}
	workers.Review()
	e.reach(e.store, reply.Reached)
	e.follower.deaf.Store(false)
	e.sealed.Store(uint64(reply.Sealed))
	if n := len(reply.Entries); n > 0 {
		e.env.FollowRules(reply.Entries[n-1].Rules)
	}
	e.env.Network.LearnPlacements(reply.Placements)
	slices.SortFunc(reply.Settled, func(a, b entry.Settlement) int { return cmp.Compare(a.Position, b.Position) })
	settled := reply.Settled
	settleUpTo := func(p entry.Position) {
		for ; len(settled) > 0 && settled[0].Position <= p; settled = settled[1:] {
			if e.graph.Settle(&settled[0]) {
				e.metrics.settled.Inc()
			}
		}
	}
	if len(reply.Known) > 0 && (e.givesWitnesses() || !e.standingBy()) {
		e.change(func() {
			for _, part := range reply.Known {
				e.graph.Learn(part)
			}
		})
	}
	// A few at a time, so that the first runs while the rest are decoded.
	for entries := range slices.Chunk(reply.Entries, 16) {
		var messages [16]*evm.Message
		for i, en := range entries {
			messages[i] = message(en)
		}
		e.expectSettlements(entries)
		e.change(func() {
			for i, en := range entries {
				t := e.graph.Hold(en, messages[i])
				settleUpTo(en.Position)
				if t != nil {
					got++
					e.watchers.Start(e.graph, t)
				}
			}
		})
	}
	e.mu.Lock()
	settleUpTo(entry.Forever)
	e.graph.Advance(reply.Watermark)
	e.follower.placed = e.follower.placed || reply.Last >= e.graph.Watermark()
	e.announce()
	if e.graph.Backlog() > 8*fewEntries {
		e.storeNow.raise()
	}
	e.unlockAndStart()
	e.unstored.raise()
	e.compareSettlements(reply.Settled, nil)
	e.metrics.watermark.Set(float64(reply.Watermark))
	e.follower.last.Store(uint64(reply.Last))
	if reply.Watermark >= reply.Last {
		e.follower.current.Store(int64(sent.Sub(started)))
	}
	return got, nil
}

// hurry has the watermark brought up to a saved position. A quiet group hears of the
// log's progress only when it asks: telling them all would cost a message to
// every host for every batch. The lock is held.
func (e *engine) hurry(p entry.Position) {
	if p > e.graph.Watermark() {
		e.follower.wanted = max(e.follower.wanted, p)
		e.follower.hurry.raise()
	}
}

// expect notes that one of the group's entries is on its way. If it is late, the
// relay is at fault, and hurrying finds another. The lock is held.
func (e *engine) expect(p entry.Position) {
	f := &e.follower
	if f.awaited = max(f.awaited, p); f.overdue {
		return
	}
	f.overdue = true
	time.AfterFunc(peers.Patience, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.hurry(p)
		if f.overdue = false; f.awaited > max(p, e.graph.Watermark()) {
			e.expect(f.awaited)
		}
	})
}

// fetchWatermarks serves hurry.
func (e *engine) fetchWatermarks() error {
	for {
		select {
		case <-e.follower.hurry:
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
		request := e.followRequest()
		e.mu.Lock()
		request.Need, e.follower.wanted = e.follower.wanted, 0
		e.mu.Unlock()
		if request.Need <= request.After || !e.current() {
			continue
		}
		ctx, cancel := context.WithTimeout(e.ctx, maxWait)
		sent := time.Now()
		deafness := time.AfterFunc(deafAfter, func() { e.turnDeaf(request.Need) })
		reply, err := peers.Ask(ctx, e.env.Network.Relays(), protocol.Follow, request, peers.Patience/2)
		deafness.Stop()
		cancel()
		got, err := e.receive(sent, reply, err)
		if rpc.CodeOf(err) == rpc.Pruned {
			return err
		}
		if got > 0 && time.Since(sent) > peers.Patience/2 {
			e.follower.overtaken.raise()
		}
	}
}

// turnDeaf sends away all who wait for entries that have not come, if p is one of
// those. A host that answers pings but can't hear the log must be suspected,
// or other groups would wait for it instead of recomputing.
func (e *engine) turnDeaf(p entry.Position) {
	e.mu.Lock()
	watermark := e.graph.Watermark()
	if watermark < p {
		e.follower.deaf.Store(true)
	}
	e.mu.Unlock()
	e.dismissWatchers(func(awaited entry.Position, _ time.Time) bool { return watermark < p && awaited > watermark })
}
