// Package chain reads the log as a chain of blocks, transactions and events.
//
// Everything that it returns is final. A void attempt shows as a system transaction, a block is
// described only once it is sealed, and every answer covers all that was saved
// before the question. Where something does not exist, the answer is nil.
package chain

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// A relay may have a block's seal to wait for, and a host a page of events to read.
	slowPatience = 10 * peers.Patience
	// askedAtOnce bounds the questions that one read has open.
	askedAtOnce = 256
	// verdictWait is how long Verdict waits for an outcome.
	verdictWait = 500 * time.Millisecond
)

// A Chain is safe for concurrent use.
type Chain struct {
	// GenesisBlock is the cluster file's. Set it before the first use.
	GenesisBlock uint64

	network    *peers.Network
	blocks     *lru.Cache[uint64, *Block]
	loading    singleflight.Group
	ending     singleflight.Group // see AwaitEnd
	rebuilding *share.Turns
	stretches  *stretches
	stalledAt  sync.Map // when each group was last found to have stalled
	work       *share.Work
	lookups    *share.Work // an account of their own, so that no receipt waits for its client's searches
	receipts   *share.Work // likewise, for their outcomes that may be large
}

// New returns the chain of a network. It charges each costly read to the client that its context names.
func New(n *peers.Network, work *share.Work) *Chain {
	return &Chain{
		network: n, blocks: lru.NewCache[uint64, *Block](cachedBlocks), stretches: newStretches(),
		rebuilding: share.NewTurns(rebuiltAtOnce), work: work, lookups: share.NewWork(lookupsAtOnce), receipts: share.NewWork(receiptsAtOnce),
	}
}

// A Head is the end of the log, as a quorum confirmed it.
type Head struct{ protocol.Head }

// Head covers everything saved before the call.
func (c *Chain) Head(ctx context.Context) (Head, error) {
	head, err := c.network.Latest(ctx)
	if err != nil {
		return Head{}, err
	}
	if head.Block < c.GenesisBlock { // a cursor that began here would wait for block 1
		return Head{}, rpc.Errorf(rpc.NotReady, "the log has not begun its first block")
	}
	if h := (Head{*head}); h.Number() < c.Earliest() { // "latest" would be the old chain's last block
		if err := c.AwaitEnd(ctx, h, h.Block); err != nil {
			return Head{}, err
		}
		return c.Head(ctx)
	}
	return Head{*head}, nil
}

// HeadFor covers a position if that is saved. For a recent one it takes no round trip.
func (c *Chain) HeadFor(ctx context.Context, p entry.Position) (Head, error) {
	if head, ok := c.network.HeadAround(p); ok {
		return Head{head}, nil
	}
	return c.Head(ctx)
}

// Number is the latest block's. The open block counts once it has an entry, so
// that the number is never below a receipt's.
func (h Head) Number() uint64 {
	if h.Position > h.Sealed || h.Block == 0 {
		return h.Block
	}
	return h.Block - 1
}

// LastSealed is the last block that takes no more transactions. A feed of blocks begins after it, so that it has all that is sent later.
func (h Head) LastSealed() uint64 { return max(h.Block, 1) - 1 }

// Has returns an error unless the position is saved.
func (h Head) Has(p entry.Position) error {
	if p > h.Position {
		return fmt.Errorf("position %d is beyond the end of the log, %d", p, h.Position)
	}
	return nil
}

// A Point is a position with the block that a call there sees.
type Point struct {
	Position entry.Position
	Block    uint64
	Time     uint64
	Ancestry entry.Ancestry
}

// Point returns the head's position in the latest block.
func (h Head) Point() Point {
	if h.Number() == h.Block {
		return h.Pending()
	}
	parent := h.Ancestry.Parent()
	return Point{h.Position, h.Number(), parent.Time(), parent}
}

// Pending returns the head's position in the open block.
func (h Head) Pending() Point { return Point{h.Position, h.Block, h.Time, h.Ancestry} }

// PointAt returns the point of a saved position.
func (c *Chain) PointAt(ctx context.Context, head Head, p entry.Position) (Point, error) {
	switch {
	case p == 0 || p > head.Position:
		return Point{Block: c.GenesisBlock, Ancestry: entry.GenesisAncestry(c.GenesisBlock)}, head.Has(p)
	case p > head.Sealed:
		return Point{p, head.Block, head.Time, head.Ancestry}, nil
	}
	if around, ok := c.network.HeadAround(p); ok {
		return Point{p, around.Block, around.Time, around.Ancestry}, nil
	}
	block, err := c.blockAt(ctx, &protocol.BlockRequest{Seq: head.Seq, At: p, Open: true})
	if err != nil {
		return Point{}, err
	}
	return Point{p, block.Number, block.Time, block.Ancestry}, nil
}

