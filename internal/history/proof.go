package history

import (
	"context"
	"fmt"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// keepProof has the node bear witness to the last block that is sealed.
func (h *historian) keepProof(ctx context.Context) {
	for known := uint64(0); wait.For(ctx, h.round); {
		if last := h.catalog.End().LastBlock; last > known && h.prove(ctx, last) == nil { // or else at the next round
			known = last
		}
	}
}

// prove has the node bear witness to a sealed block.
func (h *historian) prove(ctx context.Context, block uint64) error {
	b, err := h.catalog.Block(ctx, block)
	if err == nil {
		h.env.Network.Reach(protocol.Proof{Seq: b.Seq, Hash: b.Hash, Tenure: b.Tenures.At(b.Seq), Position: b.Last, Block: b.Number, Time: b.Time})
	}
	return err
}

// compareBatch answers protocol.CompareBatch.
func (h *historian) compareBatch(ctx context.Context, p *protocol.Proof) (*protocol.CompareBatchReply, error) {
	if p.Seq == 0 || p.Log != h.env.Server.Log.Load() {
		return nil, rpc.Errorf(rpc.Invalid, "that is no batch of this log")
	}
	if p.Block > h.catalog.End().LastBlock {
		return nil, rpc.Errorf(rpc.NotReady, "history has not sealed block %d yet", p.Block)
	}
	side, err := h.catalog.Linked().SideOfHash(ctx, p.Block, p.Hash)
	if err == nil && side == segment.Unlinked {
		return nil, rpc.Errorf(rpc.Pruned, "history lacks the hash of batch %d", p.Seq)
	}
	return &protocol.CompareBatchReply{OtherSide: side == segment.OtherSide}, err
}

// checkEnd returns entry.ErrFork if the relays go on from another batch than the last that is sealed. All that the node
// serves is linked to that batch. If no relay has the next one yet, the node's proof stops a log that has gone back.
func (h *historian) checkEnd(ctx context.Context) error {
	last := h.catalog.End()
	if last.LastBlock == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	end, err := h.catalog.EndOf(ctx, last)
	if err != nil { // the writer will say what is wrong
		return nil
	}
	if goesOn, other := h.askAbout(end); !goesOn && other != "" {
		return fmt.Errorf("%w: %s in %v is of another side than the log of %s", entry.ErrFork, last.Name(), h.store, other)
	}
	return nil
}

// anchor has the relays link the blocks that damage has cut off from the last segment.
func (h *historian) anchor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	h.catalog.Anchor(ctx, func(end *segment.Block) bool {
		goesOn, _ := h.askAbout(end)
		return goesOn
	})
}

// askAbout reports whether some relay's log goes on from a block's last batch. It also names a relay whose log goes on from another.
func (h *historian) askAbout(end *segment.Block) (goesOn bool, other string) {
	for name, reply := range health.AskAll(h.env.Network.Relays(), protocol.Tail, &protocol.TailRequest{After: end.Seq}) {
		if len(reply.Batches) == 0 {
			continue
		}
		switch next, err := reply.Batches[0].Parse(); {
		case err != nil:
		case next.Header.Parent == end.Hash:
			goesOn = true
		default:
			other = name
		}
	}
	return goesOn, other
}
