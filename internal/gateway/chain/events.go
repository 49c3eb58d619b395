package chain

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// ErrTooMany means that a range has more matching events than one answer may hold.
// Ponder and Subsquid split their range when they see its first words.
var ErrTooMany = fmt.Errorf("query returned more than %d results or %d MiB", limits.Events, limits.EventBytes>>20)

// Events returns the matching events of the entries from first to last, in log order: Openings has the others. It asks
// only the groups that hosted the filter's addresses, or all if it names none.
//
// A group that a contract has left answers with no events, and not with an error. So last
// must be no later than a position that Head or Span has returned, as in EventsAfter.
func (c *Chain) Events(ctx context.Context, filter protocol.Filter, first, last entry.Position) ([]protocol.Event, error) {
	return c.gather(ctx, filter, first, &gathering{last: last, maxBytes: limits.EventBytes, whole: true})
}

// BlockEvents is Events for one block, which a client can't ask for in parts. So only the room for the context's reply bounds them.
func (c *Chain) BlockEvents(ctx context.Context, filter protocol.Filter, first, last entry.Position) ([]protocol.Event, error) {
	return c.gather(ctx, filter, first, &gathering{last: last, unbounded: true})
}

// EventsAfter returns all the matching events after a position, up to last or, if those
// are too many or more than maxBytes, to an earlier one. It says which. A reader that goes
// on from there misses none and sees none twice, whichever hosts answer.
func (c *Chain) EventsAfter(ctx context.Context, filter protocol.Filter, after, last entry.Position, maxBytes int) ([]protocol.Event, entry.Position, error) {
	return c.EventsFrom(ctx, filter, after, 0, last, maxBytes)
}

// EventsFrom is EventsAfter for a reader that has the next transaction's events below an index already. Those take no room.
func (c *Chain) EventsFrom(ctx context.Context, filter protocol.Filter, after entry.Position, index uint32, last entry.Position, maxBytes int) ([]protocol.Event, entry.Position, error) {
	g := &gathering{last: max(last, after), maxBytes: maxBytes, begun: after + 1, fromIndex: index}
	events, err := c.gather(ctx, filter, after+1, g)
	if err != nil {
		return nil, after, err
	}
	return events, g.last, nil
}

// gather takes the start of the range from history, for as long as the hosts have pruned it, and the rest from them.
func (c *Chain) gather(ctx context.Context, filter protocol.Filter, first entry.Position, g *gathering) ([]protocol.Event, error) {
	isGrouped := func(a common.Address) bool { return a != entry.Emitter }
	if len(filter.Addresses) > 0 && !slices.ContainsFunc(filter.Addresses, isGrouped) {
		return nil, nil
	}
	c.stretches.notePoll(ctx, first)
	g.searched = map[entry.Group]searched{}
	defer c.keepProgress(ctx, g, time.Now())
	next, err := c.resume(ctx, g, inHistory, first)
	if err != nil {
		return nil, err
	}
	for next != 0 && next <= g.last {
		if !c.network.Pruned(next) {
			if err := c.gatherRecent(ctx, filter, next, g); err == nil {
				break
			} else if rpc.CodeOf(err) != rpc.Pruned {
				return nil, err
			}
			c.network.NotePruned(next)
			g.forget(next)
		}
		request := &protocol.LogsRequest{First: next, Last: max(g.last, next), Filter: filter}
		page, err := c.searchHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		if err := g.addFrom(ctx, page.Events, inHistory, searched{first - 1, endOf(request, page)}); err != nil {
			return nil, err
		}
		next = page.Next
	}
	g.sort()
	return g.events, nil
}

func (c *Chain) gatherRecent(ctx context.Context, filter protocol.Filter, first entry.Position, g *gathering) error {
	groups := c.GroupsOf(filter, first, g.last)
	return each(ctx, len(groups), func(ctx context.Context, i int) error {
		next, err := c.resume(ctx, g, groups[i], first)
		if err != nil {
			return err
		}
		for next != 0 && next <= g.end() {
			request := &protocol.LogsRequest{First: next, Last: g.end(), Filter: filter}
			page, err := c.eventsOf(ctx, groups[i], request)
			if err != nil {
				return err
			}
			if err := g.addFrom(ctx, page.Events, groups[i], searched{first - 1, endOf(request, page)}); err != nil {
				return err
			}
			next = page.Next
		}
		return nil
	})
}

