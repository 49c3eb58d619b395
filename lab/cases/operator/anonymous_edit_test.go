//go:build slow

package operator_test

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/teamadmin"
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
