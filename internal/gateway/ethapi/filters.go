package ethapi

import (
	"cmp"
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
	// A poll reads opening logs for one part in openingsShare of its room, which still fits in a reply beside the entries' events.
	openingsShare = 4
	// pollPatience is less than viem's time-out of 10 s. The events of a later reply might go to nobody.
	pollPatience = 9 * time.Second
	// maxIDBytes is longer than any ID that a gateway gives out.
	maxIDBytes = 66
	// A query's bytes are charged far above the time that they take, since they load the log's leader, which everybody needs.
	// So a client can have 1 MB a second saved, or 10 MB read.
	savedByteCost = time.Microsecond
	readByteCost  = 100 * time.Nanosecond
)

// NewFilter installs a filter for the events that are saved from now on.
func (e Eth) NewFilter(ctx context.Context, c criteria) (string, error) {
	head, err := e.Chain.Head(ctx)
	if err == nil {
		err = e.resolveFeed(ctx, head, &c)
	}
	if err != nil {
		return "", err
	}
	return e.install(ctx, c.query(), endOf(head))
}

func (e Eth) NewBlockFilter(ctx context.Context) (string, error) {
	head, err := e.Chain.Head(ctx)
	if err != nil {
		return "", err
	}
	return e.install(ctx, nil, protocol.Watermark{Block: head.LastSealed()})
}

func (b *Backend) install(ctx context.Context, logs *protocol.LogQuery, cursor protocol.Watermark) (string, error) {
	f := &filters.Filter{ID: jsonrpc.NewID(), Query: &protocol.FilterQuery{Client: identity.Of(ctx), Logs: logs}, Cursor: cursor}
	if err := b.Work.Pay(ctx, f.Query.Client, chain.RequestCost+time.Duration(f.Query.Bytes())*savedByteCost); err != nil {
		return "", filterError(err)
	}
	return f.ID, filterError(b.filters.Install(ctx, f))
}

func (e Eth) UninstallFilter(ctx context.Context, id filterID) (bool, error) {
	err := e.filters.Remove(ctx, string(id))
	if errors.Is(err, filters.ErrNotFound) {
		return false, nil
	}
	return err == nil, filterError(err)
}

func (e Eth) GetFilterLogs(ctx context.Context, id filterID) (Events, error) {
	f, err := e.findFilter(ctx, string(id))
	if err != nil {
		return nil, filterError(err)
	}
	if f.Query.Logs == nil {
		return nil, filters.ErrNotFound
	}
	return e.GetLogs(ctx, criteriaOf(f.Query.Logs))
}

// GetFilterChanges gives logs or block hashes.
func (e Eth) GetFilterChanges(ctx context.Context, id filterID) (any, error) {
	changes, err := e.poll(ctx, string(id))
	if protocol.IsGoneForGood(err) { // no later poll could succeed, so its client must begin anew
		err = cmp.Or(e.filters.Remove(ctx, string(id)), filters.ErrNotFound)
	}
	return changes, filterError(err)
}

func (b *Backend) poll(ctx context.Context, id string) (any, error) {
	f, err := b.findFilter(ctx, id)
	if err != nil {
		return nil, err
	}
	head, err := b.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	if f.Query.Logs != nil {
		return b.nextEvents(ctx, f, head)
	}
	return b.nextBlocks(ctx, f, head)
}

// findFilter charges for the query that the leader sends, which may be a thousand times as large as the poll.
func (b *Backend) findFilter(ctx context.Context, id string) (*filters.Filter, error) {
	end, err := b.Work.Begin(ctx, identity.Of(ctx), b.filters)
	if err != nil {
		return nil, err
	}
	f, err := b.filters.Find(ctx, id)
	cost := chain.RequestCost
	if err == nil {
		cost += time.Duration(f.Query.Bytes()) * readByteCost
	}
	end(cost)
	return f, err
}

