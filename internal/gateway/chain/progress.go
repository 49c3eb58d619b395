package chain

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A client's searches share its turns page by page. If it has many filters that are behind, all their polls are late. So each goes on where the last one stopped.

const (
	// inHistory stands for history among the groups, as a source of events.
	inHistory = ^entry.Group(0)
	// A poll that has taken slowPoll may be too late for its client, even if it has found all.
	slowPoll = 2 * time.Second
)

// searched is a range of positions.
type searched struct{ after, through entry.Position }

// endOf returns the last position that a page covers.
func endOf(request *protocol.LogsRequest, page *protocol.LogsReply) entry.Position {
	if page.Next == 0 {
		return request.Last
	}
	return page.Next - 1
}

// addFrom adds a source's next page, with which that has been searched so far.
func (g *gathering) addFrom(ctx context.Context, page []protocol.Event, source entry.Group, soFar searched) error {
	for i := 0; source != inHistory && i < len(page); i++ {
		page[i].Log.Group = source // keepProgress goes by this
	}
	g.mu.Lock()
	g.searched[source] = soFar
	g.mu.Unlock()
	return g.add(ctx, page)
}

// resume gathers what earlier polls have found at a source from first on, and returns where the search goes on.
func (c *Chain) resume(ctx context.Context, g *gathering, source entry.Group, first entry.Position) (entry.Position, error) {
	id, _ := ctx.Value(filterKey{}).(string)
	s, isKept := c.stretches.get(stretchKey{id, source, first - 1, true})
	if !isKept {
		return first, nil
	}
	return s.through + 1, g.addFrom(ctx, slices.Clone(s.events[0]), source, searched{first - 1, s.through})
}

// keepProgress keeps what a poll has found, if it was slow or its client has left.
func (c *Chain) keepProgress(ctx context.Context, g *gathering, began time.Time) {
	id, _ := ctx.Value(filterKey{}).(string)
	if id == "" || ctx.Err() == nil && time.Since(began) < slowPoll {
		return
	}
	bySource := map[entry.Group][]protocol.Event{}
	for _, e := range g.events {
		source := e.Log.Group
		if e.Record.Position <= g.searched[inHistory].through {
			source = inHistory
		}
		bySource[source] = append(bySource[source], e)
	}
	for source, soFar := range g.searched {
		if through := min(soFar.through, g.last); through > soFar.after {
			c.stretches.keep(stretchKey{id, source, soFar.after, true}, stretch{[][]protocol.Event{bySource[source]}, through})
		}
	}
}
