package chain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// MaxEvents bounds one answer. It is more than one transaction has the gas to emit.
	MaxEvents = 50_000
	// Reads of more than fewEvents take turns, which bounds their memory. The others
	// do not, so that those that wait for a group hold up nobody else.
	fewEvents   = 1000
	largeAtOnce = 8
)

// ErrTooMany means that a range has more than MaxEvents that match.
var ErrTooMany = errors.New("too many events")

// Events returns the matching events from first to last, in log order. It asks
// only the groups that hosted the filter's addresses, or all if it names none.
func (c *Chain) Events(ctx context.Context, filter protocol.Filter, first, last entry.Position) ([]protocol.Event, error) {
	if first > last {
		return nil, nil
	}
	events, err := c.events(ctx, &protocol.LogsRequest{First: first, Last: last, Filter: filter, Limit: fewEvents})
	if !errors.Is(err, ErrTooMany) {
		return events, err
	}
	if err := c.large.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.large.Release(1)
	return c.events(ctx, &protocol.LogsRequest{First: first, Last: last, Filter: filter, Limit: MaxEvents})
}

func (c *Chain) events(ctx context.Context, request *protocol.LogsRequest) ([]protocol.Event, error) {
	var (
		groups = c.groupsOf(request.Filter, request.First, request.Last)
		mu     sync.Mutex
		events []protocol.Event
	)
	err := each(ctx, len(groups), func(ctx context.Context, i int) error {
		found, err := c.eventsOf(ctx, groups[i], request)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if len(events)+len(found) > request.Limit {
			return ErrTooMany
		}
		events = append(events, found...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(events, func(a, b protocol.Event) int {
		return cmp.Or(cmp.Compare(a.Record.Position, b.Record.Position), cmp.Compare(a.Index, b.Index))
	})
	return events, nil
}

// EventsAfter returns all the matching events after a position, up to last or, if
// those are too many, to an earlier one. It says which. A reader that goes on from
// there misses none and sees none twice, whichever hosts answer.
func (c *Chain) EventsAfter(ctx context.Context, filter protocol.Filter, after, last entry.Position) ([]protocol.Event, entry.Position, error) {
	for last = max(last, after); ; last = after + (last-after)/2 {
		events, err := c.Events(ctx, filter, after+1, last)
		if err == nil {
			return events, last, nil
		}
		if !errors.Is(err, ErrTooMany) || last == after+1 {
			return nil, after, err
		}
	}
}

func (c *Chain) groupsOf(filter protocol.Filter, first, last entry.Position) []entry.Group {
	var groups []entry.Group
	if len(filter.Addresses) == 0 {
		for g := range c.network.Groups() {
			groups = append(groups, entry.Group(g))
		}
	}
	for _, address := range filter.Addresses {
		groups = append(groups, c.network.Placement().Between(address, first, last)...)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