// nextBlocks moves a filter on once its reply has been written.
func (b *Backend) nextBlocks(ctx context.Context, f *filters.Filter, head chain.Head) ([]common.Hash, error) {
	after := f.Cursor.Block
	wanted := min(max(head.Number(), after)-after, maxBlockChanges)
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
		more, err := b.Chain.Hashes(ctx, head, after+1+uint64(len(hashes)))
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, more...)
	}
	if wanted == 0 {
		return hashes, nil
	}
	if err := b.Chain.AwaitEnd(ctx, head, after+wanted); err != nil { // a block has its hash from its beginning
		return nil, err
	}
	lease, err := b.filters.Lease(ctx, f, protocol.Watermark{Block: after + wanted})
	if lease == nil {
		return hashes[:0], err
	}
	lease.BeginAt(protocol.Watermark{Block: lease.From.Block + 1})
	jsonrpc.OnReply(ctx, lease)
	return hashes[lease.From.Block-after : wanted], nil
}

// A watermark's Event names an event, since a poll may end within a transaction. None has the gas for 2¹⁶.
func cursorAt(e *protocol.Event) uint64   { return uint64(e.Record.Position)<<16 | uint64(e.Index) }
func cursorAfter(p entry.Position) uint64 { return uint64(p+1)<<16 - 1 }

// wholeThrough returns the last position that has no event after a cursor.
func wholeThrough(cursor uint64) entry.Position { return entry.Position((cursor+1)>>16 - 1) }

// markOf returns the least watermark that covers an event.
func markOf(e *protocol.Event) protocol.Watermark {
	if e.IsOpening() {
		return protocol.Watermark{Block: e.Record.Block}
	}
	return protocol.Watermark{Event: cursorAt(e)}
}

// endOf returns the watermark that covers all the logs up to a head.
func endOf(head chain.Head) protocol.Watermark {
	return protocol.Watermark{Block: head.Number(), Event: cursorAfter(head.Position)}
}

func withoutCovered(found Events, given protocol.Watermark) Events {
	return slices.DeleteFunc(found, func(e protocol.Event) bool { return given.Covers(markOf(&e)) })
}

// nextEvents moves a filter on once its reply has been written.
func (b *Backend) nextEvents(ctx context.Context, f *filters.Filter, head chain.Head) (Events, error) {
	room := b.pollRoom()
	found, to, err := b.nextPage(ctx, f, head, room)
	if err == nil {
		err = share.Reserve(ctx, envelopeBytes)
	}
	if err == nil {
		err = ctx.Err() // nobody would get them
	}
	if err != nil {
		return nil, err
	}
	if len(found) == 0 {
		b.filters.Pass(ctx, f, to)
		return found, nil
	}
	n, taken := fitting(ctx, found, room)
	switch {
	case n == 0:
		return nil, share.LimitError{}
	case n < len(found):
		found, to = slices.Clone(found[:n]), f.Cursor // the rest has no room
		for i := range found {
			to = to.Join(markOf(&found[i]))
		}
	}
	lease, err := b.filters.Lease(ctx, f, to)
	if err != nil {
		return nil, err
	}
	if lease != nil {
		if found = withoutCovered(found, lease.From); len(found) > 0 {
			lease.BeginAt(markOf(&found[0]))
			jsonrpc.OnReply(ctx, lease)
			return found, nil
		}
		lease.Settle(false)
	}
	// Other polls have given them. If more had no room, an empty reply would say that there are none.
	if to.Covers(endOf(head)) {
		return found[:0], nil
	}
	share.Paged(ctx).Add(-taken)
	share.Unreserve(ctx)
	f.Cursor = f.Cursor.Join(to)
	return b.nextEvents(ctx, f, head)
}

