package ethapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	gethmath "github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	nodes "weft.dev/weft/internal/platform/rpc"
)

var (
	errNoBlock       = errors.New("header not found")
	errNoTransaction = errors.New("transaction not found")
)

// A position is written in hex, like any quantity, or as a JSON number.
type position uint64

// UnmarshalJSON implements json.Unmarshaler.
func (p *position) UnmarshalJSON(data []byte) error {
	if string(data) == `""` { // go-ethereum would take it for 0
		return errors.New("a position can't be empty")
	}
	return (*gethmath.HexOrDecimal64)(p).UnmarshalJSON(data)
}

// A blockRef is a block parameter: a tag, a number, a hash, one of EIP-1898's
// objects or {"position": …}. The zero value is "latest".
type blockRef struct {
	kind  refKind
	value uint64
	hash  common.Hash
	// wholeBlock marks "safe" and "finalized". They name the latest block too, since everything served is final, but only the state at its end.
	wholeBlock bool
}

type refKind uint8

const (
	latest refKind = iota
	pending
	byNumber
	byPosition
	byHash   // until it is resolved
	earliest // likewise
)

// UnmarshalJSON implements json.Unmarshaler.
func (r *blockRef) UnmarshalJSON(data []byte) error {
	if len(data) > 0 && data[0] == '{' {
		var object struct{ Position, BlockNumber, BlockHash json.RawMessage }
		if err := json.Unmarshal(data, &object); err != nil {
			return err
		}
		if object.Position != nil {
			if object.BlockNumber != nil || object.BlockHash != nil {
				return errors.New("give a position or a block, not both")
			}
			r.kind = byPosition
			return (*position)(&r.value).UnmarshalJSON(object.Position)
		}
	}
	var block rpc.BlockNumberOrHash
	if err := block.UnmarshalJSON(data); err != nil {
		return err
	}
	switch number, hash := block.BlockNumber, block.BlockHash; {
	case hash != nil:
		*r = hashRef(*hash)
	case number == nil:
		return errors.New("give a blockNumber, a blockHash or a position")
	case *number == rpc.PendingBlockNumber:
		r.kind = pending
	case *number == rpc.SafeBlockNumber, *number == rpc.FinalizedBlockNumber:
		r.wholeBlock = true
	case *number == rpc.EarliestBlockNumber:
		r.kind = earliest
	case *number >= 0:
		*r = blockRef{kind: byNumber, value: uint64(*number)}
	}
	return nil
}

func hashRef(hash common.Hash) blockRef { return blockRef{kind: byHash, hash: hash} }

// resolve turns "earliest" into a number, and a hash into its block's number or, if it is no block's, into one that no block will have.
func (b *backend) resolve(ctx context.Context, head chain.Head, r blockRef) (blockRef, error) {
	if r.kind == earliest {
		return blockRef{kind: byNumber, value: b.chain.Earliest()}, nil
	}
	if r.kind != byHash {
		return r, nil
	}
	number, found, err := b.chain.NumberOf(ctx, head, r.hash)
	if !found {
		number = math.MaxUint64
	}
	return blockRef{kind: byNumber, value: number}, err
}

// resolveKnown is resolve for the end of a range, where such a number would mean a block that is yet to come.
func (b *backend) resolveKnown(ctx context.Context, head chain.Head, r blockRef) (blockRef, error) {
	resolved, err := b.resolve(ctx, head, r)
	if err == nil && r.kind == byHash && resolved.value == math.MaxUint64 {
		err = errNoBlock
	}
	return resolved, err
}

func orLatest(r *blockRef) blockRef {
	if r == nil {
		return blockRef{}
	}
	return *r
}

