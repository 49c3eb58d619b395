package backup_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/node/nodetest"
)

const farBeyond = 1_000_000

// snapshotsOf returns the names of group 0's snapshots that have a prefix.
func snapshotsOf(b *backup.Backup, prefix string) []string {
	names, _ := b.FS.List(b.Dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix+"group-0-") })
}

// moveProof makes group 0's newest snapshot that of a host which has seen a batch far beyond history's end. It returns the snapshot's name.
func moveProof(t *testing.T, b *backup.Backup) string {
	name := slices.MaxFunc(snapshotsOf(b, ""), func(a, b string) int { return strings.Compare(fmt.Sprintf("%40s", a), fmt.Sprintf("%40s", b)) })
	s, err := store.Open(b.FS, b.Dir+"/"+name, store.Options{})
	mustSucceed(t, err)
	seen := s.Reached()
	s.ReplaceProof(protocol.Proof{Log: seen.Log, Seq: farBeyond, Hash: 7, Tenure: seen.Tenure, Position: farBeyond, Block: farBeyond})
	mustSucceed(t, errors.Join(s.Prune(0), s.Sync(), s.Close())) // Prune has the proof saved
	return name
}

func TestASnapshotWhoseProofIsBeyondHistoryYieldsToAnEarlierState(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	unproven := moveProof(t, b)
	r.Run(100)
	r.Check()
	awaitSealed(t, r, r.Last())
	mustSucceed(t, b.Keep(t.Context(), r.Operator, backup.Schedule{Groups: once.Groups[1:]}))
	wipeAll(r)

	disk := vfs.NewMem()
	var log strings.Builder
	logged := *b
	logged.Log = slog.New(slog.NewTextHandler(&log, nil))
	_, err := logged.Restore(t.Context(), 0, disk, nodetest.Dir)
	mustSucceed(t, err)
	if origin, err := store.OriginOf(disk, nodetest.Dir+"/"+host.StateFolder); err != nil || origin.Position < r.Last() || !strings.Contains(log.String(), "looking for an earlier state") {
		t.Errorf("a restore gives %+v, %v, and says:\n%s", origin, err, &log)
	}

	recovery, err := b.Recover(t.Context(), nil)
	mustSucceed(t, err)
	if !slices.Contains(snapshotsOf(b, "lost-"), "lost-"+unproven) {
		t.Errorf("the new log may adopt %s", unproven)
	}
	bringBack(t, r, b)
	checkSums(t, r, recovery.Position)
}

func TestASnapshotWhoseProofIsBeyondHistoryAndThatIsNeededTakesTheOperatorsWord(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	file := *r.File
	b.Cluster = &file
	r.Run(100)
	dropped := r.Last()
	sealedBeyond(t, r, b, dropped)
	sealedBeyond(t, r, b, r.Last()+100)
	backUp(t, r, b)
	for _, name := range snapshotsOf(b, "") {
		if name != moveProof(t, b) {
			mustSucceed(t, b.FS.RemoveAll(b.Dir+"/"+name))
		}
	}
	r.Run(100)
	r.Check()
	awaitSealed(t, r, r.Last())
	mustSucceed(t, b.Keep(t.Context(), r.Operator, backup.Schedule{Groups: once.Groups[1:]}))
	dropUpTo(t, b, dropped)
	wipeAll(r)

	_, err := b.Restore(t.Context(), 0, vfs.NewMem(), nodetest.Dir)
	mustFail(t, err, fmt.Sprintf("history.vouchedBeforeBlock to %d", farBeyond+1))
	_, err = b.Recover(t.Context(), nil)
	mustFail(t, err, "--join-gaps")
	recovery, err := b.RecoverWith(t.Context(), backup.RecoverOptions{JoinGaps: true})
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = file.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, recovery.Position)
}

// The network is idle, so no position is missing, and a new snapshot has the old one's name.
func TestABackupReplacesWhatAGapWithoutAnIndexHasCutOff(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	file := *r.File
	b.Cluster = &file
	r.Run(100)
	r.Check()
	awaitSealed(t, r, r.Last())
	backUp(t, r, b)
	cut := catalogOf(t, b).End().LastBlock + 1
	old := afterPowerLoss(b)
	r.Until("the backup has later blocks", func() bool {
		backUp(t, r, b)
		return catalogOf(t, b).End().FirstBlock > cut
	})
	_, err := vfs.Clone(b.FS, old.FS, b.Dir+"/history", b.Dir+"/history")
	mustSucceed(t, err)
	b = old
	file.History.DroppedBeforeBlock = catalogOf(t, b).End().FirstBlock
	for _, folder := range []string{segment.Segments, segment.Indexes} {
		listed, err := copyOfHistory(b).List(t.Context(), folder, "")
		mustSucceed(t, err)
		for _, object := range listed {
			if ref, _ := segment.ParseRef(object.Name, 0); ref.FirstBlock < file.History.DroppedBeforeBlock {
				mustSucceed(t, copyOfHistory(b).Delete(t.Context(), object.Name))
			}
		}
	}
	_, err = b.Restore(t.Context(), 0, vfs.NewMem(), nodetest.Dir)
	mustFail(t, err, fmt.Sprintf("history.vouchedBeforeBlock to %d", file.History.DroppedBeforeBlock))

	r.Until("a round passes", func() bool {
		err := b.Keep(t.Context(), r.Operator, once)
		t.Log(err) // an idle host saves a new proof only now and then
		return err == nil
	})
	wipeAll(r)
	recovery, err := b.Recover(t.Context(), nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = file.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, recovery.Position)
}

// After a recovery, an archive's proof shows nothing. Here it is the honest one, and only a result differs.
func TestARestoreKeepsNoArchiveWithOtherResults(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	r.Stop(replicas[0])
	archive := r.CopyDisk(replicas[0])
	r.StartHost(replicas[0])
	s, err := store.Open(archive, nodetest.Dir+"/"+host.StateFolder, store.Options{})
	mustSucceed(t, err)
	at, _ := s.Position()
	mustSucceed(t, errors.Join(s.Apply([]protocol.Result{{Record: protocol.Record{Position: at + 1}, Outcome: &entry.Outcome{Position: at + 1}}}, at+1), s.Sync(), s.Close()))
	r.Pruned(0, r.Last()+100)
	awaitSealed(t, r, r.Last())
	backUp(t, r, b)

	_, err = b.RestoreNode(t.Context(), cluster.Node{Name: replicas[0], Role: cluster.Host, Archive: true}, archive, nodetest.Dir)
	mustFail(t, err, "has other results than the backup")
}
