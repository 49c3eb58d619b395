package chain

import (
	"context"
	"errors"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// suspectAfter is how often a read that waits for a group checks that the group is alive.
	suspectAfter = 25 * time.Millisecond
	// rebuiltAtOnce bounds the reads that take a suspected group's events from other groups.
	rebuiltAtOnce = 8
)

// eventsOf returns the matching events of a group's contracts. If the group is
// suspected to be down, they are rebuilt from the log, unless the group comes back first.
func (c *Chain) eventsOf(ctx context.Context, g entry.Group, request *protocol.LogsRequest) ([]protocol.Event, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		events []protocol.Event
		err    error
	}
	answers := make(chan answer, 2)
	rescue := time.AfterFunc(suspectAfter, func() {
		for ctx.Err() == nil && !c.network.GroupSuspected(g) {
			time.Sleep(suspectAfter)
		}
		// After any other failure, such as a log that has been pruned, only the group can answer.
		if events, err := c.rebuild(ctx, g, request); err == nil || errors.Is(err, ErrTooMany) {
			answers <- answer{events, err}
		}
	})
	defer rescue.Stop()
	peers.Go(ctx, c.network.Hosts(g), protocol.Logs, request, slowPatience, func(reply *protocol.LogsReply, err error) {
		switch {
		case rpc.CodeOf(err) == rpc.Invalid:
			answers <- answer{err: ErrTooMany}
		case err != nil:
			answers <- answer{err: err}
		default:
			answers <- answer{events: reply.Events}
		}
	})
	select {
	case a := <-answers:
		return a.events, a.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// rebuild takes a group's events from the outcomes of its entries. Another participant
// has each of those, or else some host recomputes it.
func (c *Chain) rebuild(ctx context.Context, g entry.Group, request *protocol.LogsRequest) (events []protocol.Event, _ error) {
	if err := c.rebuilding.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.rebuilding.Release(1)
	for after, bytes := request.First-1, 0; after < request.Last; {
		page, err := peers.Ask(ctx, c.network.Relays(), protocol.Share, &protocol.ShareRequest{Group: g, After: after, Last: request.Last}, slowPatience)
		if err != nil {
			return nil, err
		}
		outcomes, err := c.Outcomes(ctx, page.Entries)
		if err != nil {
			return nil, err
		}
		for i, outcome := range outcomes {
			s := &page.Entries[i]
			for n, log := range outcome.Logs {
				if log.Group == g && request.Filter.Matches(&log) {
					events = append(events, protocol.Event{Record: protocol.RecordOf(&s.Place, s.Hash), Index: uint32(n), Log: log})
					bytes += len(log.Data)
				}
			}
		}
		if len(events) > request.Limit || bytes > limits.ListBytes {
			return nil, ErrTooMany
		}
		after = page.Through
	}
	return events, nil
}
