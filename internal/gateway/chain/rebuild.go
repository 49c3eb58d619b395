package chain

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// suspectAfter is how often a read that waits for a group checks that the group is alive.
	suspectAfter = 25 * time.Millisecond
	// A group that answers pings, but no search within stalledAfter, has stalled: it may be cut off from the log.
	stalledAfter = 750 * time.Millisecond
	// For stalledFor, reads then don't wait to find that out again, unless the group answers one.
	stalledFor = 5 * time.Second
	// rebuiltAtOnce bounds the reads that take a suspected group's events from other groups.
	rebuiltAtOnce = 8
)

// eventsOf returns a page of the matching events of a group's contracts. If the group is suspected
// to be down or has stalled, they are rebuilt from the log, unless the group answers first.
func (c *Chain) eventsOf(ctx context.Context, g entry.Group, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
	if c.network.IsRemoved(g) { // or else it is new
		if err := c.network.Cover(ctx, request.Last); err != nil {
			return nil, err
		}
	}
	if c.network.WasRemovedSince(g, request.First) {
		return nil, rpc.Errorf(rpc.Pruned, "position %d is pruned: group %d has been removed", request.First, g)
	} else if c.network.IsRemoved(g) {
		return new(protocol.LogsReply), nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		page *protocol.LogsReply
		err  error
	}
	answers := make(chan answer, 2)
	var sentAt atomic.Pointer[time.Time] // nil while the search waits for its client's turn
	rescue := time.AfterFunc(suspectAfter, func() {
		stalled := false
		for ; !stalled && ctx.Err() == nil; stalled = c.hasStalled(g, sentAt.Load()) {
			down, again := c.network.Watch(g)
			if down {
				break
			}
			time.Sleep(again)
		}
		if ctx.Err() != nil {
			return
		}
		// A client can slow a group down, so it pays for this way round.
		page, err := c.rebuild(ctx, g, request, stalled)
		if err == nil && stalled {
			c.stalledAt.Store(g, time.Now())
		}
		// History has what the log has pruned. After any other failure, only the group can answer.
		if err == nil || rpc.CodeOf(err) == rpc.Pruned && len(c.network.History()) > 0 {
			answers <- answer{page, err}
		}
	})
	defer rescue.Stop()
	go c.searchGroup(ctx, g, request, func() { sentAt.Store(new(time.Now())) }, func(page *protocol.LogsReply, err error) {
		if err == nil {
			c.stalledAt.Delete(g)
		}
		answers <- answer{page, err}
	})
	select {
	case a := <-answers:
		return a.page, a.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *Chain) hasStalled(g entry.Group, sentAt *time.Time) bool {
	if sentAt == nil {
		return false
	}
	at, known := c.stalledAt.Load(g)
	return time.Since(*sentAt) > stalledAfter || known && time.Since(at.(time.Time)) < stalledFor
}

// rebuild takes a group's events from the outcomes of its entries. Another participant
// has each of those, or else some host recomputes it.
func (c *Chain) rebuild(ctx context.Context, g entry.Group, request *protocol.LogsRequest, charged bool) (*protocol.LogsReply, error) {
	page := new(protocol.LogsReply)
	id, _ := ctx.Value(filterKey{}).(string)
	for after, bytes := request.First-1, 0; after < request.Last; {
		release, ok := share.HoldSpare(ctx, bytes) // while it waits for its next turn
		if !ok {
			page.Next = after + 1
			return page, nil
		}
		key := stretchKey{filter: id, group: g, after: after}
		s, isKept := c.stretches.get(key)
		var err error
		if !isKept || s.through > request.Last {
			if s, err = c.rebuildSome(ctx, &protocol.ShareRequest{Group: g, After: after, Last: request.Last}, &request.Filter, charged); err == nil {
				c.stretches.keep(key, s)
			}
		}
		if release(); err != nil {
			return nil, err
		}
		for _, events := range s.events {
			if bytes >= limits.PageBytes {
				page.Next = events[0].Record.Position
				return page, nil
			}
			for _, e := range events {
				page.Events, bytes = append(page.Events, e), bytes+e.Log.Size()
			}
		}
		after = s.through
	}
	return page, nil
}

// rebuildSome returns the events of one page of a group's entries. A turn lasts for no more than that, so that a poll does not wait for the whole of a long search.
func (c *Chain) rebuildSome(ctx context.Context, request *protocol.ShareRequest, filter *protocol.Filter, charged bool) (stretch, error) {
	ctx, endTurn := context.WithCancel(ctx)
	defer endTurn()
	if err := c.rebuilding.Take(ctx, identity.Of(ctx)); err != nil {
		return stretch{}, err
	}
	listed, err := peers.Ask(ctx, c.network.Relays(), protocol.Share, request, slowPatience)
	if err != nil {
		return stretch{}, err
	}
	if charged {
		c.work.Charge(identity.Of(ctx), time.Duration(1+len(listed.Entries))*RequestCost)
	}
	events := make([][]protocol.Event, len(listed.Entries))
	err = each(ctx, len(events), func(ctx context.Context, i int) (err error) {
		events[i], err = c.eventsIn(ctx, &listed.Entries[i], request.Group, filter)
		return err
	})
	if err != nil {
		return stretch{}, err
	}
	return stretch{slices.DeleteFunc(events, func(events []protocol.Event) bool { return len(events) == 0 }), listed.Through}, nil
}

// eventsIn returns an entry's matching events of a group's contracts.
func (c *Chain) eventsIn(ctx context.Context, s *protocol.Summary, g entry.Group, filter *protocol.Filter) (events []protocol.Event, _ error) {
	outcome, err := c.network.Outcome(ctx, &s.Place)
	if err != nil {
		return nil, err
	}
	if moved, ok := ctx.Value(progressKey{}).(func()); ok {
		moved()
	}
	for n, log := range outcome.Logs {
		if log.Group == g && filter.Matches(&log) {
			events = append(events, protocol.Event{Record: protocol.RecordOf(&s.Place, s.Hash), Index: uint32(n), Log: log})
		}
	}
	return events, nil
}

type progressKey struct{}

// WithProgress returns the context for a read of events that calls moved for each entry that it has rebuilt. A page can take long, and still get on.
func WithProgress(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, progressKey{}, moved)
}
