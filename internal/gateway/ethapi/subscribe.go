package ethapi

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/subscriptions"
	"weft.dev/weft/internal/model/protocol"
)

// subscribe is eth_subscribe.
func (b *Backend) subscribe(ctx context.Context, params []gjson.Result) (feed jsonrpc.Feed, err error) {
	switch kind := params[0].Str; {
	case kind == "newHeads" && len(params) > 1 && params[1].Type != gjson.Null, (kind == "logs" || kind == "transactions") && len(params) > 2:
		err = jsonrpc.Errorf(jsonrpc.InvalidParams, "too many arguments for a %s subscription", kind)
	case kind == "newHeads":
		feed, err = b.subscribeToHeads(ctx)
	case kind == "logs":
		feed, err = b.subscribeToLogs(ctx, params[1:])
	case kind == "transactions":
		feed, err = b.subscribeToTransactions(ctx, params[1:])
	default:
		err = jsonrpc.Errorf(jsonrpc.NoSuchMethod, "no %.40q subscription: there are logs, newHeads and transactions", kind)
	}
	if errors.Is(err, subscriptions.ErrNoRoom) {
		err = jsonrpc.Errorf(jsonrpc.LimitExceeded, "%v", err)
	}
	return feed, err
}

func (b *Backend) subscribeToHeads(ctx context.Context) (jsonrpc.Feed, error) {
	head, err := b.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	return b.hub.Heads(identity.Of(ctx), head)
}

func (b *Backend) subscribeToLogs(ctx context.Context, params []gjson.Result) (jsonrpc.Feed, error) {
	var c criteria
	if len(params) > 0 {
		if err := json.Unmarshal([]byte(params[0].Raw), &c); err != nil {
			return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument 1: %v", err)
		}
	}
	if err := b.Work.Pay(ctx, identity.Of(ctx), subscriptions.Cost(&c.filter)); err != nil {
		return nil, err
	}
	head, err := b.Chain.Head(ctx)
	if err == nil {
		err = b.resolveFeed(ctx, head, &c)
	}
	if err != nil {
		return nil, err
	}
	query := subscriptions.Query{Filter: c.filter}
	// Most clients give no range, or one from block 0 without an end.
	next := &protocol.Record{Position: head.Position + 1, Block: head.Block}
	if hasEnd := c.to.Kind == ByNumber || c.to.Kind == ByPosition; hasEnd || !c.covers(next) {
		query.Covers = c.covers
	}
	return b.hub.Logs(identity.Of(ctx), head, query)
}

func encodeEvent(e *protocol.Event) []byte {
	const withoutData = 768
	return appendEvent(make([]byte, 0, withoutData+2*len(e.Log.Data)), e)
}

func encodeHeader(block *chain.Span) []byte {
	text, _ := json.Marshal(NewHeader(block)) // of types that always encode
	return text
}
