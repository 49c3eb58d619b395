//go:build slow

package operator_test

import (
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/lab/testnet"
)

func TestAnEditOfTheAnonymousQuotaReachesTheLog(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: oneOfEach})
	n.Weft("certs", "--cluster", n.ClusterFile) // which writes the machine's files, as "weft init" would have
	n.Operate("team", "set", cluster.Anonymous, "--state", "5000")
	n.EditFile(func(f *cluster.File) {
		f.Anonymous = &cluster.Quota{GasPerSecond: 7, StateBytes: cluster.Unlimited, Deploy: true}
	})
	n.Weft("certs", "--cluster", n.ClusterFile)
	teams, err := teamadmin.List(t.Context(), n.Operator)
	if n.Must(err); teams.Teams[0].Quota != (cluster.Quota{GasPerSecond: 7, StateBytes: 5000, Deploy: true}) {
		t.Errorf("the quota is %+v", teams.Teams[0].Quota)
	}
}

func TestABackupKeepsAnEditOfAGatewaysPort(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: oneOfEach})
	var ports ports.Reservation
	defer ports.Release()
	port, err := ports.Next()
	n.Must(err)
	n.EditFile(func(f *cluster.File) { f.Nodes[1].RPC = port })
	n.Restart("gateway-0")
	n.AwaitReady("gateway-0")
	folder := filepath.Join(t.TempDir(), "backup")
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", folder)
	saved, err := cluster.Load(filepath.Join(folder, cluster.FileName))
	if n.Must(err); saved.Nodes[1].RPC != port {
		t.Errorf("the gateway serves %s, and a recovery would give it %s", port, saved.Nodes[1].RPC)
	}
}
