package subscriptions

import (
	"cmp"
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// releaseInterval lets the answers of several groups reach a reader together.
	releaseInterval = 10 * time.Millisecond

	// keyBytes is about what a filter takes for each of its keys in the index, and for each of its values.
	keyBytes = 128
	// inexactBytes is charged for a subscription that the index can't match exactly. It takes no such memory,
	// but costs a few lookups for each event that it turns down, and this leaves all clients together only some dozens of them.
	inexactBytes = 4 << 20
	// pageMatches bounds what one page of a group's events may give to one client's subscriptions together. Everybody waits
	// while a page is matched, and memory alone would allow some seconds of that.
	pageMatches = 1 << 20
)

// A logFollower fetches the events of the watched groups, and hands them to subscriptions.
//
// It works in rounds. Each asks the leader for the end of the log, and a relay for the groups that have had
// entries since the last round. Every such group that somebody watches is then asked for all its new events.
// A round does not wait for those answers: each group is fetched at its own pace, and a match is held until
// all the groups that its subscription watches have been fetched that far. So each subscription is
// in the order of the log, and a slow group delays only the subscriptions that watch it.
//
// The hub's lock guards all its fields.
type logFollower struct {
	hub  *Hub
	stop context.CancelFunc

	subscribers map[*logSubscription]struct{}
	index       index
	watchers    map[entry.Group]int // how many subscriptions name a contract in each group
	watchingAll int                 // how many name no contract
	placements  int                 // how many of the log's the watchers are known to reflect
	// wantingOpenings counts the subscriptions whose filters select the logs of opening transactions.
	wantingOpenings int

	// planned is where the last round ended. A watched group that is not in
	// fetches has no event up to there that has not been matched.
	planned entry.Position
	// plannedBlock is the latest block of that round. The opening logs up to there have been matched.
	plannedBlock uint64
	fetches      map[entry.Group]*fetch

	holding    map[*logSubscription]struct{} // those with held matches
	progressed chan struct{}                 // asks for a release
	fetchedAll chan struct{}                 // no other answer is to be waited for
	matches    []*logSubscription            // reused for each event
}

// A fetch is the work on a group that is behind.
type fetch struct {
	through entry.Position // its events up to here have been matched
	target  entry.Position // its last entry that a round has heard of
}

// A logSubscription is a follower's view of a subscription. The hub's lock guards its fields.
type logSubscription struct {
	*Subscription
	query      Query
	listing    listing
	matcher    matcher
	after      entry.Position // it gets only later events
	afterBlock uint64         // and only the opening logs of later blocks
	groups     []entry.Group  // those that it watches, unless it watchesAll
	held       []heldEvent
}

type heldEvent struct {
	position entry.Position
	block    uint64 // an opening log has the position before its block, so it follows that entry's logs by this
	index    uint32
	message  message
}

// A Query selects events.
type Query struct {
	Filter protocol.Filter
	// Covers, if it is set, must accept an event's transaction too.
	Covers func(*protocol.Record) bool
}

// Logs subscribes to the events that the query selects. None is from the head's position or before.
func (h *Hub) Logs(client string, head chain.Head, query Query) (*Subscription, error) {
	s := &logSubscription{query: query, listing: listingOf(&query.Filter), matcher: matcherOf(&query.Filter)}
	var err error
	if s.Subscription, err = h.newSubscription(client, s.filterBytes()); err != nil {
		return nil, err
	}
	h = s.hub
	h.changing.Lock()
	defer h.changing.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.logs == nil {
		h.logs = h.startLogFollower(head)
	}
	h.logs.add(s, head)
	return s.Subscription, nil
}

func (s *logSubscription) filterBytes() int {
	bytes := (len(s.listing.keys) + s.query.Filter.Values()) * keyBytes
	if !s.listing.exact || s.query.Covers != nil {
		bytes += inexactBytes
	}
	return bytes
}

func (s *logSubscription) wants(e *protocol.Event) bool {
	isNew := e.Record.Position > s.after
	if e.IsOpening() {
		isNew = e.Record.Block > s.afterBlock
	}
	return isNew && s.matcher.matches(&e.Log) && (s.query.Covers == nil || s.query.Covers(&e.Record))
}

func (s *logSubscription) watchesAll() bool { return len(s.query.Filter.Addresses) == 0 }

func (h *Hub) startLogFollower(head chain.Head) *logFollower {
	ctx, stop := context.WithCancel(context.Background())
	f := &logFollower{
		hub: h, stop: stop, index: newIndex(), planned: head.Position, plannedBlock: head.Number(), placements: head.Placements,
		subscribers: map[*logSubscription]struct{}{}, holding: map[*logSubscription]struct{}{},
		watchers: map[entry.Group]int{}, fetches: map[entry.Group]*fetch{}, progressed: make(chan struct{}, 1), fetchedAll: make(chan struct{}, 1),
	}
	go f.runRounds(ctx, head)
	go f.runReleases(ctx)
	return f
}

