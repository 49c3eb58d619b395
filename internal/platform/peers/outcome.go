package peers

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// OutcomeOverdue is how long a group may take over an outcome before the caller looks for it elsewhere too.
// Hosts whose disks hang still answer pings, and may even give witnesses, so nobody need suspect them. Not all of those can tell that they are stalled.
const OutcomeOverdue = time.Second

// Outcome returns the outcome of a saved entry, with its logs. It needs no particular group:
// if the lead is down or overdue the other participants are asked, and if they are, another host recomputes it.
func (n *Network) Outcome(ctx context.Context, place *entry.Place) (*entry.Outcome, error) {
	return rpc.Wait(ctx, func(done func(*entry.Outcome, error)) { n.GoOutcome(ctx, place, done) })
}

// GoOutcome is Outcome with a callback, which must not block.
func (n *Network) GoOutcome(ctx context.Context, place *entry.Place, done func(*entry.Outcome, error)) {
	if n.Pruned(place.Position) || n.WasRemovedSince(place.Groups[0], place.Position) {
		n.sealedOutcome(ctx, place.Position, done)
		return
	}
	s := &search{network: n, place: place, done: done, caller: ctx, began: time.Now()}
	s.served = s.began
	s.ctx = &flagged{Context: ctx, over: &s.over}
	s.request.Position = place.Position
	leadsStart := detector.Timeout / 2
	if n.IsDown(place.Groups[0]) { // or each link of a chain would wait for it again
		leadsStart = 0
	}
	widening := time.AfterFunc(leadsStart, s.widen)
	Go(s.ctx, n.Hosts(place.Groups[0]), protocol.Await, &s.request, Patience, func(outcome *entry.Outcome, err error) {
		if widening.Stop(); err == nil {
			n.backlogs.note(place.Groups[0], s.began, time.Now())
		}
		if err != nil && len(place.Groups) > 1 && !s.widened.Swap(true) {
			s.askOthers(true, nil)
			s.askHistoryIfPruned(err)
		} else {
			s.end(outcome, err)
		}
	})
}

// A search is one GoOutcome in progress.
type search struct {
	network       *Network
	caller, ctx   context.Context
	place         *entry.Place
	request       protocol.AwaitRequest
	done          func(*entry.Outcome, error)
	widened, over atomic.Bool
	asksHistory   atomic.Bool
	began         time.Time
	served        time.Time // when the lead last answered an earlier search, or else began; only widen uses it
}

// flagged is a context whose Err also reports a flag. That is all that Go looks at, and much cheaper than a cancellation.
type flagged struct {
	context.Context
	over *atomic.Bool
}

func (f *flagged) Err() error {
	if f.over.Load() {
		return context.Canceled
	}
	return f.Context.Err()
}

func (s *search) end(outcome *entry.Outcome, err error) {
	switch {
	case s.over.Swap(true):
	case rpc.CodeOf(err) == rpc.Pruned:
		s.network.NotePruned(s.place.Position)
		s.network.sealedOutcome(s.caller, s.place.Position, s.done)
	default:
		s.done(outcome, err)
	}
}

func (s *search) askOthers(final bool, suspected []entry.Group) {
	request := &protocol.AwaitRequest{Position: s.place.Position, Suspected: suspected}
	Go(s.ctx, s.network.Participants(s.place.Groups[1:]), protocol.Await, request, Patience, func(outcome *entry.Outcome, err error) {
		if err == nil || final {
			s.end(outcome, err)
		} else {
			s.askHistoryIfPruned(err)
		}
	})
}

// askHistoryIfPruned has history asked beside the lead, which may never answer, once another host has pruned the entry.
// The search goes on if history fails: a host that was rebuilt lately says so of entries that are not sealed yet.
func (s *search) askHistoryIfPruned(err error) {
	if rpc.CodeOf(err) != rpc.Pruned || len(s.network.History()) == 0 || s.asksHistory.Swap(true) {
		return
	}
	go func() {
		for ; s.ctx.Err() == nil; wait.For(s.caller, historyPatience) {
			if outcome, err := AskHistory(s.caller, s.network, protocol.Await, &protocol.AwaitRequest{Position: s.place.Position}); err == nil {
				s.end(outcome, nil)
			}
		}
	}()
}

// backlogs tells a group that is working through a backlog from one that is stuck. The first keeps
// answering earlier requests. If it counted as overdue, every other group would have to run its backlog too.
type backlogs struct {
	last sync.Map // by group, the latest slowAnswer
}

type slowAnswer struct{ asked, answered time.Time }

func (b *backlogs) note(g entry.Group, asked, answered time.Time) {
	if answered.Sub(asked) >= OutcomeOverdue/4 { // a quick one had nothing before it
		b.last.Store(g, slowAnswer{asked, answered})
	}
}

