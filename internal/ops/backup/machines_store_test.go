package backup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestARecoveryReadsTheStoreInAMachinesFolder(t *testing.T) {
	if clocktest.Run(t, TestARecoveryReadsTheStoreInAMachinesFolder) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	r.Run(200)
	machine := vfs.NewMem()
	_, err := vfs.Clone(loseNetwork(t, r), machine, nodetest.Dir, "/machine/nodes/history-0")
	mustSucceed(t, err)
	mustSucceed(t, machine.MkdirAll("/machine/nodes/host-0-0/state", 0o755))
	result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{{FS: machine, Dir: "/machine"}}})
	if mustSucceed(t, err); result.Position < r.Last() {
		t.Errorf("that machine has position %d, but the recovery ends at %d", r.Last(), result.Position)
	}
}