// A gathering merges the groups' pages. It keeps within its bounds by ending the range earlier.
type gathering struct {
	maxBytes  int
	whole     bool // fail instead
	unbounded bool
	// The events of the transaction at begun are left out below fromIndex.
	begun     entry.Position
	fromIndex uint32

	mu       sync.Mutex
	last     entry.Position
	events   []protocol.Event
	bytes    int
	reserved int
	searched map[entry.Group]searched // by source. events has all that each has there, up to last
}

func (g *gathering) end() entry.Position {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.last
}

func (g *gathering) add(ctx context.Context, page []protocol.Event) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := 0; i < len(page) && page[i].Record.Position <= g.last; i++ {
		if page[i].Record.Position != g.begun || page[i].Index >= g.fromIndex {
			g.events, g.bytes = append(g.events, page[i]), g.bytes+page[i].Log.Size()
		}
	}
	if g.full(len(g.events)) {
		if g.whole {
			return ErrTooMany
		}
		g.trim()
	}
	more := g.bytes - g.reserved
	if !g.unbounded { // the first transaction may have more, which no one reply gives
		more = min(g.bytes, g.maxBytes) - g.reserved
	}
	if more <= 0 {
		return nil
	}
	g.reserved += more
	return share.Reserve(ctx, 2*more)
}

// forget drops what the groups have given, which begins at a position.
func (g *gathering) forget(from entry.Position) {
	maps.DeleteFunc(g.searched, func(source entry.Group, _ searched) bool { return source != inHistory })
	g.events = slices.DeleteFunc(g.events, func(e protocol.Event) bool {
		if e.Record.Position >= from {
			g.bytes -= e.Log.Size()
		}
		return e.Record.Position >= from
	})
}

func (g *gathering) full(count int) bool {
	return !g.unbounded && (count > limits.Events || g.bytes > g.maxBytes)
}

// trim drops the latest transactions' events, but never those of the first.
func (g *gathering) trim() {
	g.sort()
	n, first := len(g.events), g.events[0].Record.Position
	for ; ; n-- {
		e := &g.events[n-1]
		if e.Record.Position == first || e.Record.Position <= g.last && !g.full(n) {
			break
		}
		g.last, g.bytes = e.Record.Position-1, g.bytes-e.Log.Size()
	}
	g.events = slices.Delete(g.events, n, len(g.events))
}

func (g *gathering) sort() {
	slices.SortFunc(g.events, protocol.CompareEvents)
}

// LastEntries returns the last entry of each group that has any after one saved position, up to another.
// If the relay no longer has them at hand, it returns every group, with last.
func (c *Chain) LastEntries(ctx context.Context, after, last entry.Position) ([]protocol.LastEntry, error) {
	reply, err := peers.Ask(ctx, c.network.Relays(), protocol.LastEntries, &protocol.LastEntriesRequest{After: after, Last: last}, peers.Patience)
	if err != nil {
		return nil, err
	}
	if reply.TooOld {
		for _, g := range c.GroupsOf(protocol.Filter{}, after+1, last) {
			reply.Entries = append(reply.Entries, protocol.LastEntry{Group: g, Position: last})
		}
	}
	return reply.Entries, nil
}

// GroupEvents returns a page of all the events of a group's contracts from first to last, also while the group is down.
func (c *Chain) GroupEvents(ctx context.Context, g entry.Group, first, last entry.Position) (*protocol.LogsReply, error) {
	return c.eventsOf(ctx, g, &protocol.LogsRequest{First: first, Last: last})
}

// GroupsOf returns the groups that hosted the filter's addresses from first to last, or all if it names none.
// It is right up to a position that Head or Span has returned.
func (c *Chain) GroupsOf(filter protocol.Filter, first, last entry.Position) []entry.Group {
	var groups []entry.Group
	if len(filter.Addresses) == 0 {
		placed := c.network.Placement() // which knows the groups that have been removed
		groups = slices.DeleteFunc(placed.Groups(), func(g entry.Group) bool { return placed.HostedUntil(g) <= first })
		groups = append(groups, c.network.Groups()...)
	}
	for _, address := range filter.Addresses {
		if address != entry.Emitter { // which is in no group
			groups = append(groups, c.network.Placement().Between(address, first, last)...)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
