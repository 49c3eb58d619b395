package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/platform/wait"
)

const pollEvery = 2 * time.Millisecond

// watchBlocks confirms a transaction as soon as a block lists its hash. This is for nodes other than Weft,
// and flatters them: serving receipts slows them down badly, so those are fetched after the load, untimed.
func (c *courier) watchBlocks() error {
	var last hexutil.Uint64
	if err := c.CallContext(c.ctx, &last, "eth_blockNumber"); err != nil {
		return fmt.Errorf("eth_blockNumber: %w", err)
	}
	go func() {
		for c.ctx.Err() == nil {
			var block *struct{ Transactions []common.Hash }
			if c.CallContext(c.ctx, &block, "eth_getBlockByNumber", last+1, false) != nil || block == nil {
				wait.For(c.ctx, pollEvery)
				continue
			}
			last++
			for i, hash := range block.Transactions {
				if f := c.takeByHash(hash); f != nil {
					c.confirm(f, Answer{Position: uint64(last)<<indexBits | uint64(i)}, false)
				}
			}
		}
	}()
	return nil
}

func (c *courier) takeByHash(hash common.Hash) *flight {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.byHash[hash]
	if f != nil && c.ctx.Err() == nil {
		delete(c.byHash, hash)
		c.owed = append(c.owed, &flight{index: f.index, hash: hash})
	}
	return f
}

// settle stops the courier and fetches the receipts that it lacks. A transaction that was never
// confirmed may have run all the same: it stays a failure, but the replay needs it.
func (c *courier) settle(ctx context.Context) (err error) {
	c.mu.Lock()
	c.stop()
	missing := slices.AppendSeq(c.owed, maps.Values(c.flying))
	c.mu.Unlock()

	if c.blockReceipts {
		if missing, err = c.fetchByBlock(ctx, missing); err != nil {
			return err
		}
	}
	fetches, fetchCtx := errgroup.WithContext(ctx)
	fetches.SetLimit(64)
	for _, f := range missing {
		fetches.Go(func() error {
			answer, err := c.fetchReceipt(fetchCtx, f.hash)
			c.mu.Lock()
			defer c.mu.Unlock()
			r := &c.records[f.index]
			if err == nil {
				r.Answer, r.hasReceipt = answer, true
			} else if r.confirmed || !errors.Is(err, errNoReceipt) {
				return fmt.Errorf("fetching the receipt of %v: %w", f.hash, err)
			}
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	return c.dateReceipts(ctx)
}

// fetchByBlock gets the receipts of the flights that a block has listed, and returns the other flights.
func (c *courier) fetchByBlock(ctx context.Context, flights []*flight) (others []*flight, err error) {
	var (
		block    uint64
		receipts []json.RawMessage // of that block
	)
	slices.SortFunc(flights, func(a, b *flight) int { return cmp.Compare(c.records[a.index].Position, c.records[b.index].Position) })
	for _, f := range flights {
		r := &c.records[f.index]
		if !r.confirmed {
			others = append(others, f)
			continue
		}
		if block != r.Position>>indexBits {
			block = r.Position >> indexBits
			if err := c.CallContext(ctx, &receipts, "eth_getBlockReceipts", hexutil.Uint64(block)); err != nil {
				return nil, fmt.Errorf("fetching the receipts of block %d: %w", block, err)
			}
		}
		index := int(r.Position - block<<indexBits)
		if index >= len(receipts) {
			return nil, fmt.Errorf("block %d lists %v, but has no receipt of it", block, f.hash)
		}
		if r.Answer, err = ParseReceipt(receipts[index], f.hash); err != nil {
			return nil, err
		}
		r.hasReceipt = true
	}
	return others, nil
}

// dateReceipts gives a time to the receipts that came without one.
func (c *courier) dateReceipts(ctx context.Context) error {
	times := map[uint32]uint32{}
	for i := range c.records {
		r := &c.records[i]
		if !r.hasReceipt || r.Time != 0 {
			continue
		}
		if times[r.Block] == 0 {
			var block struct{ Timestamp hexutil.Uint64 }
			if err := c.CallContext(ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(r.Block), false); err != nil {
				return fmt.Errorf("fetching block %d: %w", r.Block, err)
			}
			times[r.Block] = uint32(block.Timestamp)
		}
		r.Time = times[r.Block]
	}
	return nil
}

func (e *endpoint) fetchReceipt(ctx context.Context, hash common.Hash) (Answer, error) {
	var text json.RawMessage
	if err := e.CallContext(ctx, &text, "eth_getTransactionReceipt", hash); err != nil {
		return Answer{}, err
	}
	return ParseReceipt(text, hash)
}
