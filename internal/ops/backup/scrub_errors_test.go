package backup_test

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestATroubleOfTheMachineIsNoDamageToASnapshot(t *testing.T) {
	if clocktest.Run(t, TestATroubleOfTheMachineIsNoDamageToASnapshot) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	for _, trouble := range []syscall.Errno{syscall.EDQUOT, syscall.ENFILE, syscall.ENOMEM, syscall.ENOLCK, syscall.ESTALE} {
		b := afterPowerLoss(b)
		b.FS = errorfs.Wrap(b.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLock && strings.Contains(op.Path, "/scrubbed/") {
				return &fs.PathError{Op: "open", Path: op.Path, Err: trouble}
			}
			return nil
		}))
		err := b.Keep(t.Context(), r.Operator, once)
		if names, _ := b.FS.List(b.Dir); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "damaged-") }) {
			t.Errorf("after %q the backup has %v", trouble, names)
		} else {
			mustFail(t, err, trouble.Error())
		}
	}
}
