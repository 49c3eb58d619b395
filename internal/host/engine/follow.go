package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// A relay with nothing to say says so once a second. One that has been sending
	// without a break is suspected much sooner.
	idlePatience = 1300 * time.Millisecond
	BusyPatience = 40 * time.Millisecond
	busyReplies  = 20
	// If this many entries gather in a round trip to the relay, the next reply is not far behind.
	denseEntries = 3

	// A host stands by once nobody has waited for one of its entries for standbyAfter.
	standbyAfter = 100 * time.Millisecond

	// A host that would rest for longestRest rests until the process's next beat of quietCycle, at which it wakes anyway.
	// Longer cycles would save more, but witnesses would be too old.
	longestRest = 300 * time.Millisecond
	quietCycle  = forgetEvery

	// currentFor is how long after asking for the log's end a host counts as up to date.
	currentFor = 2500 * time.Millisecond
	// deafAfter is how long all relays may take over a position that is known to be saved.
	deafAfter = 150 * time.Millisecond
	// maxBacklog bounds the entries in memory. The rest wait at the relay.
	maxBacklog      = 50_000
	maxBacklogBytes = 64 << 20
	maxCreations    = 4096 // of at most 24 KB each
	maxUnsettled    = 1024
	// A reply's entries go to the graph in chunks, which double between these sizes. So the first runs
	// soon, and yet a large reply seldom waits for the lock, which takes as long as adding a hundred entries.
	firstChunk, largestChunk = 16, 256
)

// A pace says how long a host that stands by rests between two requests for entries: for about as long as a batch takes to gather.
type pace struct {
	batch    int
	shortest time.Duration
}

var (
	// Witnesses should be recent, and should not wait for a long batch to be run.
	witnessPace = pace{batch: 32, shortest: 25 * time.Millisecond}
	sparePace   = pace{batch: 200, shortest: 40 * time.Millisecond}
)

// next returns the rest that follows one in which so many entries have gathered.
func (p pace) next(rest time.Duration, got int) time.Duration {
	return min(max(rest*time.Duration(p.batch)/time.Duration(got), p.shortest), longestRest)
}

var started = time.Now()

// A follower is what an engine knows of the log's end.
type follower struct {
	current    atomic.Int64 // when the last request was sent whose end of the log has been reached
	last       atomic.Uint64
	dense      atomic.Bool // entries come so fast that asking for the watermark would bring it no sooner
	deaf       atomic.Bool // no relay answers
	resting    atomic.Bool // it stands by, so entries may be waiting at the relay
	restsUntil atomic.Int64
	hurry      chan struct{}
	overtaken  chan struct{}
	called     chan struct{}
	calledAt   atomic.Int64
	askedAt    atomic.Int64 // for a witness

	// receiving is held while a reply is added, so that no two replies mingle.
	receiving sync.Mutex
	ends      step.FIFO[logEnd] // those that the watermark has yet to reach

	// The engine's lock guards these.
	wanted  entry.Position
	overdue bool // a timer will hurry to awaited
	awaited entry.Position
	placed  bool // the network's placement is right up to the watermark
}

// A logEnd is where the log ended when a request was sent, or later.
type logEnd struct {
	position entry.Position
	sent     time.Duration
}

// noteEnd is called with receiving held.
func (f *follower) noteEnd(end logEnd, watermark entry.Position) {
	f.last.Store(uint64(end.position))
	f.ends.Push(end)
	for f.ends.Len() > 0 && (f.ends.Peek().position <= watermark || end.sent-f.ends.Peek().sent > currentFor) {
		if old := f.ends.Pop(); old.position <= watermark {
			f.current.Store(max(f.current.Load(), int64(old.sent)))
		}
	}
	if end.position <= watermark { // an earlier relay may have been further
		f.current.Store(max(f.current.Load(), int64(end.sent)))
	}
}

// IsCurrent reports whether the engine is near enough to the log's end to give witnesses.
func (e *Engine) IsCurrent() bool {
	at := e.follower.current.Load()
	return at != 0 && !e.follower.deaf.Load() && time.Since(started)-time.Duration(at) < currentFor
}

// Due returns how far the store should soon be, by what the engine has heard.
func (e *Engine) Due() entry.Position { return entry.Position(e.follower.last.Load()) }

