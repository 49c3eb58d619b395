package backup_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
)

// Bug 606.
func TestARestoreOutlastsARoundOfTheBackup(t *testing.T) {
	if clocktest.Run(t, TestARestoreOutlastsARoundOfTheBackup) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	backUp(t, r, b)
	var hasWaited atomic.Bool
	slow := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "restoring/state") && !hasWaited.Swap(true) {
			sealedBeyond(t, r, b, r.Last()+50)
		}
		return nil
	}))
	if _, err := restore.Group(t.Context(), b, 0, slow, "/host"); err != nil || !hasWaited.Load() {
		t.Errorf("the restore gave %v, and the backup has run meanwhile: %v", err, hasWaited.Load())
	}
}