// number returns the head, and the block that r names, which may lie beyond it.
func (b *backend) number(ctx context.Context, r blockRef) (chain.Head, uint64, error) {
	head, err := b.chain.Head(ctx)
	if err == nil {
		r, err = b.resolve(ctx, head, r)
	}
	if err != nil {
		return head, 0, err
	}
	switch r.kind {
	case byNumber:
		return head, r.value, b.chain.CheckOwn(r.value)
	case byPosition:
		at, err := b.chain.PointAt(ctx, head, entry.Position(r.value))
		return head, at.Block, cmp.Or(err, b.chain.CheckOwn(at.Block))
	}
	return head, head.Number(), nil
}

// point returns the head, and the state that r names.
func (b *backend) point(ctx context.Context, r blockRef) (head chain.Head, at chain.Point, err error) {
	if r.kind == byPosition {
		head, err = b.chain.HeadFor(ctx, entry.Position(r.value))
	} else {
		head, err = b.chain.Head(ctx)
	}
	if err == nil {
		r, err = b.resolve(ctx, head, r)
	}
	if err != nil {
		return head, chain.Point{}, err
	}
	if isOpen := head.Position > head.Sealed; r.wholeBlock && isOpen {
		r = blockRef{kind: byNumber, value: head.Block}
	}
	switch r.kind {
	case latest:
		at = head.Point()
	case pending:
		at = head.Pending()
	case byPosition:
		at, err = b.chain.PointAt(ctx, head, entry.Position(r.value))
	case byNumber:
		var span *chain.Span
		if span, err = b.span(ctx, head, r.value); err == nil {
			at = span.End()
		}
	}
	return head, at, err
}

// positionOf is point for a read that needs no block. Only history may still have the block of a position, even of the log's last.
func (b *backend) positionOf(ctx context.Context, r blockRef) (chain.Head, entry.Position, error) {
	if r.kind != byPosition {
		head, at, err := b.point(ctx, r)
		return head, at.Position, err
	}
	p := entry.Position(r.value)
	head, err := b.chain.HeadFor(ctx, p)
	return head, p, cmp.Or(err, head.Has(p))
}

// pointBefore returns the state just before a block's transaction.
func (b *backend) pointBefore(ctx context.Context, r blockRef, index uint64) (chain.Head, chain.Point, error) {
	if r.kind == byPosition || r.kind == pending {
		return chain.Head{}, chain.Point{}, jsonrpc.Errorf(jsonrpc.InvalidParams, "txIndex needs a block, and not a position or pending")
	}
	head, number, err := b.number(ctx, r)
	if err != nil {
		return head, chain.Point{}, err
	}
	span, err := b.span(ctx, head, number)
	if err != nil {
		return head, chain.Point{}, err
	}
	if index > uint64(span.Last+1-span.First) {
		return head, chain.Point{}, fmt.Errorf("transaction index %d out of range for block %d", index, number)
	}
	at := span.End()
	at.Position = span.First - 1 + entry.Position(max(index, 1)-1) // the opening transaction has no position
	return head, at, nil
}

// latestTries bounds how often one read begins at the end of the log.
const latestTries = 4

// whileLatest runs a read of the state that r names. If that is the latest, and is pruned
// while the read waits for a group, the read begins again at the new end of the log.
func whileLatest[T any](r *blockRef, read func() (T, error)) (T, error) {
	for kind, try := orLatest(r).kind, 1; ; try++ {
		result, err := read()
		if nodes.CodeOf(err) != nodes.Pruned || kind != latest && kind != pending || try == latestTries {
			return result, err
		}
	}
}

// span is for a block that has to exist.
func (b *backend) span(ctx context.Context, head chain.Head, number uint64) (*chain.Span, error) {
	span, err := b.chain.Span(ctx, head, number)
	if err != nil {
		return nil, err
	}
	if span == nil {
		return nil, errNoBlock
	}
	return span, nil
}

// compare orders r against a transaction's place. A tag equals every place.
func (r blockRef) compare(record *protocol.Record) int {
	switch r.kind {
	case byNumber:
		return cmp.Compare(r.value, record.Block)
	case byPosition:
		return cmp.Compare(r.value, uint64(record.Position))
	}
	return 0
}
