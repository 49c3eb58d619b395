package chain

import (
	"context"
	"sort"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// openingCost is about what it takes a relay to find where one block begins.
const openingCost = 2 * time.Microsecond

// WantsOpenings reports whether a filter selects the logs of opening transactions. It selects all of them or none.
func WantsOpenings(filter *protocol.Filter) bool { return filter.Matches(new(entry.OpeningLog(0))) }

// Openings returns the logs of the opening transactions of the blocks from first to last, if the filter selects them.
// It leaves out blocks beyond the head's open block, and asks no host.
func (c *Chain) Openings(ctx context.Context, head Head, filter protocol.Filter, first, last uint64) ([]protocol.Event, error) {
	if !WantsOpenings(&filter) {
		return nil, nil
	}
	var events []protocol.Event
	for first, last = max(first, c.GenesisBlock+1), min(last, head.Block); first <= last; {
		page, err := c.blockStarts(ctx, head, first, min(last, first+entry.AncestryDepth-1))
		if err != nil {
			return nil, err
		}
		if !page.Ancestry.HasEmitter() {
			if first, err = c.firstWithEmitter(ctx, head, page.Number+1, last); err != nil {
				return nil, err
			}
			continue
		}
		blocks := page.Ancestry.Blocks()
		for i, b := range blocks[len(blocks)-len(page.Firsts):] {
			if b.HasEmitter {
				events = append(events, openingEvent(&b, page.Firsts[i]))
			}
		}
		if first = page.Number + 1; uint64(len(events))+last+1-first > limits.Events {
			return nil, ErrTooMany
		}
	}
	return events, nil
}

func openingEvent(b *entry.Ancestor, first entry.Position) protocol.Event {
	record := protocol.Record{Position: first - 1, Block: b.Number, BlockHash: b.Hash, Time: b.Time, Hash: entry.OpeningWithLog(b.Number).Hash}
	return protocol.Event{Record: record, Log: entry.OpeningLog(b.Number)}
}

// blockStarts asks where the blocks from first on begin, at the client's turn. The reply may end before last.
func (c *Chain) blockStarts(ctx context.Context, head Head, first, last uint64) (*protocol.BlockReply, error) {
	request := &protocol.BlockRequest{Seq: head.Seq, Number: first, Through: last, Open: true}
	reply, _, err := askLogInTurn(ctx, c, c.lookups, protocol.Block, protocol.Block, request, slowPatience, func(reply *protocol.BlockReply) time.Duration {
		return RequestCost + time.Duration(len(reply.Firsts))*openingCost
	})
	return reply, err
}

// firstWithEmitter returns the first block from first to last that has the emitter, or last+1. Rules never go back, so it bisects.
func (c *Chain) firstWithEmitter(ctx context.Context, head Head, first, last uint64) (_ uint64, err error) {
	without := sort.Search(int(last+1-first), func(i int) bool {
		var block *protocol.BlockReply
		if err == nil {
			block, err = c.blockStarts(ctx, head, first+uint64(i), first+uint64(i))
		}
		return err != nil || block.Ancestry.HasEmitter()
	})
	return first + uint64(without), err
}
