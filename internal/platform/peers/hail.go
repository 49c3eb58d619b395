package peers

import (
	"cmp"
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

// Hail keeps telling each sequencer that this gateway reaches it, until the context ends. It seeks a detour to each that does not answer.
func (n *Network) Hail(ctx context.Context) {
<<<<<<< HEAD
	answeredAt, began := map[string]*atomic.Pointer[time.Time]{}, time.Now()
||||||| d9dab741
	answeredAt := map[string]*atomic.Pointer[time.Time]{}
=======
>>>>>>> faster
	for range wait.Every(ctx, hailEvery) {
		for _, m := range n.WithRole(cluster.Sequencer) {
<<<<<<< HEAD
			if answeredAt[m.Name] == nil {
				answeredAt[m.Name] = new(atomic.Pointer[time.Time])
			}
			last := answeredAt[m.Name]
			at := last.Load()
			if time.Since(*cmp.Or(at, &began)) > detourAfter {
				go n.seekDetour(ctx, m)
			}
||||||| d9dab741
			if answeredAt[m.Name] == nil {
				answeredAt[m.Name] = new(atomic.Pointer[time.Time])
			}
			last := answeredAt[m.Name]
			at := last.Load()
=======
			_, answered := m.Report()
>>>>>>> faster
			go func() {
				ctx, cancel := context.WithTimeout(ctx, HailLasts)
				defer cancel()
<<<<<<< HEAD
				if _, err := protocol.Hail.Call(ctx, m.Peer, &protocol.HailRequest{Answered: at != nil && time.Since(*at) < HailLasts}); err == nil {
					last.Store(new(time.Now()))
					m.setDetour(nil)
				}
||||||| d9dab741
				if _, err := protocol.Hail.Call(ctx, m.Peer, &protocol.HailRequest{Answered: at != nil && time.Since(*at) < HailLasts}); err == nil {
					last.Store(new(time.Now()))
				}
=======
				_, _ = protocol.Hail.Call(ctx, m.Peer, &protocol.HailRequest{Answered: answered}) // the table of health notes the answer
>>>>>>> faster
			}()
		}
	}
}
