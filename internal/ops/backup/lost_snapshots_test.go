package backup_test

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// Whatever has a state that is not certain to be of the new log's past must be out of the reach of later backups and restores.
func TestARecoveryLeavesNoSnapshotOfTheLostLogInUse(t *testing.T) {
	if clocktest.Run(t, TestARecoveryLeavesNoSnapshotOfTheLostLogInUse) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	const ofANewGroup, unfinished = "group-7-1000000", "/backup/work/group-1-new.part"
	mustSucceed(t, b.FS.MkdirAll("/backup/"+ofANewGroup, 0o755))
	mustSucceed(t, b.FS.MkdirAll(unfinished, 0o755))
	for _, dir := range []string{"/backup", "/backup/work"} {
		mustSucceed(t, durable.SyncFolder(b.FS, dir))
	}
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)

	b = afterPowerLoss(b)
	if names, _ := b.FS.List(b.Dir); slices.Contains(names, ofANewGroup) || !slices.Contains(names, "lost-"+ofANewGroup) {
		t.Errorf("the snapshot of a group that only the lost log had is not set aside: the backup has %v", names)
	}
	if _, err := b.FS.Stat(unfinished); err == nil {
		t.Error("the next backup could finish a snapshot of the lost log")
	}
}

// With history in a bucket, nothing else in the folder shows that it has the lost log's snapshots again.
func TestARecoveredBackupThatIsCopiedOverAnEarlierCopyIsRefused(t *testing.T) {
	if clocktest.Run(t, TestARecoveredBackupThatIsCopiedOverAnEarlierCopyIsRefused) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds, objectstest.Bucket(t))
	b := newBackup(t, r)
	r.Ready("history-0")
	r.Run(100)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	copyTo := func(dir string) *backup.Backup {
		_, err := vfs.Clone(b.FS, b.FS, b.Dir, dir)
		mustSucceed(t, err)
		copied := *b
		copied.Dir = dir
		return &copied
	}
	copyTo("/mixed")
	wipeAll(r)
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)

	if _, err := restore.Group(t.Context(), copyTo("/mixed"), 0, vfs.NewMem(), nodetest.Dir); err == nil || !strings.Contains(err.Error(), "mixes copies") {
		t.Errorf("a restore from the mixture ends with %v", err)
	}
	_, err = restore.Group(t.Context(), copyTo("/fresh"), 0, vfs.NewMem(), nodetest.Dir)
	mustSucceed(t, err)
}

func TestASurvivorThatCannotBeLookedAtIsNotPassedOver(t *testing.T) {
	if clocktest.Run(t, TestASurvivorThatCannotBeLookedAtIsNotPassedOver) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	logs := outrunHistory(t, r, b)
	logs[0].FS = errorfs.Wrap(logs[0].FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, nodetest.Dir+"/"+raftstore.RaftFolders[0]) {
			return &fs.PathError{Op: "stat", Path: op.Path, Err: syscall.EACCES}
		}
		return nil
	}))
	if result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: logs}); err == nil {
		t.Errorf("the recovery says nothing of the Raft log, and ends at position %d of %d", result.Position, r.Last())
	}
}
