package history

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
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
