package backup_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/lab/known"
)

// afterADrop returns a new backup, for which all that history has sealed so far is dropped. The next segment is a minute away.
func afterADrop(t *testing.T) (*hosttest.Rig, *backup.Backup) {
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	earlier, b := newBackup(t, r), newBackup(t, r)
	r.Run(100)
	backUp(t, r, earlier)
	r.Run(50)
	r.Check()
	b.Cluster = new(*r.File)
	r.Stop("history-0")
	store := objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	sealed := catalog.New(store, r.File)
	mustSucceed(t, sealed.Refresh(t.Context(), true))
	b.Cluster.History.DroppedBeforeBlock = sealed.End().LastBlock + 1
	mustSucceed(t, sealed.GiveUp(t.Context(), sealed.End().LastBlock+1, sealed.End().Log))
	for more := true; more; {
		var err error
		more, err = sealed.Merge(t.Context(), catalog.All)
		mustSucceed(t, err)
	}
	env := r.Start("history-0", history.Run)
	r.Until("history is ready", func() bool { return env.NotReady() == "" })
	return r, b
}

func TestABackupCanBeginJustAfterAllOfHistoryIsDropped(t *testing.T) {
	if clocktest.Run(t, TestABackupCanBeginJustAfterAllOfHistoryIsDropped) {
		return
	}
	r, b := afterADrop(t)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
}

func TestABackupWithoutHistorysStartOutlivesAFlippedBit(t *testing.T) {
	if clocktest.Run(t, TestABackupWithoutHistorysStartOutlivesAFlippedBit) {
		return
	}
	r, whole := afterADrop(t)
	backUp(t, r, whole)
	wipeAll(r)
	for _, name := range []string{"ledger", "history/" + catalogOf(t, whole).End().Name()} {
		b := afterPowerLoss(whole)
		flipBit(t, b.FS, "/backup/"+name)
		result, err := recovery.FromStores(t.Context(), b, nil)
		if err != nil || result.Position < r.Last() {
			t.Errorf("with %s damaged, the recovery is %+v, %v", name, result, err)
			continue
		}
		r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
		bringBack(t, r, b)
		checkSums(t, r, result.Position)
		wipeAll(r)
	}
}

func TestABackupWithoutHistorysStartOutlivesTheLossOfItsLedger(t *testing.T) {
	if clocktest.Run(t, TestABackupWithoutHistorysStartOutlivesTheLossOfItsLedger) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	wipeAll(r)
	mustSucceed(t, b.FS.Remove("/backup/ledger"))
	if result, err := recovery.FromStores(t.Context(), b, nil); err != nil || result.Position < r.Last() {
		t.Errorf("the recovery is %+v, %v", result, err)
	}
}

func TestARecoveryGoesByTheSpareOfADamagedClusterFile(t *testing.T) {
	if clocktest.Run(t, TestARecoveryGoesByTheSpareOfADamagedClusterFile) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	b.FS, b.Dir = vfs.Default, t.TempDir()
	r.Run(10)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	path := filepath.Join(b.Dir, cluster.FileName)
	whole, err := os.ReadFile(path)
	mustSucceed(t, err)
	for before, retention := range map[string]int{`"nodes"`: 600, `"chainId": `: 600, `"retentionSeconds": `: 700} { // the last may be an edit
		data := bytes.Clone(whole)
		if at := bytes.Index(data, []byte(before)) + len(before); before == `"chainId": ` {
			data[at+1] ^= 1
		} else {
			data[at] ^= 1
		}
		written := os.WriteFile(path, data, 0o600)
		opened, err := backup.Open(b.Dir, b.Log)
		if mustSucceed(t, errors.Join(written, err)); opened.Cluster.ChainID != r.File.ChainID || opened.Cluster.RetentionSeconds != retention {
			t.Errorf("with a flipped bit after %s, the chain is %d and the retention %d", before, opened.Cluster.ChainID, opened.Cluster.RetentionSeconds)
		}
	}
}

func TestABackupWithoutHistorysStartOutlivesAFlippedBitInASnapshot(t *testing.T) {
	if clocktest.Run(t, TestABackupWithoutHistorysStartOutlivesAFlippedBitInASnapshot) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	wipeAll(r)
	names, _ := b.FS.List(b.Dir)
	snapshot := "/backup/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "group-0-") })]
	files, _ := b.FS.List(snapshot)
	flipBit(t, b.FS, snapshot+"/"+files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
}

func TestABackupWithoutHistorysStartOutlivesTheLossOfASnapshotsTables(t *testing.T) {
	known.Bug(t, 483).FailsWith("the state of group 0 only as of position 0")
	if clocktest.Run(t, TestABackupWithoutHistorysStartOutlivesTheLossOfASnapshotsTables) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	wipeAll(r)
	loseTables(t, b)
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
}

// loseTables deletes more of group 0's snapshot than can be mended.
func loseTables(t *testing.T, b *backup.Backup) {
	snapshot := pathWith(t, b, b.Dir, "/group-0-")
	files, err := b.FS.List(snapshot)
	mustSucceed(t, err)
	for _, name := range files {
		if strings.HasSuffix(name, ".sst") || name == "parity" { // which makes up for small tables
			mustSucceed(t, b.FS.RemoveAll(snapshot+"/"+name))
		}
	}
}

func TestAnEarlierReleasesBackupOutlivesADamagedSmallFile(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesBackupOutlivesADamagedSmallFile) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(10)
	backUp(t, r, b)
	wipeAll(r)
	mustSucceed(t, b.FS.Remove("/backup/teams.spare")) // which no earlier release wrote
	flipBit(t, b.FS, "/backup/teams")
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
}
