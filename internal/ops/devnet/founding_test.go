package devnet

import (
	"errors"
	"os"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/platform/ports"
)

func TestOnlyANetworkThatHasNeverRunMayFoundALog(t *testing.T) {
	dir := t.TempDir()
	var ports ports.Reservation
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

func TestARealNetworksFileIsLeftAsItIs(t *testing.T) {
	for _, machine := range []string{"127.0.0.2", "127.0.0.1"} {
		machines, _ := deploy.ParseMachines(machine)
		nodes, err := deploy.Place(machines, cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, History: 1}, layout.Ports{Base: 17100, RPC: 17545})
		dir, file := t.TempDir(), &cluster.File{ChainID: 1, Groups: 1, RetentionSeconds: 60, Nodes: nodes}
		if err := errors.Join(err, deploy.Write(dir, file)); err != nil {
			t.Fatal(err)
		}
		var ports ports.Reservation
		defer ports.Release()
		if _, err := prepare(ClusterFile(dir), Config{Dir: dir}, &ports); err == nil || !strings.Contains(err.Error(), "left as it is") {
			t.Errorf("a network on %s: %v", machine, err)
		}
	}
}
