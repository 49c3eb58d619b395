package history

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

// keepProof has the node bear witness to the last block that is sealed.
func (h *historian) keepProof(ctx context.Context) {
	for known := uint64(0); wait.For(ctx, h.round); {
		last := h.catalog.End().LastBlock
		if last <= known {
			continue
		}
		if b, err := h.catalog.Block(ctx, last); err == nil { // or else at the next round
			h.env.Network.Reach(protocol.Proof{Seq: b.Seq, Hash: b.Hash, Position: b.Last, Block: b.Number, Time: b.Time})
			known = last
		}
	}
}