// nextPage returns all of a filter's logs after its cursor and up to a watermark, in the chain's order. The page ends before the head if room is short.
func (b *Backend) nextPage(ctx context.Context, f *filters.Filter, head chain.Head, room int) (found Events, to protocol.Watermark, err error) {
	c := criteriaOf(f.Query.Logs)
	found, through, err := b.eventsAfterCursor(ctx, f, &c, head.Position, room)
	if err != nil {
		return nil, to, err
	}
	to = protocol.Watermark{Block: head.Number(), Event: cursorAfter(through)}
	if through < head.Position { // the openings of later blocks may follow events that have not been read
		if to.Block = f.Cursor.Block; len(found) > 0 {
			to.Block = found[len(found)-1].Record.Block
		}
	}
	found = slices.DeleteFunc(withoutCovered(found, f.Cursor), func(e protocol.Event) bool { return !c.covers(&e.Record) })
	if !c.hasOpenings() || !chain.WantsOpenings(&c.filter) {
		return found, to, nil
	}
	first, last := f.Cursor.Block+1, to.Block
	if c.from.Kind == ByNumber {
		first = max(first, c.from.Value)
	}
	if c.to.Kind == ByNumber {
		last = min(last, c.to.Value)
	}
	if most := uint64(max(room/openingsShare/new(entry.OpeningLog(first)).Size(), 1)); last >= first+most {
		last = first + most - 1
		to.Block = last
		if later := slices.IndexFunc(found, func(e protocol.Event) bool { return e.Record.Block > last }); later >= 0 {
			found, to.Event = found[:later], cursorAt(&found[later])-1
		}
	}
	openings, err := b.openings(ctx, head, c.filter, first, last)
	return withOpenings(found, openings), to, err
}

// eventsAfterCursor returns entries' events. It lets none before the filter's range use up the room: it passes those, and moves f's cursor.
// So if there are too many for one poll, that fails, and the next goes on from there.
func (b *Backend) eventsAfterCursor(ctx context.Context, f *filters.Filter, c *criteria, last entry.Position, room int) (Events, entry.Position, error) {
	for {
		found, through, err := b.Chain.EventsFrom(chain.ForFilter(ctx, f.ID), c.filter, wholeThrough(f.Cursor.Event), uint32(uint16(f.Cursor.Event+1)), last, room)
		early := 0
		for early < len(found) && c.from.compare(&found[early].Record) > 0 {
			early++
		}
		if err != nil || early == 0 || through >= last {
			return found, through, err
		}
		f.Cursor.Event = cursorAfter(found[early-1].Record.Position)
		b.filters.Pass(ctx, f, f.Cursor)
	}
}

// pollRoom bounds the Size of all that a request's polls give. Its JSON is up to twice that, and must fit in a reply with room to spare.
func (b *Backend) pollRoom() int { return min(pollBytes, b.Limits.ReplyBytes*3/8) }

// fittingBlocks returns how many hashes have room beside what the request's other polls give.
func fittingBlocks(ctx context.Context, wanted uint64, room int) uint64 {
	const size = (hashBytes + 1) / 2
	before := share.Paged(ctx).Add(int64(wanted)*int64(size)) - int64(wanted)*int64(size)
	return min(wanted, uint64(max(int64(room)-before, 0)/int64(size)))
}

// fitting returns how many events have room beside those of the request's other polls, and how much it has counted against that room.
// The request's first event always has.
func fitting(ctx context.Context, found Events, room int) (n int, taken int64) {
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

// A filterID is cut short, since it is passed on to the leader.
type filterID string

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *filterID) UnmarshalText(text []byte) error {
	*id = filterID(text[:min(len(text), maxIDBytes)])
	return nil
}

// query returns criteria in the form that the log keeps. Their hashes must have been resolved.
func (c *criteria) query() *protocol.LogQuery {
	end := func(r BlockRef) protocol.RangeEnd { return protocol.RangeEnd{Kind: uint8(r.Kind), Value: r.Value} }
	return &protocol.LogQuery{Filter: c.filter, From: end(c.from), To: end(c.to)}
}

func criteriaOf(q *protocol.LogQuery) criteria {
	ref := func(end protocol.RangeEnd) BlockRef { return BlockRef{Kind: refKind(end.Kind), Value: end.Value} }
	return criteria{filter: q.Filter, from: ref(q.From), to: ref(q.To)}
}
