package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

const farBeyond = 1_000_000

// unlinkSnapshot makes group 0's snapshot that of a host which has seen a batch far beyond history's end. History then gets more of the group's entries.
func unlinkSnapshot(t *testing.T, r *hosttest.Rig, b *backup.Backup) (path string) {
	path = pathWith(t, b, b.Dir, "/group-0-")
	s, err := store.Open(b.FS, path, store.Options{})
	mustSucceed(t, err)
	seen := s.Reached()
	s.ReplaceProof(protocol.Proof{Log: seen.Log, Seq: farBeyond, Hash: 7, Tenure: seen.Tenure, Position: farBeyond, Block: farBeyond})
	mustSucceed(t, errors.Join(s.Prune(0), s.Close(), b.FS.RemoveAll(path+"/parity"))) // Prune has the proof saved
	r.Run(100)
	r.Check()
	mustSucceed(t, b.Keep(t.Context(), r.Operator, backup.Schedule{Groups: once.Groups[1:]}))
	wipeAll(r)
	return path
}

func TestASnapshotThatNoHashLinksYieldsToAReplay(t *testing.T) {
	if clocktest.Run(t, TestASnapshotThatNoHashLinksYieldsToAReplay) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	unlinked := unlinkSnapshot(t, r, b)
	mark, err := b.FS.Create(unlinked+"/mark", vfs.WriteCategoryUnspecified) // which a restored store would have too
	mustSucceed(t, errors.Join(err, mark.Close()))

	disk := vfs.NewMem()
	position, err := restore.Group(t.Context(), b, 0, disk, nodetest.Dir)
	if names, _ := disk.List(nodetest.Dir + "/" + host.StateFolder); err != nil || position < r.Last() || slices.Contains(names, "mark") {
		t.Errorf("a restore gives position %d in %v: %v", position, names, err)
	}
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	if _, err := b.FS.Stat(strings.Replace(unlinked, "group-", "lost-group-", 1)); err != nil || fmt.Sprint(result.Replayed) != "[0]" {
		t.Errorf("the groups %v are replayed, and the new log may adopt %s: %v", result.Replayed, unlinked, err)
	}
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

func TestASnapshotThatNoHashLinksAndThatIsNeededTakesTheOperatorsWord(t *testing.T) {
	if clocktest.Run(t, TestASnapshotThatNoHashLinksAndThatIsNeededTakesTheOperatorsWord) {
		return
	}
	r, b := withoutHistorysStart(t)
	unlinkSnapshot(t, r, b)
	dropUpTo(t, b, 1) // that round has copied history's start again
	_, err := restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir)
	mustAsk(t, err, fmt.Sprintf("history.vouchedBeforeBlock to %d", farBeyond+1))
	_, err = recovery.FromStores(t.Context(), b, nil)
	mustAsk(t, err, "--join-gaps")
	result, err := recovery.Run(t.Context(), b, recovery.Options{JoinGaps: true})
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

// The network is idle, so no position is missing, and a new snapshot has the old one's name.
func TestABackupReplacesWhatAGapWithoutAnIndexHasCutOff(t *testing.T) {
	if clocktest.Run(t, TestABackupReplacesWhatAGapWithoutAnIndexHasCutOff) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	b.Cluster = new(*r.File)
	r.Run(100)
	r.Check()
	backUp(t, r, b)
	cut, old := catalogOf(t, b).End().LastBlock+1, afterPowerLoss(b)
	r.Until("the backup has later blocks", func() bool {
		backUp(t, r, b)
		return catalogOf(t, b).End().FirstBlock > cut
	})
	_, err := vfs.Clone(b.FS, old.FS, b.Dir+"/history", b.Dir+"/history")
	mustSucceed(t, err)
	b = old
	firstKept := catalogOf(t, b).End().FirstBlock
	b.Cluster.History.DroppedBeforeBlock = firstKept
	for _, folder := range []string{segment.Segments, segment.Indexes} {
		listed, err := copyOfHistory(b).List(t.Context(), folder, "")
		mustSucceed(t, err)
		for _, object := range listed {
			if ref, _ := segment.ParseRef(object.Name, 0); ref.FirstBlock < firstKept {
				mustSucceed(t, copyOfHistory(b).Delete(t.Context(), object.Name))
			}
		}
	}
	_, err = restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir)
	mustAsk(t, err, fmt.Sprintf("history.vouchedBeforeBlock to %d", firstKept))

	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	wipeAll(r)
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = firstKept
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}
