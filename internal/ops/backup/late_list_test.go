package backup_test

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

// The first run may have chosen other machines, on which the new network may be running.
func TestALateSurvivorsListDoesNotReplaceThatOfARecovery(t *testing.T) {
	if clocktest.Run(t, TestALateSurvivorsListDoesNotReplaceThatOfARecovery) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(10)
	backUp(t, r, b)
	lane := cluster.Node{Name: "lane-9", Role: cluster.Lane, Addr: "127.0.0.1:1", Ops: "127.0.0.1:2"}
	_, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: []cluster.Node{lane}})
	mustSucceed(t, err)
	late := outrunHistory(t, r, newBackup(t, r))
	first, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	second, err := recovery.Run(t.Context(), b, recovery.Options{Logs: late})
	if mustSucceed(t, err); !slices.Equal(first.Nodes, second.Nodes) {
		t.Errorf("the nodes were %v, and are now %v", first.Nodes, second.Nodes)
	}
}
