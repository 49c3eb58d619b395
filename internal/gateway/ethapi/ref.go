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
	ErrNoTransaction = errors.New("transaction not found")
)

// A Position is written in hex, like any quantity, or as a JSON number.
type Position uint64

// UnmarshalJSON implements json.Unmarshaler.
func (p *Position) UnmarshalJSON(data []byte) error {
	if string(data) == `""` { // go-ethereum would take it for 0
		return errors.New("a position can't be empty")
	}
	return (*gethmath.HexOrDecimal64)(p).UnmarshalJSON(data)
}

// A BlockRef is a block parameter: a tag, a number, a hash, one of EIP-1898's
// objects or {"position": …}. The zero value is "latest".
type BlockRef struct {
	Kind  refKind
	Value uint64
	hash  common.Hash
	// WholeBlock marks "safe" and "finalized". They name the latest block too, since everything served is final, but only the state at its end.
	WholeBlock bool
}

type refKind uint8

const (
	Latest refKind = iota
	Pending
	ByNumber
	ByPosition
	byHash   // until it is resolved
	earliest // likewise
)

// UnmarshalJSON implements json.Unmarshaler.
func (r *BlockRef) UnmarshalJSON(data []byte) error {
	if len(data) > 0 && data[0] == '{' {
		var object struct{ Position, BlockNumber, BlockHash json.RawMessage }
		if err := json.Unmarshal(data, &object); err != nil {
			return err
		}
		if object.Position != nil {
			if object.BlockNumber != nil || object.BlockHash != nil {
				return errors.New("give a position or a block, not both")
			}
			r.Kind = ByPosition
			return (*Position)(&r.Value).UnmarshalJSON(object.Position)
		}
	}
	var block rpc.BlockNumberOrHash
	if err := block.UnmarshalJSON(data); err != nil {
		return err
	}
	switch number, hash := block.BlockNumber, block.BlockHash; {
	case hash != nil:
		*r = HashRef(*hash)
	case number == nil:
		return errors.New("give a blockNumber, a blockHash or a position")
	case *number == rpc.PendingBlockNumber:
		r.Kind = Pending
	case *number == rpc.SafeBlockNumber, *number == rpc.FinalizedBlockNumber:
		r.WholeBlock = true
	case *number == rpc.EarliestBlockNumber:
		r.Kind = earliest
	case *number >= 0:
		*r = BlockRef{Kind: ByNumber, Value: uint64(*number)}
	}
	return nil
}

func HashRef(hash common.Hash) BlockRef { return BlockRef{Kind: byHash, hash: hash} }

// resolve turns "earliest" into a number, and a hash into its block's number or, if it is no block's, into one that no block will have.
func (b *Backend) resolve(ctx context.Context, head chain.Head, r BlockRef) (BlockRef, error) {
	if r.Kind == earliest {
		return BlockRef{Kind: ByNumber, Value: b.Chain.Earliest()}, nil
	}
	if r.Kind != byHash {
		return r, nil
	}
	number, found, err := b.Chain.NumberOf(ctx, head, r.hash)
	if !found {
		number = math.MaxUint64
	}
	return BlockRef{Kind: ByNumber, Value: number}, err
}

// resolveKnown is resolve for the end of a range, where such a number would mean a block that is yet to come.
func (b *Backend) resolveKnown(ctx context.Context, head chain.Head, r BlockRef) (BlockRef, error) {
	resolved, err := b.resolve(ctx, head, r)
	if err == nil && r.Kind == byHash && resolved.Value == math.MaxUint64 {
		err = errNoBlock
	}
	return resolved, err
}

func OrLatest(r *BlockRef) BlockRef {
	if r == nil {
		return BlockRef{}
	}
	return *r
}

// WholeIfLatest is OrLatest for an answer that tells of its block, which must then take no more transactions.
func WholeIfLatest(r *BlockRef) BlockRef {
	ref := OrLatest(r)
	ref.WholeBlock = ref.WholeBlock || ref.Kind == Latest
	return ref
}

