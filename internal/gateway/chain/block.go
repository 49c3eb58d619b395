package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// Every client asks for the latest blocks, and a busy one lists thousands of entries.
	cachedBlocks = 128
	loadTimeout  = 30 * time.Second
)

// A Span is a sealed block's stretch of the log. Last is First-1 if it is empty.
type Span struct {
	Number      uint64
	Time        uint64
	Ancestry    entry.Ancestry
	First, Last entry.Position
}

// End is the point after the block.
func (s *Span) End() Point { return Point{s.Last, s.Number, s.Time, s.Ancestry} }

func spanOf(b *protocol.BlockReply) Span { return Span{b.Number, b.Time, b.Ancestry, b.First, b.Last} }

// A Block is a span with its transactions, each at its index: the opening system transaction,
// and then one for each position. It is shared, and must not be changed.
type Block struct {
	Span
	Transactions []protocol.Summary
	GasUsed      uint64
}

// Span returns a block's bounds, once it is sealed. It asks no host.
// The open block ends after the head, so the placement and the list of nodes are brought up to its end.
func (c *Chain) Span(ctx context.Context, head Head, number uint64) (*Span, error) {
	if number > head.Block {
		return nil, nil
	}
	if block, ok := c.blocks.Get(number); ok {
		return &block.Span, c.network.Cover(ctx, block.Last)
	}
	reply, err := c.describe(ctx, &protocol.BlockRequest{Seq: head.Seq, Number: number})
	if err != nil {
		return nil, err
	}
	return new(spanOf(reply)), c.network.Cover(ctx, reply.Last)
}

// AwaitEnd returns once a block that has begun takes no more transactions. An answer that names the newest
// block comes after it, so that a client which goes on from the next block misses nothing. It asks no host.
func (c *Chain) AwaitEnd(ctx context.Context, head Head, number uint64) error {
	if number <= head.LastSealed() {
		return nil
	}
	_, err := shared(ctx, &c.ending, number, func(ctx context.Context) (*protocol.BlockReply, error) {
		return c.describe(ctx, &protocol.BlockRequest{Seq: head.Seq, Number: number})
	})
	return err
}

// shared has all who ask about a block at the same time wait for one question, which outlasts any of them.
func shared[T any](ctx context.Context, questions *singleflight.Group, number uint64, ask func(context.Context) (*T, error)) (*T, error) {
	answered := questions.DoChan(strconv.FormatUint(number, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
		defer cancel()
		return ask(ctx)
	})
	select {
	case result := <-answered:
		return result.Val.(*T), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Block returns a block, once it is sealed, without its transactions' signed bytes.
func (c *Chain) Block(ctx context.Context, head Head, number uint64) (*Block, error) {
	if number > head.Block {
		return nil, nil
	}
	if block, ok := c.blocks.Get(number); ok {
		return block, nil
	}
	request := &protocol.BlockRequest{Seq: head.Seq, Number: number, List: true}
	if isOld(head, number) { // all clients share the loads of recent blocks, but this one is the caller's own
		block, err := c.loadInTurn(ctx, head, request, 0)
		if err == nil {
			c.blocks.Add(number, block)
		}
		return block, err
	}
	return shared(ctx, &c.loading, number, func(ctx context.Context) (*Block, error) {
		block, err := c.load(ctx, request)
		if err == nil {
			c.blocks.Add(number, block)
		}
		return block, err
	})
}

// FullBlock is Block with the signed bytes.
func (c *Chain) FullBlock(ctx context.Context, head Head, number uint64) (*Block, error) {
	return c.FullBlockWithin(ctx, head, number, limits.ListBytes)
}

// ErrLargeBlock means that a block's signed bytes must be fetched in parts, by WithRaw.
var ErrLargeBlock = errors.New("the block's transactions are too large to be fetched together")

// FullBlockWithin is FullBlock for one that has at most so many signed bytes, and room for them in the context's reply.
func (c *Chain) FullBlockWithin(ctx context.Context, head Head, number uint64, rawBytes int) (*Block, error) {
	if number > head.Block {
		return nil, nil
	}
	block, err := c.loadInTurn(ctx, head, &protocol.BlockRequest{Seq: head.Seq, Number: number, List: true, Raw: true}, rawBytes)
	if limit, _ := errors.AsType[share.LimitError](err); limit.Bytes > 0 || rpc.CodeOf(err) == rpc.Invalid { // as relays and history say of a long list
		err = ErrLargeBlock
	}
	return block, err
}

// WithRaw returns a copy of some of a block's transactions, with their signed bytes. It finds each by its hash.
func (c *Chain) WithRaw(ctx context.Context, transactions []protocol.Summary) ([]protocol.Summary, error) {
	transactions = slices.Clone(transactions)
	return transactions, each(ctx, len(transactions), func(ctx context.Context, i int) error {
		s := &transactions[i]
		if len(s.Raw) > 0 { // a system transaction
			return nil
		}
		attempts, err := c.Attempts(ctx, s.Hash)
		if len(attempts) == 0 {
			return cmp.Or(err, fmt.Errorf("transaction %v of block %d can't be found", s.Hash, s.Place.Block))
		}
		last := attempts[len(attempts)-1]
		s.Raw, s.Delegations = last.Raw, last.Delegations
		return nil
	})
}

func isOld(head Head, number uint64) bool { return number+cachedBlocks <= head.Block }

func (c *Chain) load(ctx context.Context, request *protocol.BlockRequest) (*Block, error) {
	reply, err := c.describe(ctx, request)
	if err != nil {
		return nil, err
	}
	return c.complete(ctx, request.Seq, reply)
}

func rawBytesOf(reply *protocol.BlockReply) (bytes int) {
	for i := range reply.Entries {
		bytes += len(reply.Entries[i].Raw)
	}
	return bytes
}

// complete gives a listed block its verdicts and its system transactions.
func (c *Chain) complete(ctx context.Context, seq uint64, reply *protocol.BlockReply) (*Block, error) {
	if err := share.Reserve(ctx, 2*rawBytesOf(reply)); err != nil {
		return nil, err
	}
	block := &Block{Span: spanOf(reply)}
	if block.Number <= c.GenesisBlock {
		return block, nil
	}
	unnoted, err := c.fillVerdicts(ctx, reply.Entries)
	if err != nil {
		return nil, err
	}
	if err := c.awaitVoids(ctx, seq, unnoted); err != nil {
		return nil, err
	}
	opening := entry.Place{Position: block.First - 1, Block: block.Number, Time: block.Time, Ancestry: block.Ancestry}
	block.Transactions = append(make([]protocol.Summary, 0, 1+len(reply.Entries)), system(entry.Opening(block.Number, block.Ancestry), opening))
	block.GasUsed = entry.OpeningOutcome(&opening).GasUsed
	block.Transactions[0].GasUsed = block.GasUsed
	for _, s := range reply.Entries {
		if s.Verdict == entry.Void {
			s = system(entry.Voided(s.Place.Rules, s.Place.Position), s.Place)
		}
		block.Transactions, block.GasUsed = append(block.Transactions, s), block.GasUsed+s.GasUsed
	}
	return block, nil
}

func (c *Chain) describe(ctx context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
	if request.Number <= c.GenesisBlock && request.At == 0 {
		if err := c.CheckOwn(request.Number); err != nil {
			return nil, err
		}
		return protocol.BlockBeforeLog(request.Number, c.GenesisBlock)
	}
	reply, old, err := peers.AskLog(ctx, c.network, protocol.Block, request, slowPatience)
	if old && err == nil {
		c.network.NoteInHistory(reply.Number, reply.Last)
	}
	return reply, err
}
