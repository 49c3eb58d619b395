package ethapi

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// pollInterval is how often a subscription looks for news.
const pollInterval = 50 * time.Millisecond

// A cursor is how far a subscription has got.
type cursor struct {
	criteria *criteria // nil for blocks
	position entry.Position
	block    uint64
}

// subscribe is eth_subscribe. The gateway polls for each subscription.
func (b *backend) subscribe(ctx context.Context, params []gjson.Result) (jsonrpc.Feed, error) {
	var c *criteria
	poll := b.emitHeads
	switch kind := params[0].Str; kind {
	case "newHeads":
	case "logs":
		c, poll = new(criteria), b.emitEvents
		if len(params) > 1 {
			if err := json.Unmarshal([]byte(params[1].Raw), c); err != nil {
				return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument 1: %v", err)
			}
		}
	default:
		return nil, jsonrpc.Errorf(jsonrpc.NoSuchMethod, "no %.40q subscription: there are logs and newHeads", kind)
	}
	head, err := b.chain.Head(ctx)
	if err == nil && c != nil {
		err = b.resolveRange(ctx, head, c)
	}
	if err != nil {
		return nil, err
	}
	f := &cursor{criteria: c, position: head.Position, block: head.Number()}
	return func(ctx context.Context, emit func(any) error) error {
		for {
			// Any other failure passes, and the filter has not moved.
			err := poll(ctx, f, emit)
			if limit, _ := errors.AsType[share.LimitError](err); limit.Bytes > 0 || rpc.CodeOf(err) == rpc.Pruned {
				return err
			}
			// Subscriptions wake together, and so share one question to the leader.
			if !wait.For(ctx, pollInterval-time.Duration(time.Now().UnixNano())%pollInterval) {
				return ctx.Err()
			}
		}
	}, nil
}

func (b *backend) emitEvents(ctx context.Context, f *cursor, emit func(any) error) error {
	defer share.Release(ctx)
	head, err := b.chain.Head(ctx)
	if err != nil {
		return err
	}
	var found []protocol.Event
	found, f.position, err = b.chain.EventsAfter(ctx, f.criteria.filter, f.position, head.Position, min(limits.EventBytes, b.limits.ReplyBytes*3/8))
	for i := 0; i < len(found) && err == nil; i++ {
		if f.criteria.covers(&found[i].Record) {
			err = emit(json.RawMessage(appendEvent(nil, &found[i])))
		}
	}
	return err
}

func (b *backend) emitHeads(ctx context.Context, f *cursor, emit func(any) error) error {
	head, err := b.chain.Head(ctx)
	if err != nil {
		return err
	}
	for ; f.block < head.Number(); f.block++ {
		block, err := b.chain.Span(ctx, head, f.block+1)
		if err != nil {
			return err
		}
		if err := emit(newHeader(block)); err != nil {
			return err
		}
	}
	return nil
}
