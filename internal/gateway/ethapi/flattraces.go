package ethapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// flat is the namespace trace, which has Parity's form of traces.
type flat struct{ *backend }

// One trace_filter traces at most mostFilteredTransactions. It takes at most mostScannedBlocks, unless the index of addresses can serve it.
const (
	mostFilteredTransactions = 20_000
	mostScannedBlocks        = 1000
)

func flatConfig() *traceConfig {
	return &traceConfig{Tracer: "flatCallTracer", TracerConfig: json.RawMessage(`{"convertParityErrors":true,"includePrecompiles":true}`)}
}

// flatTraces are the JSON of one frame each.
type flatTraces []string

// AppendJSON implements jsonrpc.Appender.
func (ts flatTraces) AppendJSON(b []byte) []byte {
	if ts == nil {
		return append(b, "null"...)
	}
	b = append(b, '[')
	for i, text := range ts {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(b, text...)
	}
	return append(b, ']')
}

// add takes those frames of some transactions that a filter matches.
func (ts *flatTraces) add(traces []transactionTrace, filter *traceFilter) {
	for _, trace := range traces {
		for _, frame := range gjson.ParseBytes(trace.Result).ForEach {
			if filter.matches(frame) {
				*ts = append(*ts, frame.Raw)
			}
		}
	}
}

// Transaction returns null if there is no receipt.
func (f flat) Transaction(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	trace, err := debug(f).TraceTransaction(ctx, hash, flatConfig())
	if errors.Is(err, errNoTransaction) {
		return nil, nil
	}
	return trace, err
}

// Block returns null if the block has not begun.
func (f flat) Block(ctx context.Context, r looseRef) (flatTraces, error) {
	head, number, err := f.number(ctx, r.blockRef)
	if err != nil || number > head.Block {
		return nil, err
	}
	jsonrpc.OrStream(ctx, f.streamBlock(head, number, f.encodeFrames))
	all := flatTraces{}
	var bytes atomic.Int64
	err = f.inParts(ctx, head, number, f.incidentalBytes(), func(part []protocol.Summary, _ bool) error {
		traces, err := f.traceAll(ctx, part, &bytes)
		all.add(traces, new(traceFilter))
		return err
	})
	return all, err
}

// encodeFrames makes one element of all a transaction's frames, of which there is at least one.
func (f flat) encodeFrames(ctx context.Context, part []protocol.Summary) (elements []element, _ error) {
	traces, err := f.traceAll(ctx, part, new(atomic.Int64))
	for _, trace := range traces {
		elements = append(elements, element{text: trace.Result[1 : len(trace.Result)-1]})
	}
	return elements, err
}

// traceAll fails if any transaction's trace is over a limit, since this form has no place for one transaction's error.
func (f flat) traceAll(ctx context.Context, transactions []protocol.Summary, bytes *atomic.Int64) ([]transactionTrace, error) {
	traces, err := debug(f).traceAll(ctx, transactions, flatConfig(), bytes)
	for _, trace := range traces {
		if trace.Error != "" {
			return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "transaction %s: %s", trace.TxHash, trace.Error)
		}
	}
	return traces, err
}

type traceFilter struct {
	FromBlock, ToBlock     *looseRef
	FromAddress, ToAddress []common.Address
	// Mode matters only if both lists have addresses. Then a frame must match one list, or with "intersection" both.
	Mode  string
	After count // so many matching frames are skipped
	Count *count
}

func (t *traceFilter) check() error {
	switch {
	case t.Mode != "" && t.Mode != "union" && t.Mode != "intersection":
		return jsonrpc.Errorf(jsonrpc.InvalidParams, `the mode is "union" or "intersection"`)
	case len(t.FromAddress)+len(t.ToAddress) > protocol.MostActivityAddresses:
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "a filter of traces has at most %d addresses", protocol.MostActivityAddresses)
	case orZero(t.FromBlock).kind == byPosition || orZero(t.ToBlock).kind == byPosition:
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "a filter of traces takes blocks, and not positions")
	}
	return nil
}