// Attempts returns a transaction's attempts, oldest first. All but the last are void. They may take megabytes, which a caller that waits must count.
func (c *Chain) Attempts(ctx context.Context, hash common.Hash) ([]*entry.Entry, error) {
	head, err := c.Head(ctx)
	if err != nil {
		return nil, err
	}
	return c.network.FindVia(head.Seq, hash, func(old bool, ask peers.Lookup) (*protocol.EntriesReply, error) {
		if old { // history may be away, and a recent system transaction is no user's
			reply, err := peers.Ask(ctx, c.network.Relays(), protocol.Locate, &protocol.FindRequest{Seq: head.Seq, Hash: hash}, peers.Patience)
			if err == nil && reply.Found {
				return new(protocol.EntriesReply), nil
			}
		}
		return LookUp(ctx, c.lookups, old, ask)
	})
}

// LastAttempt returns a transaction's, without its claims, or nil. The rest counts against the client until the context ends.
func (c *Chain) LastAttempt(ctx context.Context, hash common.Hash) (*entry.Entry, error) {
	attempts, err := c.Attempts(ctx, hash)
	if len(attempts) == 0 {
		return nil, err
	}
	last := *attempts[len(attempts)-1]
	last.Claims = nil
	if err := share.HoldUntilDone(ctx, last.Size()); err != nil {
		return nil, err
	}
	return &last, nil
}

// Transaction returns what LastAttempt does, with its outcome unless that is void.
func (c *Chain) Transaction(ctx context.Context, hash common.Hash) (*entry.Entry, *entry.Outcome, error) {
	last, err := c.LastAttempt(ctx, hash)
	if last == nil {
		return nil, nil, err
	}
	outcome, err := c.outcomeAt(ctx, c.receipts, last)
	if err != nil {
		return nil, nil, err
	}
	if outcome.Verdict == entry.Void {
		return last, nil, nil
	}
	if err := ReserveReceipt(ctx, outcome.Output, outcome.Logs); err != nil {
		return nil, nil, err
	}
	return last, outcome, nil
}

// Verdict returns an entry's, or 0 if it has none yet. If the outcome is slow to come, the entry's block says whether it is settled.
func (c *Chain) Verdict(ctx context.Context, e *entry.Entry) (entry.Verdict, error) {
	brief, cancel := context.WithTimeout(ctx, verdictWait)
	defer cancel()
	if outcome, err := c.Outcome(brief, e); err == nil {
		return outcome.Verdict, nil
	}
	head, err := c.Head(ctx)
	if err != nil {
		return 0, err
	}
	block, err := c.describeInTurn(ctx, c.work, blocks{isOld(head, e.Block)}, &protocol.BlockRequest{Seq: head.Seq, Number: e.Block, Open: true, List: true})
	if err != nil {
		return 0, err
	}
	return block.Entries[e.Position-block.First].Verdict, nil
}

// Outcomes returns what keep makes of the outcome of each entry. It calls that for several at once, and not for a system transaction.
func (c *Chain) Outcomes(ctx context.Context, entries []protocol.Summary, keep func(i int, whole *entry.Outcome) *entry.Outcome) ([]*entry.Outcome, error) {
	outcomes := make([]*entry.Outcome, len(entries))
	return outcomes, each(ctx, len(entries), func(ctx context.Context, i int) (err error) {
		if s := &entries[i]; s.Sender == entry.SystemAddress && s.Place.Index == 0 {
			outcomes[i] = entry.OpeningOutcome(&s.Place)
			return nil
		} else if s.Sender == entry.SystemAddress {
			outcomes[i] = &entry.Outcome{Position: s.Place.Position, Verdict: s.Verdict}
			return nil
		}
		if outcomes[i], err = c.network.Outcome(ctx, &entries[i].Place); err != nil {
			return err
		}
		outcomes[i] = keep(i, outcomes[i])
		return ReserveReceipt(ctx, outcomes[i].Output, outcomes[i].Logs)
	})
}

// ReserveReceipt makes room in the reply for the part of a receipt that may be large.
func ReserveReceipt(ctx context.Context, output []byte, logs []entry.Log) error {
	return share.Reserve(ctx, ReceiptBytes(output, logs))
}

// ReceiptBytes bounds that part's JSON.
func ReceiptBytes(output []byte, logs []entry.Log) int {
	return 2 * (len(output) + entry.SizeOfLogs(logs))
}

// fillVerdicts fills in the verdicts that the log has not noted yet, and returns the voids among those.
func (c *Chain) fillVerdicts(ctx context.Context, entries []protocol.Summary) (voids []*entry.Place, _ error) {
	var unsettled []*protocol.Summary
	for i := range entries {
		if entries[i].Verdict == 0 {
			unsettled = append(unsettled, &entries[i])
		}
	}
	err := each(ctx, len(unsettled), func(ctx context.Context, i int) error {
		outcome, err := c.network.Outcome(ctx, &unsettled[i].Place)
		if err == nil {
			unsettled[i].Verdict, unsettled[i].GasUsed = outcome.Verdict, outcome.GasUsed
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, s := range unsettled {
		if s.Verdict == entry.Void {
			voids = append(voids, &s.Place)
		}
	}
	return voids, nil
}

// each runs ask for 0 to n-1, concurrently, until one fails.
func each(ctx context.Context, n int, ask func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askedAtOnce)
	for i := range n {
		group.Go(func() error { return ask(ctx, i) })
	}
	return group.Wait()
}
