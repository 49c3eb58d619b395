package ethapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/filters"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// maxBlockChanges is more blocks than a filter's life has.
	maxBlockChanges = 1 << 12
	// A poll takes its lease only once its whole reply has room.
	envelopeBytes = 256
	hashBytes     = len(`"0x",`) + 2*common.HashLength
	// pollBytes bounds the Size of the events and hashes of all a request's polls, whose JSON is up to twice that. viem hangs up on a reply of over 10 MiB.
	// It would be offered the same events for ever or, behind a proxy that has taken them, miss them.
	pollBytes = 9 << 19
	// pollPatience is less than viem's time-out of 10 s. The events of a later reply might go to nobody.
	pollPatience = 9 * time.Second
	// maxIDBytes is longer than any ID that a gateway gives out.
	maxIDBytes = 66
)

// NewFilter installs a filter for the events that are saved from now on.
func (e eth) NewFilter(ctx context.Context, c criteria) (string, error) {
	head, err := e.chain.Head(ctx)
	if err == nil {
		err = e.resolveRange(ctx, head, &c)
	}
	if err != nil {
		return "", err
	}
	return e.install(ctx, c.query(), cursorAfter(head.Position))
}

func (e eth) NewBlockFilter(ctx context.Context) (string, error) {
	head, err := e.chain.Head(ctx)
	if err != nil {
		return "", err
	}
	return e.install(ctx, nil, head.LastSealed())
}

func (b *backend) install(ctx context.Context, logs *protocol.LogQuery, cursor uint64) (string, error) {
	f := &protocol.InstalledFilter{ID: jsonrpc.NewID(), Client: identity.Of(ctx), Logs: logs, Cursor: cursor}
	return f.ID, filterError(b.filters.Install(ctx, f))
}

func (e eth) UninstallFilter(ctx context.Context, id filterID) (bool, error) {
	err := e.filters.Remove(ctx, string(id))
	if errors.Is(err, filters.ErrNotFound) {
		return false, nil
	}
	return err == nil, filterError(err)
}

func (e eth) GetFilterLogs(ctx context.Context, id filterID) (events, error) {
	f, err := e.findFilter(ctx, string(id))
	if err != nil {
		return nil, filterError(err)
	}
	if f.Logs == nil {
		return nil, filters.ErrNotFound
	}
	return e.GetLogs(ctx, criteriaOf(f.Logs))
}

// GetFilterChanges gives logs or block hashes.
func (e eth) GetFilterChanges(ctx context.Context, id filterID) (any, error) {
	changes, err := e.poll(ctx, string(id))
	return changes, filterError(err)
}

func (b *backend) poll(ctx context.Context, id string) (any, error) {
	f, err := b.findFilter(ctx, id)
	if err != nil {
		return nil, err
	}
	head, err := b.chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	if f.Logs != nil {
		return b.nextEvents(ctx, f, head)
	}
	return b.nextBlocks(ctx, f, head)
}

// findFilter charges for the copies that the filter's keepers send. They may be a thousand times as large as the poll.
func (b *backend) findFilter(ctx context.Context, id string) (*protocol.InstalledFilter, error) {
	end, err := b.work.Begin(ctx, identity.Of(ctx), b.filters)
	if err != nil {
		return nil, err
	}
	f, err := b.filters.Find(ctx, id)
	cost := chain.RequestCost
	if err == nil && f.Logs != nil {
		cost = chain.FilterCost(&f.Logs.Filter)
	}
	end(filters.Copies * cost)
	return f, err
}

// nextBlocks moves a filter on once its reply has been written.
func (b *backend) nextBlocks(ctx context.Context, f *protocol.InstalledFilter, head chain.Head) ([]common.Hash, error) {
	wanted := min(max(head.Number(), f.Cursor)-f.Cursor, maxBlockChanges)
	if wanted > 0 {
		if wanted = fittingBlocks(ctx, wanted, b.pollRoom()); wanted == 0 {
			return nil, share.LimitError{}
		}
	}
	if err := share.Reserve(ctx, envelopeBytes+int(wanted)*hashBytes); err != nil {
		return nil, err
	}
	hashes := []common.Hash{}
	for uint64(len(hashes)) < wanted {
		more, err := b.chain.Hashes(ctx, head, f.Cursor+1+uint64(len(hashes)))
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, more...)
	}
	if wanted == 0 {
		return hashes, nil
	}
	lease, err := b.filters.Lease(ctx, f, f.Cursor+wanted)
	if lease == nil {
		return hashes[:0], err
	}
	jsonrpc.OnReply(ctx, lease)
	return hashes[lease.From-f.Cursor : wanted], nil
}

// The cursor of a filter for logs names an event, since a poll may end within a transaction. None has the gas for 2¹⁶.
func cursorAt(e *protocol.Event) uint64   { return uint64(e.Record.Position)<<16 | uint64(e.Index) }
func cursorAfter(p entry.Position) uint64 { return uint64(p+1)<<16 - 1 }

// wholeThrough returns the last position that has no event after a cursor.
func wholeThrough(cursor uint64) entry.Position { return entry.Position((cursor+1)>>16 - 1) }

