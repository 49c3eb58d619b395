package backup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// Some tools copy only files.
func TestACopyOfABackupNeedsNoEmptyDirectory(t *testing.T) {
	if clocktest.Run(t, TestACopyOfABackupNeedsNoEmptyDirectory) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	wipeAll(r)
	mustSucceed(t, b.FS.RemoveAll("/backup/history/unfinished"))
	mustSucceed(t, b.FS.RemoveAll("/backup/history/indexes")) // as before the first merge
	position, err := restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir)
	mustSucceed(t, err)
	result, err := recovery.FromStores(t.Context(), b, nil)
	if mustSucceed(t, err); result.Position != position {
		t.Errorf("a restore ends at position %d, and a recovery at %d", position, result.Position)
	}
}
