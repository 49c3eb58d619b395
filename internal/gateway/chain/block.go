package chain

import (
	"context"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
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
	First, Last entry.Position
}

// End is the point after the block.
func (s *Span) End() Point { return Point{s.Last, s.Number, s.Time} }

// A Block is a span with its transactions. It is shared, and must not be changed.
type Block struct {
	Span
	Transactions []protocol.Summary
	GasUsed      uint64
	Digest       common.Hash // of the transactions' hashes, in order
}

// Span returns a block's bounds, once it is sealed. It asks no host.
func (c *Chain) Span(ctx context.Context, head Head, number uint64) (*Span, error) {
	if number > head.Block {
		return nil, nil
	}
	if block, ok := c.blocks.Get(number); ok {
		return &block.Span, nil
	}
	reply, err := c.describe(ctx, &protocol.BlockRequest{Seq: head.Seq, Number: number})
	if err != nil {
		return nil, err
	}
	return &Span{reply.Number, reply.Time, reply.First, reply.Last}, nil
}

// Block returns a block, once it is sealed, without its transactions' signed bytes.
func (c *Chain) Block(ctx context.Context, head Head, number uint64) (*Block, error) {
	if number > head.Block {
		return nil, nil
	}
	if block, ok := c.blocks.Get(number); ok {
		return block, nil
	}
	loaded := c.loading.DoChan(strconv.FormatUint(number, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), loadTimeout) // others may be waiting too
		defer cancel()
		block, err := c.load(ctx, &protocol.BlockRequest{Seq: head.Seq, Number: number, List: true})
		if err == nil {
			c.blocks.Add(number, block)
		}
		return block, err
	})
	select {
	case result := <-loaded:
		return result.Val.(*Block), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// FullBlock is Block with the signed bytes.
func (c *Chain) FullBlock(ctx context.Context, head Head, number uint64) (*Block, error) {
	if number > head.Block {
		return nil, nil
	}
	return c.load(ctx, &protocol.BlockRequest{Seq: head.Seq, Number: number, List: true, Raw: true})
}

func (c *Chain) load(ctx context.Context, request *protocol.BlockRequest) (*Block, error) {
	reply, err := c.describe(ctx, request)
	if err != nil {
		return nil, err
	}
	block := &Block{Span: Span{reply.Number, reply.Time, reply.First, reply.Last}}
	if block.Transactions, err = c.settle(ctx, reply.Entries); err != nil {
		return nil, err
	}
	digest := crypto.NewKeccakState()
	for _, tx := range block.Transactions {
		block.GasUsed += tx.GasUsed
		digest.Write(tx.Hash[:])
	}
	block.Digest = common.Hash(digest.Sum(nil))
	return block, nil
}

func (c *Chain) describe(ctx context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
	if request.Number == 0 && request.At == 0 {
		return &protocol.BlockReply{First: 1}, nil // genesis
	}
	return peers.Ask(ctx, c.network.Relays(), protocol.Block, request, slowPatience)
}
