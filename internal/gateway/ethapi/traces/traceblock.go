package traces

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// A block's transactions are traced apart, each on the state before its own position.
	// Fetching that state is mostly waiting. A trace takes a core and megabytes.
	fetchedAtOnce = 64
	tracedAtOnce  = 2
	// replayRequests is about how many requests it takes to fetch the state of one transaction.
	replayRequests = 2
)

type transactionTrace struct {
	TxHash common.Hash     `json:"txHash"`
	Result json.RawMessage `json:"result,omitempty"`
	Error  string          `json:"error,omitempty"` // it is over a limit or needs pruned state, which must not hide the rest of the block

	isStreamable bool // in place of that error
}

func (d debug) TraceBlockByHash(ctx context.Context, hash common.Hash, config *traceConfig) ([]transactionTrace, error) {
	return d.TraceBlockByNumber(ctx, ethapi.HashRef(hash), config)
}

// TraceBlockByNumber has a trace for each transaction, system transactions included.
func (d debug) TraceBlockByNumber(ctx context.Context, r ethapi.BlockRef, config *traceConfig) ([]transactionTrace, error) {
	head, number, err := d.NumberOf(ctx, r)
	if err != nil {
		return nil, err
	}
	jsonrpc.OrStream(ctx, d.StreamBlock(head, number, func(ctx context.Context, part []protocol.Summary) ([]ethapi.Element, error) {
		return d.encodeTraces(ctx, part, config)
	}))
	all := []transactionTrace{}
	var bytes atomic.Int64
	err = d.InParts(ctx, head, number, d.IncidentalBytes(), func(part []protocol.Summary, _ bool) error {
		traces, err := d.traceAll(ctx, part, config, &bytes)
		if all = append(all, traces...); jsonrpc.MayStream(ctx) && slices.ContainsFunc(traces, func(t transactionTrace) bool { return t.isStreamable }) {
			return share.LimitError{Bytes: limits.TraceBytes}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// encodeTraces ends with the first trace that must itself be streamed.
func (d debug) encodeTraces(ctx context.Context, part []protocol.Summary, config *traceConfig) (elements []ethapi.Element, _ error) {
	traces, err := d.traceAll(ctx, part, config, new(atomic.Int64))
	for i, trace := range traces {
		start := []byte(`{"txHash":"` + trace.TxHash.Hex() + `","result":`)
		if trace.isStreamable {
			rest, err := d.streamTrace(ctx, part[i], config)
			if err != errStreamTooLarge {
				return append(elements, ethapi.Element{Text: start, Rest: ethapi.Enclose(nil, rest, []byte("}"))}), err
			}
			trace.Error = err.Error()
		}
		text, err := json.Marshal(trace)
		if err != nil {
			return nil, err
		}
		elements = append(elements, ethapi.Element{Text: text})
	}
	return elements, err
}

// traceAll traces some of a block's transactions. bytes counts all the block's traces.
func (d debug) traceAll(ctx context.Context, transactions []protocol.Summary, config *traceConfig, bytes *atomic.Int64) ([]transactionTrace, error) {
	replays, err := d.replaysOf(ctx, transactions, config)
	if err != nil {
		return nil, err
	}
	if err := d.AwaitDebt(ctx); err != nil {
		return nil, err
	}
	traces := make([]transactionTrace, len(replays))
	err = inParallel(ctx, len(replays), tracedAtOnce, func(ctx context.Context, i int) (err error) {
		traces[i].TxHash = transactions[i].Hash
		if traces[i].Result, err = d.trace(ctx, replays[i]); bytes.Add(int64(len(traces[i].Result))) > limits.ListBytes {
			return share.LimitError{Bytes: limits.ListBytes}
		}
		if over, ok := errors.AsType[*jsonrpc.Error](err); ok && over.Code == jsonrpc.LimitExceeded {
			traces[i].Error, traces[i].isStreamable, err = over.Message, replays[i].config.isStreamable(err), nil
		} else if rpc.CodeOf(err) == rpc.Pruned {
			traces[i].Error, err = err.Error(), nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return traces, nil
}

// replaysOf fetches the state for each of a block's transactions. That may wait for any group, so the client pays first, and holds no turn meanwhile.
func (b Replayer) replaysOf(ctx context.Context, transactions []protocol.Summary, config *traceConfig) ([]*replay, error) {
	if err := b.Work.Pay(ctx, identity.Of(ctx), time.Duration(len(transactions))*replayRequests*chain.RequestCost); err != nil {
		return nil, err
	}
	replays := make([]*replay, len(transactions))
	return replays, inParallel(ctx, len(replays), fetchedAtOnce, func(ctx context.Context, i int) (err error) {
		replays[i], err = b.replayOf(ctx, &transactions[i], config)
		return err
	})
}

// inParallel runs do for 0 to n-1, until one fails.
func inParallel(ctx context.Context, n, atOnce int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() (err error) {
			defer ethapi.Survive(&err)
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, i)
		})
	}
	return group.Wait()
}
