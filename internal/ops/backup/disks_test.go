package backup_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/sector/sectortest"
)

// The survivor has the log twice: in its Raft log, and in its archive.
func TestABadSectorInASurvivorStopsNoRecovery(t *testing.T) {
	for _, file := range []string{"raft/log-", "relay/MANIFEST-", "label"} {
		t.Run(file, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, 600)
			b := newBackup(t, r)
			r.Run(100)
			backUp(t, r, b)
			r.Stop("history-0")
			r.Run(100)
			r.Check()
			r.Stop("sequencer-0")
			disk := sectortest.Spoil(t, r.FS("sequencer-0"), nodetest.Dir+"/"+file)
			wipeAll(r)
			recovery, err := b.RecoverWith(t.Context(), backup.RecoverOptions{Logs: []backup.NodeFolder{{FS: disk, Dir: nodetest.Dir}}})
			if mustSucceed(t, err); recovery.Position < r.Last() {
				t.Errorf("the recovery ends at position %d, before %d", recovery.Position, r.Last())
			}
		})
	}
}

// Linux refuses a link to another user's file.
func TestARestoreCopiesWhatItMayNotLink(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	b.FS = errorfs.Wrap(b.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return syscall.EPERM
		}
		return nil
	}))
	_, err := b.Restore(t.Context(), 0, b.FS, "/host")
	mustSucceed(t, err)
}