// followLog keeps one request open at a relay, for the group's next entries.
func (e *Engine) followLog() error {
	for streak, got, current, rest := 0, 0, false, time.Duration(0); ; {
		e.follower.dense.Store(streak >= busyReplies && got >= denseEntries)
		was := current
		if current = e.IsCurrent(); current != was {
			wait.Signal(e.readiness.changed)
		}
		var err error
		e.awaitRoom()
		sent := time.Now()
		got, err = e.takeEntries(current, streak >= busyReplies)
		if err != nil {
			return err
		}
		if got > 0 && e.IsLate() {
			wait.Signal(e.late)
		}
		if streak++; got == 0 || time.Since(sent) > BusyPatience/2 {
			streak = 0
		}
		resting := e.IsCurrent() && e.standingBy() && e.Due() <= e.watermark()
		e.follower.resting.Store(resting)
		if resting && got > 0 {
			streak, rest = 0, e.pace().next(rest, got)
			e.rest(rest)
		}
	}
}

// rest ends early if somebody comes to wait for an entry.
func (e *Engine) rest(length time.Duration) {
	if length >= longestRest {
		length = wait.UntilBeat(quietCycle)
	}
	e.follower.restsUntil.Store(int64(time.Since(started) + length))
	defer e.follower.restsUntil.Store(0)
	select {
	case <-time.After(length):
	case <-e.follower.called:
	}
}

// standingBy reports whether nobody is waiting for this host's entries. It then takes them in batches, with their
// settlements: the same work for a fraction of the messages and wake-ups, on warm caches.
//
// That is the usual state, even of the host that is asked first. Receipts come from finishers, and a witness may be a second old.
func (e *Engine) standingBy() bool {
	return time.Since(started)-time.Duration(e.follower.calledAt.Load()) > standbyAfter
}

func (e *Engine) pace() pace {
	if e.givesWitnesses() {
		return witnessPace
	}
	return sparePace
}

// givesWitnesses reports whether witnesses come from this host, or from a replica that takes its outcomes.
func (e *Engine) givesWitnesses() bool {
	return e.isAskedForWitnesses() || time.Since(started)-time.Duration(e.shares.toldAt.Load()) < 2*quietCycle
}

// isAskedForWitnesses reports whether this host is asked first, or has lately been asked in place of that one.
func (e *Engine) isAskedForWitnesses() bool {
	return e.first() || time.Since(started)-time.Duration(e.follower.askedAt.Load()) < 2*quietCycle
}

// first reports whether everyone in this host's zone asks it before the group's others.
func (e *Engine) first() bool {
	hosts := e.env.Network.Hosts(e.env.Self.Group)
	return len(hosts) == 0 || hosts[0].Name == e.env.Self.Name
}

// called notes that somebody is waiting for one of this host's entries.
func (e *Engine) called() {
	if now := int64(time.Since(started)); now-e.follower.calledAt.Swap(now) > int64(standbyAfter) {
		wait.Signal(e.follower.called)
	}
}

func (e *Engine) watermark() entry.Position {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.graph.Watermark()
}

func isFull(g *schedule.Graph) bool {
	return g.Backlog() > maxBacklog || g.BacklogBytes() > maxBacklogBytes || g.Creations() > maxCreations
}

func (e *Engine) hasRoom() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return !isFull(e.graph)
}

// awaitRoom waits until the graph may take more entries.
func (e *Engine) awaitRoom() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for isFull(e.graph) && e.ctx.Err() == nil {
		e.takeOver()
		e.unlockAndStart()
		time.Sleep(StoreEvery / 4)
		e.mu.Lock()
	}
}

func (e *Engine) followRequest() *protocol.FollowRequest {
	e.mu.Lock()
	request := &protocol.FollowRequest{
		Group: e.env.Self.Group, After: e.graph.Watermark(), Durable: e.store.Durable(),
		Placements: len(e.env.Network.Placement().Placements()), Unsettled: e.graph.Unsettled(maxUnsettled),
	}
	e.mu.Unlock()
	request.FromGenesis, request.WantKnown = request.Durable == 0, e.givesWitnesses() || !e.standingBy()
	return request
}

