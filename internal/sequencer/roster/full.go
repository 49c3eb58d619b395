package roster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// fullFor is how long a group counts as full after one of its hosts has said so.
const fullFor = 4 * protocol.TellFullEvery

// fullGroups is what this sequencer has heard of the hosts' disks. It is not in the log, and decides only what is let into the log.
type fullGroups struct {
	mu      sync.Mutex
	heardAt map[entry.Group]time.Time
}

func (e *Editor) serveFullGroups() {
	e.full.heardAt = map[entry.Group]time.Time{}
	protocol.TellFull.Handle(e.Env.Server, func(ctx context.Context, _ *protocol.None) (*protocol.None, error) {
		if host := e.Env.Network.Member(rpc.CallerName(ctx)); host != nil {
			e.full.mu.Lock()
			defer e.full.mu.Unlock()
			e.full.heardAt[host.Group] = time.Now()
		}
		return &protocol.None{}, nil
	})
	e.Env.OnHealth(func(health *protocol.HealthReply) { health.FullGroups = e.FullGroups() })
	e.Env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_sequencer_full_groups", Help: "Groups that take no more state, because their disks are nearly full."},
		func() float64 { return float64(len(e.FullGroups())) })
}

// FullGroups returns, in order, the groups that are to be given no more state.
func (e *Editor) FullGroups() []entry.Group {
	e.full.mu.Lock()
	defer e.full.mu.Unlock()
	maps.DeleteFunc(e.full.heardAt, func(_ entry.Group, at time.Time) bool { return time.Since(at) > fullFor })
	return slices.Sorted(maps.Keys(e.full.heardAt))
}