func (f *logFollower) endAll(why error) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	for s := range f.subscribers {
		s.end(why)
	}
}

func (f *logFollower) add(s *logSubscription, head chain.Head) {
	// Rounds that have been planned may have passed over its groups.
	s.after, s.afterBlock = max(head.Position, f.planned), max(head.Number(), f.plannedBlock)
	f.subscribers[s] = struct{}{}
	f.index.add(s)
	f.watch(s)
	active := f.hub.active.WithLabelValues("logs")
	active.Inc()
	s.leave = func() {
		active.Dec()
		f.remove(s)
	}
}

func (f *logFollower) remove(s *logSubscription) {
	delete(f.subscribers, s)
	delete(f.holding, s)
	s.held = nil
	f.index.remove(s)
	f.unwatch(s)
	if len(f.subscribers) == 0 {
		f.stop()
		f.hub.logs = nil
	}
}

// watch counts a subscription among the watchers of every group that has hosted one of its contracts since it began.
func (f *logFollower) watch(s *logSubscription) {
	if chain.WantsOpenings(&s.query.Filter) {
		f.wantingOpenings++
	}
	if s.watchesAll() {
		f.watchingAll++
		return
	}
	s.groups = f.hub.config.Source.GroupsOf(s.query.Filter, s.after+1, entry.Forever)
	for _, g := range s.groups {
		f.watchers[g]++
	}
}

func (f *logFollower) unwatch(s *logSubscription) {
	if chain.WantsOpenings(&s.query.Filter) {
		f.wantingOpenings--
	}
	if s.watchesAll() {
		f.watchingAll--
	}
	for _, g := range s.groups {
		f.watchers[g]--
	}
}

func (f *logFollower) watched(g entry.Group) bool { return f.watchingAll > 0 || f.watchers[g] > 0 }

func (f *logFollower) runRounds(ctx context.Context, last chain.Head) {
	source := f.hub.config.Source
	moved := f.hub.watchdog(ctx, func() { f.endAll(ErrNoLog) })
	for pace := newPace(f.hub.config.Grown); pace.awaitRound(ctx); {
		// After a failure, the next round covers this one's positions too.
		head, err := source.Head(ctx)
		if err != nil {
			continue
		}
		if head.Position <= last.Position && head.Number() <= last.Number() {
			moved()
			continue
		}
		opened, err := f.fetchOpenings(ctx, head)
		if err != nil {
			continue
		}
		var lastEntries []protocol.LastEntry
		if head.Position > last.Position {
			if lastEntries, err = source.LastEntries(ctx, last.Position, head.Position); err != nil || !pace.awaitRuns(ctx, int(head.Position-last.Position)) {
				continue
			}
		}
		moved()
		asked, ok := f.plan(ctx, head, lastEntries, opened)
		if !ok {
			continue
		}
		last, pace.asked = head, asked
	}
}

// plan has the watched groups fetched up to their last entries, and returns how many those are.
// It does nothing if a subscription that wants the opening logs has come since the round passed over them.
func (f *logFollower) plan(ctx context.Context, head chain.Head, lastEntries []protocol.LastEntry, opened openings) (asked int, ok bool) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	if f.wantingOpenings > 0 && !opened.fetched {
		return 0, false
	}
	f.holdOpenings(opened.events)
	if head.Placements != f.placements { // a contract has moved
		f.placements = head.Placements
		for s := range f.subscribers {
			f.unwatch(s)
			f.watch(s)
		}
	}
	for _, last := range lastEntries {
		if !f.watched(last.Group) {
			continue
		}
		asked++
		if running := f.fetches[last.Group]; running != nil {
			running.target = last.Position
			continue
		}
		f.fetches[last.Group] = &fetch{through: f.planned, target: last.Position}
		go f.runFetch(ctx, last.Group)
	}
	f.planned, f.plannedBlock = head.Position, head.Number()
	return asked, true
}

func (f *logFollower) askForRelease() { wait.Signal(f.progressed) }

// runFetch fetches a group's events until it has caught up.
func (f *logFollower) runFetch(ctx context.Context, g entry.Group) {
	for ctx.Err() == nil && !f.fetchUnlessStuck(ctx, g) {
	}
}

