package ethapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	gethfilters "github.com/ethereum/go-ethereum/eth/filters"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// maxAddresses is go-ethereum's default bound on a filter.
const maxAddresses = 1000

// These have go-ethereum's words.
var (
	errReversedRange = jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid block range params")
	errBeyondHead    = jsonrpc.Errorf(jsonrpc.InvalidParams, "block range extends beyond current head block")
)

// criteria select logs. Either end of the range may be a position.
type criteria struct {
	filter   protocol.Filter
	from, to BlockRef
}

// UnmarshalJSON implements json.Unmarshaler. go-ethereum reads the addresses and the topics, but knows no positions.
func (c *criteria) UnmarshalJSON(data []byte) error {
	var given struct {
		BlockHash          *common.Hash
		FromBlock, ToBlock *BlockRef
		selection
	}
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	var selected gethfilters.FilterCriteria
	text, err := json.Marshal(given.selection)
	if err = cmp.Or(err, selected.UnmarshalJSON(text)); err != nil {
		return err
	}
	if len(selected.Addresses) > maxAddresses {
		return errors.New("exceed max addresses or topics per search position")
	}
	c.filter, c.from, c.to = protocol.Filter{Addresses: selected.Addresses, Topics: selected.Topics}, OrLatest(given.FromBlock), OrLatest(given.ToBlock)
	if given.BlockHash != nil {
		if given.FromBlock != nil || given.ToBlock != nil {
			return errors.New("cannot specify both BlockHash and FromBlock/ToBlock, choose one or the other")
		}
		c.from = HashRef(*given.BlockHash)
		c.to = c.from
	}
	return nil
}

// covers reports whether a transaction is within the range.
func (c *criteria) covers(record *protocol.Record) bool {
	isOpening := record.Index == 0
	return c.from.compare(record) <= 0 && c.to.compare(record) >= 0 && (!isOpening || c.hasOpenings())
}

// hasOpenings reports whether the range has the blocks' opening transactions. Those have no position of their own,
// so a reader that pages by position could not get each exactly once.
func (c *criteria) hasOpenings() bool { return c.from.Kind != ByPosition && c.to.Kind != ByPosition }

// A selection is the part of criteria that is not their range.
type selection struct{ Address, Topics json.RawMessage }

// GetLogs takes whole blocks only, so that a poller that goes on from the next block misses nothing.
func (e Eth) GetLogs(ctx context.Context, c criteria) (Events, error) {
	head, err := e.headFor(ctx, c.from)
	if err == nil {
		err = e.resolveRange(ctx, head, &c)
	}
	if err != nil {
		return nil, err
	}
	from, to, err := e.searchedRange(ctx, head, &c)
	if err != nil {
		return nil, err
	}
	found, err := e.search(ctx, head, &c, from, to)
	if errors.Is(err, chain.ErrTooMany) {
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "%v: ask for a shorter range", err)
	}
	if rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err) { // many tools start from block 0 unless they are told
		return nil, fmt.Errorf("%w; a later fromBlock may work", err)
	}
	return found, err
}

// headFor returns the head for a range that begins at from. A poller may always begin at the block after the latest.
// If the latest is still open, as it mostly is on a busy network, that block has yet to begin, and headFor waits until it has.
func (b *Backend) headFor(ctx context.Context, from BlockRef) (chain.Head, error) {
	head, err := b.Chain.Head(ctx)
	if err != nil || head.Number() != head.Block || from != (BlockRef{Kind: ByNumber, Value: head.Block + 1}) {
		return head, err
	}
	if _, err := b.SpanOf(ctx, head, head.Block); err != nil { // it waits for that block's end
		return head, err
	}
	return b.Chain.Head(ctx)
}

// search returns the logs from one end of a range to the other, in the chain's order.
func (b *Backend) search(ctx context.Context, head chain.Head, c *criteria, from, to *chain.Span) (Events, error) {
	var openings []protocol.Event
	var err error
	if c.hasOpenings() {
		if openings, err = b.Chain.Openings(ctx, head, c.filter, from.Number, to.Number); err != nil {
			return nil, err
		}
	}
	gather := b.Chain.Events
	if from.First == to.First { // only the last block has entries
		gather = b.Chain.BlockEvents
		if len(openings) <= 1 { // or else the client can ask for a shorter range
			jsonrpc.OrStream(ctx, b.streamLogs(openings, c.filter, to))
		}
	}
	if err := reserveOpenings(ctx, openings); err != nil {
		return nil, err
	}
	found, err := gather(ctx, c.filter, from.First, to.Last)
	if err != nil {
		return nil, err
	}
	if len(openings) > 1 && len(openings)+len(found) > limits.Events {
		return nil, chain.ErrTooMany
	}
	return withOpenings(found, openings), nil
}

