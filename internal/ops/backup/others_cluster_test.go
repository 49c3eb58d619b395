package backup_test

import (
	"fmt"
	"slices"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/known"
)

func TestARecoveryTakesNoClusterFileOfAnotherNetworkWithTheSameGenesis(t *testing.T) {
	known.Bug(t, 553).FailsWith("has another network's nodes")
	if clocktest.Run(t, TestARecoveryTakesNoClusterFileOfAnotherNetworkWithTheSameGenesis) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(100)
	r.Check()
	awaitSealed(t, r, r.Last())
	left := leave(r, "history-0", "sequencer-0")
	other := *r.File
	other.Nodes, other.History.DroppedBeforeBlock = slices.Clone(other.Nodes), 2
	for i := range other.Nodes {
		other.Nodes[i].Addr = fmt.Sprintf("127.0.0.2:%d", 23000+i)
	}
	b := newBackup(t, r)
	b.Cluster = &other
	recovery, err := b.RecoverWith(t.Context(), backup.RecoverOptions{Logs: left, First: true})
	if err == nil && !slices.Equal(recovery.Nodes, r.File.Nodes) {
		t.Errorf("the recovery has another network's nodes, and drops the blocks before %d", b.Cluster.History.DroppedBeforeBlock)
	}
}