func (t *traceFilter) matches(frame gjson.Result) bool {
	// The paths are those of a call, a self-destruction and a creation.
	has := func(addresses []common.Address, paths ...string) bool {
		return len(addresses) == 0 || slices.ContainsFunc(paths, func(path string) bool {
			field := frame.Get(path)
			return field.Exists() && slices.Contains(addresses, common.HexToAddress(field.Str))
		})
	}
	from, to := has(t.FromAddress, "action.from", "action.address"), has(t.ToAddress, "action.to", "action.refundAddress", "result.address")
	if len(t.FromAddress) > 0 && len(t.ToAddress) > 0 && t.Mode != "intersection" {
		return from || to
	}
	return from && to
}

var (
	errEnough    = errors.New("the filter has its count of traces")
	errLongRange = jsonrpc.Errorf(jsonrpc.LimitExceeded, "a filter may look at the traces of %d transactions, or %d MiB: ask for a shorter range", mostFilteredTransactions, limits.ListBytes>>20)
)

// Filter returns the matching frames of a range of blocks, which is by default the whole chain.
func (f flat) Filter(ctx context.Context, filter traceFilter) (flatTraces, error) {
	if err := filter.check(); err != nil {
		return nil, err
	}
	blocks := criteria{from: cmp.Or(filter.FromBlock, &looseRef{blockRef{kind: byNumber}}).blockRef, to: orZero(filter.ToBlock).blockRef}
	head, err := f.headFor(ctx, blocks.from)
	if err == nil {
		err = f.resolveRange(ctx, head, &blocks)
	}
	if err != nil {
		return nil, err
	}
	from, to, err := f.searchedRange(ctx, head, &blocks)
	if err != nil {
		return nil, err
	}

	skipped, wanted := int(min(filter.After, math.MaxInt32)), math.MaxInt
	if filter.Count != nil {
		wanted = skipped + int(min(*filter.Count, math.MaxInt32))
	}
	found, traced := flatTraces{}, 0
	var bytes atomic.Int64
	err = f.eachCandidate(ctx, head, slices.Concat(filter.FromAddress, filter.ToAddress), from, to, func(candidates []protocol.Summary) error {
		for part := range slices.Chunk(candidates, fetchedAtOnce) {
			traces, err := f.traceAll(ctx, part, &bytes)
			if traced += len(part); traced > mostFilteredTransactions || bytes.Load() > limits.ListBytes {
				return errLongRange
			}
			if err != nil {
				return err
			}
			if found.add(traces, &filter); len(found) >= wanted {
				return errEnough
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return nil, err
	}
	return found[min(skipped, len(found)):min(wanted, len(found))], nil
}

// eachCandidate gives do, in order, the transactions of some blocks that may have a frame with one of the addresses. Without addresses that is all.
func (f flat) eachCandidate(ctx context.Context, head chain.Head, addresses []common.Address, from, to *chain.Span, do func([]protocol.Summary) error) error {
	isUnindexed := func(a common.Address) bool {
		return a == entry.SystemAddress || a == entry.Emitter || evm.IsPrecompile(a)
	}
	if len(addresses) > 0 && !slices.ContainsFunc(addresses, isUnindexed) && len(f.network.History()) > 0 {
		search := &protocol.FindActivityRequest{Addresses: addresses, First: from.First, Last: to.Last, LastBlock: to.Number, Limit: fetchedAtOnce}
		for !search.IsDone() {
			page, err := f.chain.Activity(ctx, search)
			if err == nil {
				err = do(page.Transactions)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	if to.Number-from.Number >= mostScannedBlocks {
		return jsonrpc.Errorf(jsonrpc.LimitExceeded, "this filter has every transaction traced, so it takes at most %d blocks: ask for a shorter range", mostScannedBlocks)
	}
	for number := from.Number; number <= to.Number; number++ {
		if err := f.inParts(ctx, head, number, f.incidentalBytes(), func(part []protocol.Summary, _ bool) error { return do(part) }); err != nil {
			return err
		}
	}
	return nil
}
