package quota

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func TestALoweredQuotaHoldsAtOnceAndStopsNobodyForLong(t *testing.T) {
	t.Parallel()
	const lower, seconds = 20_000_000, 20
	for _, before := range []int64{2_000_000_000, cluster.Unlimited} {
		for _, client := range []string{"a", stranger} {
			n := newNetwork(3, cluster.Quota{GasPerSecond: before, StateBytes: 1 << 30})
			n.change(t, protocol.TeamChange{Name: "a", Add: true, GasPerSecond: &before})
			for ; n.ms < 3200; n.tick() {
				n.runs(client, nil, use{gas: 10_000_000})
			}
			for _, team := range []string{"a", cluster.Anonymous} { // the gateways hear of it when they next report
				n.registry.Change(&protocol.TeamChange{Name: team, GasPerSecond: new(int64(lower))}, n.ms)
			}
			for ; n.ms < 4200; n.tick() {
				n.runs(client, nil, use{gas: 100_000})
			}
			taken := 0
			for end := n.ms + seconds*1000; n.ms < end; n.tick() {
				if n.runs(client, nil, use{gas: 100_000}) {
					taken += 100_000
				}
			}
			if share := float64(taken) / (lower * seconds); share < 0.75 || share > 1.2 {
				t.Errorf("after a quota of %d, %s took %.2f of the lower one", before, client, share)
			}
		}
	}
}
