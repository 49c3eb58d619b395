package backup_test

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestARecoveryNoticesAFlippedGroupInTheBackupsClusterFile(t *testing.T) {
	if clocktest.Run(t, TestARecoveryNoticesAFlippedGroupInTheBackupsClusterFile) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	damaged := *r.File
	damaged.Nodes = slices.Clone(damaged.Nodes)
	damaged.Nodes[slices.IndexFunc(damaged.Nodes, func(n cluster.Node) bool { return n.Name == "host-0-1" })].Group ^= 1
	b.Cluster = &damaged
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustFail(t, err, "has host-0-1 in group 1, but it was in group 0")

	// That check must not keep a sound file from being used.
	b.Cluster = r.File
	flipBit(t, b.FS, b.Dir+"/groups")
	_, err = recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
}