// fetchUnlessStuck reports whether it has caught up. If it gets nowhere for too long, it ends the subscriptions that wait.
// A group that is down does not cause that, since any other can recompute its entries, and each of those counts as progress.
func (f *logFollower) fetchUnlessStuck(ctx context.Context, g entry.Group) (caughtUp bool) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	moved := f.hub.watchdog(ctx, giveUp)
	ctx = chain.WithProgress(ctx, moved)
	for {
		first, last, behind := f.nextRange(g)
		if !behind {
			return true
		}
		page, err := f.hub.config.Source.GroupEvents(ctx, g, first, last)
		switch {
		case err == nil && page.Next != 0:
			f.match(g, page.Events, page.Next-1)
		case err == nil:
			f.match(g, page.Events, last)
		case rpc.CodeOf(err) == rpc.Pruned:
			f.endWatchers(g, first, err)
		case wait.For(ctx, roundInterval):
			continue
		default:
			f.endWatchers(g, last, ErrNoHost)
			return false
		}
		if moved(); ctx.Err() != nil {
			return false
		}
	}
}

// nextRange returns what is left to fetch of a group. If that is nothing, it ends the fetch.
func (f *logFollower) nextRange(g entry.Group) (first, last entry.Position, behind bool) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	f.askForRelease()
	running := f.fetches[g]
	if running.through >= running.target || !f.watched(g) {
		if delete(f.fetches, g); len(f.fetches) == 0 {
			wait.Signal(f.fetchedAll)
		}
		return 0, 0, false
	}
	return running.through + 1, running.target, true
}

// match takes all of a group's next events, up to a position.
func (f *logFollower) match(g entry.Group, events []protocol.Event, through entry.Position) {
	f.hub.followed.Add(float64(len(events)))
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	given := map[string]int{}
	for i := range events {
		f.hold(&events[i], given)
	}
	f.fetches[g].through = through
}

// hold gives an event to the subscriptions that want it, but not yet to their readers. given counts the page's matches by client.
func (f *logFollower) hold(e *protocol.Event, given map[string]int) {
	f.matches = f.index.appendCandidates(f.matches[:0], &e.Log)
	f.matches = slices.DeleteFunc(f.matches, func(s *logSubscription) bool { return !s.wants(e) })
	if len(f.matches) == 0 {
		return
	}
	held := heldEvent{e.Record.Position, e.Record.Block, e.Index, newMessage(f.hub.config.EncodeEvent(e), len(f.matches))}
	for _, s := range f.matches {
		if given[s.client]++; given[s.client] > pageMatches || !s.reserve(held.message) {
			s.end(ErrBehind)
			continue
		}
		s.held = append(s.held, held)
		f.holding[s] = struct{}{}
	}
}

// endWatchers ends the subscriptions that need a group's events up to a position, which can't be had. It skips
// what no other subscription needs.
func (f *logFollower) endWatchers(g entry.Group, lost entry.Position, why error) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	running := f.fetches[g]
	running.through = running.target
	for s := range f.subscribers {
		switch {
		case !s.watchesAll() && !slices.Contains(s.groups, g):
		case s.after < lost:
			s.end(why)
		default:
			running.through = min(running.through, s.after)
		}
	}
}

func (f *logFollower) runReleases(ctx context.Context) {
	for {
		select {
		case <-f.progressed:
		case <-ctx.Done():
			return
		}
		select {
		case <-f.fetchedAll:
		case <-time.After(releaseInterval):
		}
		f.release()
	}
}

// release publishes the held events before which no other can turn up.
func (f *logFollower) release() {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	allThrough := f.planned
	for _, running := range f.fetches {
		allThrough = min(allThrough, running.through)
	}
	for s := range f.holding {
		if s.watchesAll() {
			s.releaseThrough(allThrough)
		} else {
			s.releaseThrough(f.matchedThrough(s.groups))
		}
		if len(s.held) == 0 {
			delete(f.holding, s)
		}
	}
}

// matchedThrough returns the position up to which all the events of some watched groups have been matched.
func (f *logFollower) matchedThrough(groups []entry.Group) entry.Position {
	through := f.planned
	for _, g := range groups {
		if running := f.fetches[g]; running != nil {
			through = min(through, running.through)
		}
	}
	return through
}

func (s *logSubscription) releaseThrough(p entry.Position) {
	if p < s.after {
		return
	}
	s.after = p
	slices.SortFunc(s.held, func(a, b heldEvent) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.block, b.block), cmp.Compare(a.index, b.index))
	})
	var messages []message
	for len(messages) < len(s.held) && s.held[len(messages)].position <= p {
		messages = append(messages, s.held[len(messages)].message)
	}
	if len(messages) > 0 {
		s.held = slices.Clone(s.held[len(messages):])
		s.publish(messages...)
	}
}
