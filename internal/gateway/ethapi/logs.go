package ethapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// go-ethereum's bounds on a filter.
const (
	maxTopics  = 4
	maxChoices = 1000
)

// criteria select logs. Either end of the range may be a position.
type criteria struct {
	filter   protocol.Filter
	from, to blockRef
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *criteria) UnmarshalJSON(data []byte) error {
	var given struct {
		BlockHash          *common.Hash
		FromBlock, ToBlock *blockRef
		Address            choices[common.Address]
		Topics             []choices[common.Hash]
	}
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	if len(given.Topics) > maxTopics {
		return errors.New("exceed max topics")
	}
	if given.Address.listsNull {
		return errors.New("non-string address in the list")
	}
	c.filter.Addresses, c.from, c.to = given.Address.values, orLatest(given.FromBlock), orLatest(given.ToBlock)
	for _, topic := range given.Topics {
		c.filter.Topics = append(c.filter.Topics, topic.values)
	}
	if given.BlockHash != nil {
		if given.FromBlock != nil || given.ToBlock != nil {
			return errors.New("cannot specify both BlockHash and FromBlock/ToBlock, choose one or the other")
		}
		c.from = hashRef(*given.BlockHash)
		c.to = c.from
	}
	return nil
}

// covers reports whether a transaction is within the range.
func (c *criteria) covers(record *protocol.Record) bool {
	return c.from.compare(record) <= 0 && c.to.compare(record) >= 0
}

// choices is one value or a list of them. An empty list matches anything, and so does a null in a list of topics.
type choices[T any] struct {
	values    []T
	listsNull bool
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *choices[T]) UnmarshalJSON(data []byte) error {
	isList := data[0] == '['
	if !isList {
		data = append(append([]byte{'['}, data...), ']')
	}
	var listed []*T
	if err := json.Unmarshal(data, &listed); err != nil {
		return err
	}
	if len(listed) > maxChoices {
		return errors.New("exceed max addresses or topics per search position")
	}
	for _, choice := range listed {
		if choice == nil {
			c.values, c.listsNull = nil, isList
			break
		}
		c.values = append(c.values, *choice)
	}
	return nil
}

// GetLogs takes whole blocks only, so that a poller that goes on from the next block misses nothing.
func (e eth) GetLogs(ctx context.Context, c criteria) (events, error) {
	head, err := e.chain.Head(ctx)
	if err == nil {
		err = e.resolveRange(ctx, head, &c)
	}
	if err != nil {
		return nil, err
	}
	lastBegins, last, err := e.bounds(ctx, head, c.to)
	if err != nil {
		return nil, err
	}
	if c.to.kind != byNumber && c.from.kind == byNumber && c.from.value > head.Number() {
		return nil, nil // a poller that is up to date
	}
	first, _, err := e.bounds(ctx, head, c.from)
	if err != nil {
		return nil, err
	}
	gather := e.chain.Events
	if first == lastBegins {
		gather = e.chain.BlockEvents
	}
	found, err := gather(ctx, c.filter, first, last)
	if errors.Is(err, chain.ErrTooMany) {
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "%v: ask for a shorter range", err)
	}
	if rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err) { // many tools start from block 0 unless they are told
		return nil, fmt.Errorf("%w; a later fromBlock may work", err)
	}
	return found, err
}

func (b *backend) resolveRange(ctx context.Context, head chain.Head, c *criteria) (err error) {
	single := c.from == c.to
	if c.from, err = b.resolveKnown(ctx, head, c.from); err != nil || single {
		c.to = c.from
		return err
	}
	if c.to, err = b.resolveKnown(ctx, head, c.to); err == nil && c.from.kind == c.to.kind && c.from.value > c.to.value {
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid block range params")
	}
	return err
}

// bounds returns the first and last positions of what r names.
func (b *backend) bounds(ctx context.Context, head chain.Head, r blockRef) (first, last entry.Position, err error) {
	number := head.Number()
	switch r.kind {
	case byPosition:
		p := entry.Position(r.value)
		return max(p, 1), p, head.Has(p)
	case byNumber:
		number = r.value
	}
	span, err := b.span(ctx, head, number)
	if err != nil {
		return 0, 0, err
	}
	return span.First, span.Last, nil
}
