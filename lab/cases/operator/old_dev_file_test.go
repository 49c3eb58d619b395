//go:build slow

package operator_test

import (
	"os"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// The file does not show that the log has changed the list. Only the nodes' folders do.
func TestADevNetworkResumesFromAnOldClusterFile(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1}})
	old, err := os.ReadFile(n.ClusterFile)
	n.Must(err)
	n.Weft("node", "replace", "gateway-1", "gateway-new", "--dir", n.Dir)
	n.Stop()
	n.Must(os.WriteFile(n.ClusterFile, old, 0o644))

	n.Launch(devnet.Config{Dir: n.Dir, Shape: cluster.Shape{Gateways: 4}})
	if gateways := n.Role(cluster.Gateway); len(gateways) != 2 || gateways[1] != "gateway-new" {
		t.Errorf("it runs %v", gateways)
	}
	n.AwaitReady(launch.All)
}
