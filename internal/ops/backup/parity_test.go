package backup_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// pathWith returns that of the first name in a folder that has a part.
func pathWith(t *testing.T, b *backup.Backup, dir, part string) string {
	t.Helper()
	names, err := b.FS.List(dir)
	slices.Sort(names)
	i := slices.IndexFunc(names, func(name string) bool { return strings.Contains("/"+name, part) })
	if i < 0 {
		t.Fatalf("%s has no %s: %v, %v", dir, part, names, err)
	}
	return dir + "/" + names[i]
}

func TestADamagedSnapshotBringsItsGroupBackAfterADrop(t *testing.T) {
	if clocktest.Run(t, TestADamagedSnapshotBringsItsGroupBackAfterADrop) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	wipeAll(r)
	flipBit(t, b.FS, pathWith(t, b, pathWith(t, b, b.Dir, "/group-0-"), ".sst"))
	mustSucceed(t, b.FS.Remove(pathWith(t, b, pathWith(t, b, b.Dir, "/group-1-"), "marker.manifest")))
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

// The manual has the operator run the backup once more before a lost group is restored.
func TestABackupMendsTheSnapshotOfALostGroup(t *testing.T) {
	if clocktest.Run(t, TestABackupMendsTheSnapshotOfALostGroup) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	snapshot := pathWith(t, b, b.Dir, "/group-0-")
	mustSucceed(t, b.FS.RemoveAll(snapshot+"/parity")) // which no earlier release wrote
	for _, m := range r.Operator.Hosts(0) {
		r.Stop(m.Name)
	}
	for range 3 { // the first round makes the parity, and each later one must make it again
		mustFail(t, b.Keep(t.Context(), r.Operator, once), "no host has a state to copy")
		b = afterPowerLoss(b)
		flipBit(t, b.FS, pathWith(t, b, snapshot, ".sst"))
	}
	if position, err := restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir); err != nil || position < r.Last() {
		t.Errorf("the group is restored up to position %d of %d: %v", position, r.Last(), err)
	}
}

func TestASnapshotIsMendedThoughItsParitysIndexIsDamaged(t *testing.T) {
	if clocktest.Run(t, TestASnapshotIsMendedThoughItsParitysIndexIsDamaged) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	wipeAll(r)
	snapshot := pathWith(t, b, b.Dir, "/group-0-")
	damageFile(t, b.FS, pathWith(t, b, snapshot, ".sst"), func(data []byte) { data[0] ^= 0xff })
	damageFile(t, b.FS, snapshot+"/parity/blocks", func(data []byte) { clear(data[len(data)-100:]) })
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}
