package peers

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

const (
	hailEvery = 250 * time.Millisecond
	// HailLasts is how long a hail, or its answer, shows that a link works.
	HailLasts = 6 * hailEvery
)

// Hail keeps telling each sequencer that this gateway reaches it, until the context ends. It seeks a detour to each that does not answer.
func (n *Network) Hail(ctx context.Context) {
	answeredAt, began := map[string]*atomic.Pointer[time.Time]{}, time.Now()
	for range wait.Every(ctx, hailEvery) {
		for _, m := range n.WithRole(cluster.Sequencer) {
			if answeredAt[m.Name] == nil {
				answeredAt[m.Name] = new(atomic.Pointer[time.Time])
			}
			last := answeredAt[m.Name]
			at := last.Load()
			if time.Since(*cmp.Or(at, &began)) > detourAfter {
				go n.seekDetour(ctx, m)
			}
			go func() {
				ctx, cancel := context.WithTimeout(ctx, HailLasts)
				defer cancel()
				if _, err := protocol.Hail.Call(ctx, m.Peer, &protocol.HailRequest{Answered: at != nil && time.Since(*at) < HailLasts}); err == nil {
					last.Store(new(time.Now()))
					m.setDetour(nil)
				}
			}()
		}
	}
}
