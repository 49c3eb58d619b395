package traces

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// flat is the namespace trace, which has Parity's form of traces.
type flat struct{ Replayer }

// mostScannedBlocks is as many as one trace_filter takes, unless the index of addresses can serve it.
const mostScannedBlocks = 1000

// Transaction returns null if there is no receipt.
func (f flat) Transaction(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	trace, err := f.ListFrames(ctx, calltrace.Parity, hash)
	if errors.Is(err, ethapi.ErrNoTransaction) {
		return nil, nil
	}
	return trace, err
}

// Block returns null if the block has not begun.
func (f flat) Block(ctx context.Context, r ethapi.LooseRef) (json.RawMessage, error) {
	head, number, err := f.NumberOf(ctx, r.BlockRef)
	if err != nil || number > head.Block {
		return nil, err
	}
	return f.newFrameList(calltrace.Parity, cursor{block: number}, f.walkBlocks(head, number)).reply(ctx)
}

type traceFilter struct {
	FromBlock, ToBlock     *ethapi.LooseRef
	FromAddress, ToAddress []common.Address
	// Mode matters only if both lists have addresses. Then a frame must match one list, or with "intersection" both.
	Mode  string
	After *ethapi.Count // so many matching frames are skipped
	Count *ethapi.Count
}

// UnmarshalJSON implements json.Unmarshaler. A field that was ignored would match more than the client has asked for.
func (t *traceFilter) UnmarshalJSON(data []byte) error {
	type fields traceFilter
	return ethapi.UnmarshalAll(data, (*fields)(t))
}

func (t *traceFilter) check() error {
	switch {
	case t.Mode != "" && t.Mode != "union" && t.Mode != "intersection":
		return jsonrpc.Errorf(jsonrpc.InvalidParams, `the mode is "union" or "intersection"`)
	case len(t.FromAddress)+len(t.ToAddress) > protocol.MostActivityAddresses:
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "a filter of traces has at most %d addresses", protocol.MostActivityAddresses)
	case ethapi.OrZero(t.FromBlock).Kind == ethapi.ByPosition || ethapi.OrZero(t.ToBlock).Kind == ethapi.ByPosition:
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "a filter of traces takes blocks, and not positions")
	}
	return nil
}

func (t *traceFilter) matches(f *calltrace.Frame) bool {
	showsTo := !f.IsCreation() || f.HasResult() // a creation's address is in its result
	from := len(t.FromAddress) == 0 || slices.Contains(t.FromAddress, f.From)
	to := len(t.ToAddress) == 0 || showsTo && slices.Contains(t.ToAddress, f.To)
	if len(t.FromAddress) > 0 && len(t.ToAddress) > 0 && t.Mode != "intersection" {
		return from || to
	}
	return from && to
}

// Filter returns the matching frames of a range of blocks, which is by default the whole chain.
func (f flat) Filter(ctx context.Context, filter traceFilter) (json.RawMessage, error) {
	if err := filter.check(); err != nil {
		return nil, err
	}
	head, from, to, err := f.RangeOf(ctx, cmp.Or(filter.FromBlock, &ethapi.LooseRef{BlockRef: ethapi.BlockRef{Kind: ethapi.ByNumber}}).BlockRef, ethapi.OrZero(filter.ToBlock).BlockRef)
	if err != nil {
		return nil, err
	}
	candidates, err := f.walkCandidates(head, slices.Concat(filter.FromAddress, filter.ToAddress), from, to)
	if err != nil {
		return nil, err
	}
	list := f.newFrameList(calltrace.Parity, cursor{block: from.Number, position: from.First}, candidates)
	list.wants, list.skip = filter.matches, int(min(ethapi.OrZero(filter.After), math.MaxInt32))
	if filter.Count != nil {
		list.left = int(min(*filter.Count, math.MaxInt32))
	}
	return list.reply(ctx)
}

// walkCandidates walks the transactions of some blocks that may have a frame with one of the addresses. Without addresses that is all.
func (f flat) walkCandidates(head chain.Head, addresses []common.Address, from, to *chain.Span) (walk, error) {
	isUnindexed := func(a common.Address) bool {
		return a == entry.SystemAddress || a == entry.Emitter || evm.IsPrecompile(a)
	}
	switch {
	case len(addresses) > 0 && !slices.ContainsFunc(addresses, isUnindexed) && len(f.Network.History()) > 0:
		return f.walkIndex(addresses, to), nil
	case to.Number-from.Number >= mostScannedBlocks:
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "this filter has every transaction traced, so it takes at most %d blocks: ask for a shorter range", mostScannedBlocks)
	}
	return f.walkBlocks(head, to.Number), nil
}

func (f flat) walkIndex(addresses []common.Address, last *chain.Span) walk {
	return func(ctx context.Context, from cursor, do func([]protocol.Summary) error) error {
		search := &protocol.FindActivityRequest{Addresses: addresses, First: from.position, Last: last.Last, LastBlock: last.Number, Limit: fetchedAtOnce}
		for !search.IsDone() {
			page, err := f.Chain.Activity(ctx, search)
			if err == nil {
				err = do(page.Transactions)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func (f flat) walkBlocks(head chain.Head, last uint64) walk {
	return func(ctx context.Context, from cursor, do func([]protocol.Summary) error) (err error) {
		each := func(part []protocol.Summary, _ bool) error { return do(part) }
		number := from.block
		if from.index > 0 {
			err = f.InPartsFrom(ctx, head, number, from.index, each)
			number++
		}
		for ; number <= last && err == nil; number++ {
			err = f.InParts(ctx, head, number, f.IncidentalBytes(), each)
		}
		return err
	}
}