// nextEvents moves a filter on once its reply has been written.
func (b *backend) nextEvents(ctx context.Context, f *protocol.InstalledFilter, head chain.Head) (events, error) {
	c := criteriaOf(f.Logs)
	room := b.pollRoom()
	found, through, err := b.eventsAfterCursor(ctx, f, &c, head.Position, room)
	if err == nil {
		err = share.Reserve(ctx, envelopeBytes)
	}
	if err == nil {
		err = ctx.Err() // nobody would get them
	}
	if err != nil {
		return nil, err
	}
	to := cursorAfter(through)
	found = slices.DeleteFunc(found, func(e protocol.Event) bool { return cursorAt(&e) <= f.Cursor || !c.covers(&e.Record) })
	if len(found) == 0 {
		if to > f.Cursor {
			b.filters.Pass(f.ID, to)
		}
		return found, nil
	}
	n, taken := fitting(ctx, found, room)
	switch {
	case n == 0:
		return nil, share.LimitError{}
	case n < len(found):
		found, to = found[:n], cursorAt(&found[n-1])
	}
	lease, err := b.filters.Lease(ctx, f, to)
	if err != nil {
		return nil, err
	}
	if lease != nil {
		if found = slices.DeleteFunc(found, func(e protocol.Event) bool { return cursorAt(&e) <= lease.From }); len(found) > 0 {
			lease.BeginAt(cursorAt(&found[0]))
			jsonrpc.OnReply(ctx, lease)
			return found, nil
		}
		lease.Settle(false)
	}
	// Other polls have given them. If more had no room, an empty reply would say that there are none.
	if to >= cursorAfter(head.Position) {
		return found[:0], nil
	}
	share.Paged(ctx).Add(-taken)
	f.Cursor = to
	return b.nextEvents(ctx, f, head)
}

// eventsAfterCursor lets no event before the filter's range use up the room. It passes those, and moves f's cursor.
// So if there are too many for one poll, that fails, and the next goes on from there.
func (b *backend) eventsAfterCursor(ctx context.Context, f *protocol.InstalledFilter, c *criteria, last entry.Position, room int) (events, entry.Position, error) {
	for {
		found, through, err := b.chain.EventsFrom(chain.ForFilter(ctx, f.ID), c.filter, wholeThrough(f.Cursor), uint32(uint16(f.Cursor+1)), last, room)
		early := 0
		for early < len(found) && c.from.compare(&found[early].Record) > 0 {
			early++
		}
		if err != nil || early == 0 || through >= last {
			return found, through, err
		}
		f.Cursor = cursorAfter(found[early-1].Record.Position)
		b.filters.Pass(f.ID, f.Cursor)
	}
}

// pollRoom bounds the Size of all that a request's polls give. Its JSON is up to twice that, and must fit in a reply with room to spare.
func (b *backend) pollRoom() int { return min(pollBytes, b.limits.ReplyBytes*3/8) }

// fittingBlocks returns how many hashes have room beside what the request's other polls give.
func fittingBlocks(ctx context.Context, wanted uint64, room int) uint64 {
	const size = (hashBytes + 1) / 2
	before := share.Paged(ctx).Add(int64(wanted)*int64(size)) - int64(wanted)*int64(size)
	return min(wanted, uint64(max(int64(room)-before, 0)/int64(size)))
}

// fitting returns how many events have room beside those of the request's other polls, and how much it has counted against that room.
// The request's first event always has.
func fitting(ctx context.Context, found events, room int) (n int, taken int64) {
	paged := share.Paged(ctx)
	for i := range found {
		size := int64(found[i].Log.Size())
		if taken += size; paged.Add(size) > max(int64(room), size) {
			return i, taken
		}
	}
	return len(found), taken
}

// filterError gives an error its code. viem takes the default code to mean that its filter is gone. It then
// installs a new one, and misses the events in between. So no failure that may pass has that code.
func filterError(err error) error {
	_, noRoomForReply := errors.AsType[share.LimitError](err)
	switch {
	case err == nil || errors.Is(err, filters.ErrNotFound):
		return err
	case noRoomForReply || errors.Is(err, filters.ErrNoRoom):
		return jsonrpc.Errorf(jsonrpc.LimitExceeded, "%v", err)
	}
	return jsonrpc.Errorf(jsonrpc.Internal, "%v", err)
}

// A filterID is cut short, since it is passed on to other gateways.
type filterID string

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *filterID) UnmarshalText(text []byte) error {
	*id = filterID(text[:min(len(text), maxIDBytes)])
	return nil
}

// query returns criteria in the form that gateways exchange. Their hashes must have been resolved.
func (c *criteria) query() *protocol.LogQuery {
	end := func(r blockRef) protocol.RangeEnd { return protocol.RangeEnd{Kind: uint8(r.kind), Value: r.value} }
	return &protocol.LogQuery{Filter: c.filter, From: end(c.from), To: end(c.to)}
}

func criteriaOf(q *protocol.LogQuery) criteria {
	ref := func(end protocol.RangeEnd) blockRef { return blockRef{kind: refKind(end.Kind), value: end.Value} }
	return criteria{filter: q.Filter, from: ref(q.From), to: ref(q.To)}
}