// openings is chain.Openings, with room for those logs in the reply.
func (b *Backend) openings(ctx context.Context, head chain.Head, filter protocol.Filter, first, last uint64) ([]protocol.Event, error) {
	found, err := b.Chain.Openings(ctx, head, filter, first, last)
	if err != nil {
		return nil, err
	}
	return found, reserveOpenings(ctx, found)
}

func reserveOpenings(ctx context.Context, openings []protocol.Event) error {
	if len(openings) == 0 {
		return nil
	}
	return share.Reserve(ctx, 2*len(openings)*openings[0].Log.Size())
}

func withOpenings(found, openings []protocol.Event) Events {
	if len(openings) > 0 {
		found = append(found, openings...)
		slices.SortFunc(found, protocol.CompareEvents)
	}
	return found
}

func (b *Backend) resolveRange(ctx context.Context, head chain.Head, c *criteria) (err error) {
	single := c.from == c.to
	if c.from, err = b.resolveKnown(ctx, head, c.from); err != nil || single {
		c.to = c.from
		return err
	}
	if c.to, err = b.resolveKnown(ctx, head, c.to); err == nil && c.from.Kind == c.to.Kind && c.from.Value > c.to.Value {
		return errReversedRange
	}
	return err
}

// resolveFeed is resolveRange for a filter or a subscription. Those give only new logs, so they may begin in the old chain, as they do by default.
func (b *Backend) resolveFeed(ctx context.Context, head chain.Head, c *criteria) error {
	if err := b.resolveRange(ctx, head, c); err != nil || c.to.Kind != ByNumber {
		return err
	}
	return b.Chain.CheckOwn(c.to.Value)
}

// searchedRange returns the two ends of a search, or an error if they are impossible. An empty list would say that the range has no logs.
//
// The head covers all that was saved before the call, so no block that any gateway has named lies beyond it.
func (b *Backend) searchedRange(ctx context.Context, head chain.Head, c *criteria) (from, to *chain.Span, err error) {
	// A reader that is up to date begins after the log's end, and gets what has been saved by the end of the latest block.
	ends, goesOn := []BlockRef{c.from, c.to}, c.from.Kind == ByPosition && (c.to.Kind == Latest || c.to.Kind == Pending)
	if goesOn && entry.Position(c.from.Value) == head.Position+1 {
		ends = nil
	}
	for _, end := range ends {
		if end.Kind == ByNumber && end.Value > head.Block {
			return nil, nil, errBeyondHead
		}
		if err := head.Has(entry.Position(end.Value)); end.Kind == ByPosition && err != nil {
			return nil, nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "%v", err)
		}
	}
	// A poller that is up to date asks from the open block on. The search waits for that block's end, and then it is the latest.
	latest := head.Number()
	if c.from.Kind == ByNumber {
		latest = max(latest, c.from.Value)
	}
	if to, err = b.endOfRange(ctx, head, c.to, latest); err != nil || c.from == c.to {
		return to, to, err
	}
	if from, err = b.endOfRange(ctx, head, c.from, latest); err != nil {
		return nil, nil, err
	}
	isReversed := from.Number > to.Number
	if c.from.Kind == ByPosition || c.to.Kind == ByPosition { // no block of a position is looked up, since that may need history
		isReversed = from.First > to.Last && from.First > 1 && !goesOn
	}
	if isReversed {
		return nil, nil, errReversedRange
	}
	return from, to, nil
}

// endOfRange returns the block that r names or, for a position, only First and Last.
func (b *Backend) endOfRange(ctx context.Context, head chain.Head, r BlockRef, latest uint64) (*chain.Span, error) {
	switch r.Kind {
	case ByPosition:
		return &chain.Span{First: max(entry.Position(r.Value), 1), Last: entry.Position(r.Value)}, nil
	case ByNumber:
		return b.SpanOf(ctx, head, r.Value)
	}
	return b.SpanOf(ctx, head, latest)
}

// RangeOf returns the head, and the first and last blocks that a search between two ends covers.
func (b *Backend) RangeOf(ctx context.Context, first, last BlockRef) (head chain.Head, from, to *chain.Span, err error) {
	blocks := criteria{from: first, to: last}
	if head, err = b.headFor(ctx, first); err == nil {
		err = b.resolveRange(ctx, head, &blocks)
	}
	if err == nil {
		from, to, err = b.searchedRange(ctx, head, &blocks)
	}
	return head, from, to, err
}
