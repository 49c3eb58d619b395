package backup_test

import (
	"fmt"
	"slices"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

func TestARecoveryTakesNoClusterFileOfAnotherNetworkWithTheSameGenesis(t *testing.T) {
	if clocktest.Run(t, TestARecoveryTakesNoClusterFileOfAnotherNetworkWithTheSameGenesis) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(100)
	r.Check()
	awaitSealed(t, r, r.Last())
	kept := newBackup(t, r)
	mustSucceed(t, kept.Keep(t.Context(), r.Dial(certs.Operator), backup.Schedule{}))
	left := leave(r, "history-0", "sequencer-0")
	other := *r.File
	other.Nodes, other.History.DroppedBeforeBlock = slices.Clone(other.Nodes), 2
	for i := range other.Nodes {
		other.Nodes[i].Addr = fmt.Sprintf("127.0.0.2:%d", 23000+i)
	}
	for name, c := range map[string]struct {
		b       *backup.Backup
		options recovery.Options
	}{
		"nodes' folders": {newBackup(t, r), recovery.Options{Logs: left[1:], First: true}},
		"a store":        {newBackup(t, r), recovery.Options{Stores: []objects.Store{storeIn(left[0])}}},
		"a backup":       {kept, recovery.Options{}},
	} {
		t.Log("from", name)
		c.b.Cluster = &other
		_, err := recovery.Run(t.Context(), c.b, c.options)
		mustAsk(t, err, "--same-network")

		// Nothing was changed, and one node in common is enough: the file may be old.
		old := other
		old.Nodes, old.History = slices.Clone(other.Nodes), r.File.History
		i := slices.IndexFunc(old.Nodes, func(n cluster.Node) bool { return n.Name == "history-0" })
		old.Nodes[i], c.b.Cluster = r.File.Nodes[i], &old
		_, err = recovery.Run(t.Context(), c.b, c.options)
		mustSucceed(t, err)
	}
	b := newBackup(t, r)
	b.Cluster = &other
	if result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: left, SameNetwork: true}); err != nil || !slices.Equal(result.Nodes, other.Nodes) {
		t.Errorf("with the operator's word, the recovery is %+v, %v", result, err)
	}
}
