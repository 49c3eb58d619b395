package chain

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// settlementPoll is about how long a gateway takes to note a void in the log.
const settlementPoll = 5 * time.Millisecond

// Hashes returns the hashes of some blocks from first on, which must not be beyond the head.
func (c *Chain) Hashes(ctx context.Context, head Head, first uint64) ([]common.Hash, error) {
	ancestry := head.Ancestry
	if last := first + entry.AncestryDepth; last < head.Block {
		span, err := c.Span(ctx, head, last)
		if err != nil {
			return nil, err
		}
		ancestry = span.Ancestry
	}
	oldest, hashes := ancestry.Hashes()
	return hashes[first-oldest:], nil
}

// NumberOf returns the number of the block that has a hash.
func (c *Chain) NumberOf(ctx context.Context, head Head, hash common.Hash) (number uint64, found bool, err error) {
	oldest, recent := head.Ancestry.Hashes()
	if i := slices.Index(recent, hash); i >= 0 {
		return oldest + uint64(i), true, nil
	}
	if hash == entry.GenesisAncestry(c.GenesisBlock).Hash() {
		return c.GenesisBlock, true, nil
	}
	if number, found, err = c.locate(ctx, head.Seq, hash); !found {
		return 0, false, err
	}
	// The hash may be a system transaction's.
	block, err := c.describe(ctx, &protocol.BlockRequest{Seq: head.Seq, Number: number, Open: true})
	return number, err == nil && block.Ancestry.Hash() == hash, err
}

// SystemTransaction returns the one with a hash, with its signed bytes.
func (c *Chain) SystemTransaction(ctx context.Context, hash common.Hash) (*protocol.Summary, error) {
	head, err := c.Head(ctx)
	if err != nil {
		return nil, err
	}
	number, found, err := c.locate(ctx, head.Seq, hash)
	if !found {
		return nil, err
	}
	block, err := c.Block(ctx, head, number)
	if block == nil {
		return nil, err
	}
	if i := slices.IndexFunc(block.Transactions, func(s protocol.Summary) bool { return s.Hash == hash }); i >= 0 {
		return &block.Transactions[i], nil
	}
	return nil, nil
}

// locate finds a block by its own hash or by that of one of its system transactions.
func (c *Chain) locate(ctx context.Context, seq uint64, hash common.Hash) (number uint64, found bool, err error) {
	reply, err := c.network.Locate(ctx, seq, hash)
	if err != nil {
		return 0, false, err
	}
	return reply.Block, reply.Found, nil
}

// awaitVoids waits until the log has noted these voids. Only then do relays know their
// system transactions' hashes, and a block must not list a hash that nobody can look up.
func (c *Chain) awaitVoids(ctx context.Context, seq uint64, voids []*entry.Place) error {
	return each(ctx, len(voids), func(ctx context.Context, i int) error {
		for hash, pause := entry.Voided(voids[i].Rules, voids[i].Position).Hash, settlementPoll; ; pause = min(2*pause, entry.BlockInterval) {
			// The void is recent, so history, which may be away, is not asked.
			reply, err := peers.Ask(ctx, c.network.Relays(), protocol.Locate, &protocol.FindRequest{Seq: seq, Hash: hash}, peers.Patience)
			if err != nil || reply.Found {
				return err
			}
			if !wait.For(ctx, pause) {
				return ctx.Err()
			}
		}
	})
}

func system(tx entry.SystemTransaction, place entry.Place) protocol.Summary {
	return protocol.Summary{Place: place, Hash: tx.Hash, Sender: entry.SystemAddress, Raw: tx.Raw, Verdict: entry.Committed}
}
