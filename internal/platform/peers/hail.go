package peers

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

const (
	hailEvery = 250 * time.Millisecond
	// HailLasts is how long a hail shows that a link works.
	HailLasts = 6 * hailEvery
)

// Hail keeps telling each sequencer that this gateway reaches it, until the context ends.
func (n *Network) Hail(ctx context.Context) {
	for range wait.Every(ctx, hailEvery) {
		for _, m := range n.WithRole(cluster.Sequencer) {
			_, answered := m.Report()
			go func() {
				ctx, cancel := context.WithTimeout(ctx, HailLasts)
				defer cancel()
				_, _ = protocol.Hail.Call(ctx, m.Peer, &protocol.HailRequest{Answered: answered}) // the table of health notes the answer
			}()
		}
	}
}
