//go:build slow

package reads_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/lab/testnet"
)

func TestFiltersOutlastRemovalsThatAreForcedOrAtOnce(t *testing.T) {
	for name, forced := range map[string]bool{"forced": true, "at once": false} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 8}})
			c := n.client(7)
			filters := c.newFilters(30)
			c.emit(testnet.NewAccount(), 7)
			var commands sync.WaitGroup
			for i, editor := range []*membership.Editor{n.Editor(), n.Editor(), n.Editor(), n.Editor(), n.Editor(), n.Editor()} {
				commands.Go(func() {
					if err := editor.Remove(t.Context(), fmt.Sprint("gateway-", i), forced); err != nil {
						t.Error(err)
					}
				})
				if forced {
					commands.Wait()
				}
			}
			commands.Wait()
			if file, err := cluster.Load(n.ClusterFile); err != nil || len(file.WithRole(cluster.Gateway)) != 2 {
				t.Errorf("the cluster file does not have every removal: %v", err)
			}
			for _, filter := range filters {
				if events, err := c.Try("eth_getFilterChanges", filter); !slices.Equal(numbersOf(events), []int{7}) {
					t.Fatalf("a filter gave %s and %v", events, err)
				}
			}
		})
	}
}