// NumberOf returns the head, and the block that r names, which may lie beyond it.
func (b *Backend) NumberOf(ctx context.Context, r BlockRef) (chain.Head, uint64, error) {
	head, err := b.Chain.Head(ctx)
	if err == nil {
		r, err = b.resolve(ctx, head, r)
	}
	if err != nil {
		return head, 0, err
	}
	switch r.Kind {
	case ByNumber:
		return head, r.Value, b.Chain.CheckOwn(r.Value)
	case ByPosition:
		at, err := b.Chain.PointAt(ctx, head, entry.Position(r.Value))
		return head, at.Block, cmp.Or(err, b.Chain.CheckOwn(at.Block))
	}
	return head, head.Number(), nil
}

// PointOf returns the head, and the state that r names.
func (b *Backend) PointOf(ctx context.Context, r BlockRef) (head chain.Head, at chain.Point, err error) {
	if r.Kind == ByPosition {
		head, err = b.Chain.HeadFor(ctx, entry.Position(r.Value))
	} else {
		head, err = b.Chain.Head(ctx)
	}
	if err == nil {
		r, err = b.resolve(ctx, head, r)
	}
	if err != nil {
		return head, chain.Point{}, err
	}
	if isOpen := head.Position > head.Sealed; r.WholeBlock && isOpen {
		r = BlockRef{Kind: ByNumber, Value: head.Block}
	}
	switch r.Kind {
	case Latest:
		at = head.Point()
	case Pending:
		at = head.Pending()
	case ByPosition:
		at, err = b.Chain.PointAt(ctx, head, entry.Position(r.Value))
	case ByNumber:
		var span *chain.Span
		if span, err = b.SpanOf(ctx, head, r.Value); err == nil {
			at = span.End()
		}
	}
	return head, at, err
}

// PositionOf is point for a read that needs no block. Only history may still have the block of a position, even of the log's last.
func (b *Backend) PositionOf(ctx context.Context, r BlockRef) (chain.Head, entry.Position, error) {
	if r.Kind != ByPosition {
		head, at, err := b.PointOf(ctx, r)
		return head, at.Position, err
	}
	p := entry.Position(r.Value)
	head, err := b.Chain.HeadFor(ctx, p)
	return head, p, cmp.Or(err, head.Has(p))
}

// PointBefore returns the state just before a block's transaction.
func (b *Backend) PointBefore(ctx context.Context, r BlockRef, index uint64) (chain.Head, chain.Point, error) {
	if r.Kind == ByPosition || r.Kind == Pending {
		return chain.Head{}, chain.Point{}, jsonrpc.Errorf(jsonrpc.InvalidParams, "txIndex needs a block, and not a position or pending")
	}
	head, number, err := b.NumberOf(ctx, r)
	if err != nil {
		return head, chain.Point{}, err
	}
	span, err := b.SpanOf(ctx, head, number)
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

// WhileLatest runs a read of the state that r names. If that is the latest, and is pruned
// while the read waits for a group, the read begins again at the new end of the log.
func WhileLatest[T any](r *BlockRef, read func() (T, error)) (T, error) {
	for kind, try := OrLatest(r).Kind, 1; ; try++ {
		result, err := read()
		if nodes.CodeOf(err) != nodes.Pruned || kind != Latest && kind != Pending || try == latestTries {
			return result, err
		}
	}
}

// SpanOf is for a block that has to exist.
func (b *Backend) SpanOf(ctx context.Context, head chain.Head, number uint64) (*chain.Span, error) {
	span, err := b.Chain.Span(ctx, head, number)
	if err != nil {
		return nil, err
	}
	if span == nil {
		return nil, errNoBlock
	}
	return span, nil
}

// compare orders r against a transaction's place. A tag equals every place.
func (r BlockRef) compare(record *protocol.Record) int {
	switch r.Kind {
	case ByNumber:
		return cmp.Compare(r.Value, record.Block)
	case ByPosition:
		return cmp.Compare(r.Value, uint64(record.Position))
	}
	return 0
}