// served returns when a group last answered a request from before a time, if that is later than is known.
// There are only so many of those, so a request that the group is stuck on still becomes overdue.
func (b *backlogs) served(g entry.Group, before, known time.Time) time.Time {
	if last, ok := b.last.Load(g); ok {
		if a := last.(slowAnswer); a.asked.Before(before) && a.answered.After(known) {
			return a.answered
		}
	}
	return known
}

// widen asks more groups as others come to be down or overdue. To do so sooner would only spread a busy group's work.
func (s *search) widen() {
	n, groups := s.network, s.place.Groups
	s.served = n.backlogs.served(groups[0], s.began, s.served)
	again := detector.Timeout
	alive := func(g entry.Group) bool {
		overdue := OutcomeOverdue
		if g != groups[0] { // it was asked only after the lead
			overdue *= 2
		}
		if time.Since(s.served) >= overdue {
			return false
		}
		down, within := n.Watch(g)
		again = min(again, within)
		return !down
	}
	switch {
	case s.ctx.Err() != nil:
		return
	case alive(groups[0]):
	case len(groups) > 1 && !s.widened.Swap(true):
		s.askOthers(false, groups[:1])
	case !slices.ContainsFunc(groups[1:min(len(groups), 1+maxGroupsAsked)], alive):
		s.askBystanders(n.bystanders(s.place), maxGroupsAsked*OutcomeOverdue)
		return
	}
	time.AfterFunc(again, s.widen)
}

// askBystanders has the first few of some groups recompute the outcome, and turns to the next few if all those are down or overdue.
// A recomputation may rightly take long, so each few get twice the time of those before, and a heavy one spreads slowly.
func (s *search) askBystanders(bystanders []entry.Group, overdue time.Duration) {
	n, groups, asked := s.network, s.place.Groups, time.Now()
	request := &protocol.AwaitRequest{Position: s.place.Position, Recompute: true, Suspected: groups[:min(len(groups), 1+maxGroupsAsked)]}
	Go(s.ctx, n.Participants(bystanders), protocol.Await, request, 10*detector.Timeout, func(outcome *entry.Outcome, err error) {
		if err == nil {
			n.recomputations.note(bystanders[0], asked, time.Now())
			s.end(outcome, nil)
		}
		s.askHistoryIfPruned(err)
	})
	if len(bystanders) <= maxGroupsAsked {
		return
	}
	var check func()
	served := asked
	check = func() {
		if s.ctx.Err() != nil {
			return
		}
		if served = n.recomputations.served(bystanders[0], asked, served); time.Since(served) >= overdue {
			s.askBystanders(bystanders[maxGroupsAsked:], 2*overdue)
		} else if down, again := n.watchAll(bystanders[:maxGroupsAsked]); down {
			s.askBystanders(bystanders[maxGroupsAsked:], overdue)
		} else {
			time.AfterFunc(again, check)
		}
	}
	headStart := detector.Timeout
	if n.IsDown(bystanders[0]) { // or each entry of a search would wait for them again
		headStart = 0
	}
	time.AfterFunc(headStart, check)
}

// watchAll is Watch for several groups together. It reports whether all are down.
func (n *Network) watchAll(groups []entry.Group) (allDown bool, again time.Duration) {
	allDown, again = true, detector.Timeout
	for _, g := range groups {
		down, within := n.Watch(g)
		allDown, again = allDown && down, min(again, within)
	}
	return allDown, again
}

const maxGroupsAsked = 4

// Participants returns the hosts of the groups, each group's favourite first.
func (n *Network) Participants(groups []entry.Group) []*Member {
	if len(groups) == 1 {
		return n.Hosts(groups[0])
	}
	groups = groups[:min(len(groups), maxGroupsAsked)]
	members := make([]*Member, 0, 3*len(groups))
	for rank, more := 0, true; more; rank++ {
		more = false
		for _, g := range groups {
			if hosts := n.Hosts(g); rank < len(hosts) {
				members, more = append(members, hosts[rank]), true
			}
		}
	}
	return members
}

// bystanders returns the groups that widen has not asked. They begin after the entry's first, so
// that a suspected group's entries meet at one host and share their inputs.
func (n *Network) bystanders(place *entry.Place) (groups []entry.Group) {
	all := n.Groups()
	first, _ := slices.BinarySearch(all, place.Groups[0])
	for i := range all {
		if g := all[(first+i)%len(all)]; !place.Involves(g) {
			groups = append(groups, g)
		}
	}
	return append(groups, place.Groups[min(len(place.Groups), 1+maxGroupsAsked):]...)
}