// receive adds a page's entries, and returns how many were new.
func (e *Engine) receive(p *page) int {
	reply := p.reply
	e.follower.receiving.Lock()
	defer e.follower.receiving.Unlock()
	began := time.Now()
	defer func() { e.busy.receiving.Add(int64(time.Since(began))) }()
	workers.Review()
	e.store.Reach(e.env.Network.Reach(reply.Reached))
	e.follower.deaf.Store(false)
	e.sealed.Store(uint64(reply.Sealed))
	if n := len(reply.Entries); n > 0 {
		e.env.FollowRules(reply.Entries[n-1].Rules)
	}
	e.env.Network.LearnPlacements(reply.Placements)
	e.env.Network.NoteLeader(reply.Leader)
	settled := reply.Settled
	settleUpTo := func(p entry.Position) {
		for ; len(settled) > 0 && settled[0].Position <= p; settled = settled[1:] {
			if e.graph.Settle(&settled[0]) {
				e.metrics.settled.Inc()
			}
		}
	}
	fresh := p.tasks
	for watermark := e.watermark(); len(fresh) > 0 && fresh[0].Position <= watermark; {
		fresh = fresh[1:]
	}
	if len(reply.Known) > 0 && (e.givesWitnesses() || !e.standingBy()) {
		e.change(func() {
			for _, part := range reply.Known {
				e.graph.Learn(part)
			}
		})
	}
	for left, size := fresh, firstChunk; len(left) > 0; size = min(2*size, largestChunk) {
		tasks := left[:min(size, len(left))]
		left = left[len(tasks):]
		e.change(func() {
			e.listReplicas()
			for _, t := range tasks {
				e.graph.Defer(t, e.deal(t))
				settleUpTo(t.Position)
				e.watchers.Start(e.graph, t)
			}
		})
	}
	e.mu.Lock()
	settleUpTo(entry.Forever)
	e.graph.Advance(reply.Watermark)
	e.shares.rounds.Count(len(fresh))
	e.takeOver()
	e.follower.placed = e.follower.placed || reply.Last >= e.graph.Watermark()
	e.announce()
	if e.graph.Backlog() > 8*fewEntries {
		wait.Signal(e.storeNow)
	}
	e.unlockAndStart()
	watermark := e.watermark()
	e.metrics.watermark.Set(float64(watermark))
	e.follower.noteEnd(logEnd{reply.Last, p.sent.Sub(started)}, watermark)
	return len(fresh)
}

// hurry has the watermark brought up to a saved position. A quiet group hears of the
// log's progress only when it asks: telling them all would cost a message to
// every host for every batch. The lock is held.
func (e *Engine) hurry(p entry.Position) {
	if p > e.graph.Watermark() {
		e.follower.wanted = max(e.follower.wanted, p)
		wait.Signal(e.follower.hurry)
	}
}

// expect notes that one of the group's entries is on its way. If it is late, the
// relay is at fault, and hurrying finds another. The lock is held.
func (e *Engine) expect(p entry.Position) {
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
func (e *Engine) fetchWatermarks() error {
	for {
		select {
		case <-e.follower.hurry:
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
		e.awaitRoom()
		request := e.followRequest()
		e.mu.Lock()
		request.Need, e.follower.wanted = e.follower.wanted, 0
		e.mu.Unlock()
		if request.Need <= request.After || !e.IsCurrent() {
			continue
		}
		ctx, cancel := context.WithTimeout(e.ctx, maxWait)
		sent := time.Now()
		deafness := time.AfterFunc(deafAfter, func() { e.turnDeaf(request.Need) })
		reply, err := peers.Ask(ctx, e.relays(), protocol.Follow, request, peers.Patience/2)
		deafness.Stop()
		cancel()
		if rpc.CodeOf(err) == rpc.Pruned {
			return err
		}
		if err == nil && e.receive(e.newPage(sent, reply)) > 0 && time.Since(sent) > peers.Patience/2 {
			wait.Signal(e.follower.overtaken)
		}
	}
}

// turnDeaf sends away all who wait for entries that have not come, if p is one of
// those. A host that answers pings but can't hear the log must be suspected,
// or other groups would wait for it instead of recomputing.
func (e *Engine) turnDeaf(p entry.Position) {
	e.mu.Lock()
	watermark := e.graph.Watermark()
	if watermark < p {
		e.follower.deaf.Store(true)
	}
	e.mu.Unlock()
	e.dismissWatchers(func(awaited entry.Position, _ time.Time) bool { return watermark < p && awaited > watermark })
}
