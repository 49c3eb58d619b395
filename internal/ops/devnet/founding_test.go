package devnet

import (
	"os"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
)

func TestOnlyANetworkThatHasNeverRunMayFoundALog(t *testing.T) {
	dir := t.TempDir()
	var ports node.Ports
	file := &cluster.File{ChainID: cluster.DevChainID, Groups: 1, RetentionSeconds: 60, Nodes: cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, History: 1}.Nodes()}
	defer ports.Release()
	if err := ports.Assign(file.Nodes); err != nil {
		t.Fatal(err)
	}
	if err := file.Save(ClusterFile(dir)); err != nil { // by somebody else than this package
		t.Fatal(err)
	}
	for _, first := range []bool{true, false} {
		if _, err := prepare(ClusterFile(dir), Config{Dir: dir}, &ports); err != nil {
			t.Fatal(err)
		}
		if err := os.Remove(cluster.FoundingToken(dir, "sequencer-0")); (err == nil) != first {
			t.Errorf("first start: %v; using up the token gives %v", first, err)
		}
	}
}
