//go:build slow

package operator_test

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

func TestARecoveryTakesASurvivorsNewerListOfNodes(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1}})
	counter := n.deployCounter()
	backup := n.newBackup()
	n.Weft("node", "remove", "gateway-1", "--dir", n.Dir)
	n.Weft("node", "add", "relay-0", "--role", "relay", "--dir", n.Dir)
	receipt := n.count(counter)
	n.Stop()

	var out string
	for _, flags := range [][]string{{"--log", launch.NodeFolder(n.Dir, "sequencer-0")}, nil} { // to repeat it without the survivor takes nothing away
		out = t.TempDir()
		n.Weft(append([]string{"recover", "--from", backup, "--out", out}, flags...)...)
		file, err := cluster.Load(devnet.ClusterFile(out))
		if n.Must(err); len(file.WithRole(cluster.Gateway)) != 1 || len(file.WithRole(cluster.Relay)) != 1 {
			t.Fatalf("the recovered network has the nodes %v", file.Nodes)
		}
	}
	n.restoreAndStart(backup, out)
	n.expectReceipts(receipt)
	n.Weft("node", "remove", "relay-0", "--dir", n.Dir)
}
