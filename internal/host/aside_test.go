package host_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// listed returns the paths of those names in a folder that contain a text.
func listed(t *testing.T, disk vfs.FS, dir, text string) (paths []string) {
	names, err := disk.List(dir)
	noError(t, err)
	for _, name := range names {
		if strings.Contains(name, text) {
			paths = append(paths, disk.PathJoin(dir, name))
		}
	}
	return paths
}

func moveTables(t *testing.T, disk vfs.FS, from, to string) {
	noError(t, disk.MkdirAll(to, 0o755))
	for _, table := range listed(t, disk, from, ".sst") {
		noError(t, disk.Rename(table, disk.PathJoin(to, disk.PathBase(table))))
	}
}

// A store whose tables are mislaid does not open, but the operator can mend it.
// The host sets it aside since its replicas are there, but they may be lost before it has a copy.
func TestALastStoreThatWasSetAsideOutlivesItsSuccessor(t *testing.T) {
	if clocktest.Run(t, TestALastStoreThatWasSetAsideOutlivesItsSuccessor) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	r.Stop(first)
	disk, end := r.FS(first), storedEnd(t, r, first)
	var copies atomic.Int32
	r.SetFS(first, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, ".sst.part") {
			copies.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})))
	noError(t, disk.MkdirAll(stateDir+"/original", 0o755))
	for _, mislaid := range []string{"/tables", "/later-tables"} {
		moveTables(t, disk, stateDir, mislaid)
		copies.Store(0)
		r.StartHost(first)
		expectCounted(r, first, "corrupt")
		r.Until("it has no room for a copy", func() bool { return copies.Load() > 0 })
		r.Stop(first)
	}

	asides := listed(t, disk, nodetest.Dir, host.AsideFolder)
	i := slices.IndexFunc(asides, func(dir string) bool { return len(listed(t, disk, dir, "original")) > 0 })
	if i < 0 {
		t.Fatal("it has deleted its group's last store")
	}
	noError(t, disk.RemoveAll(stateDir))
	noError(t, disk.Rename(asides[i], stateDir))
	moveTables(t, disk, "/tables", stateDir)
	mended, err := store.Open(disk, stateDir, store.Options{})
	noError(t, err)
	defer mended.Close()
	if got, _ := mended.Position(); got != end {
		t.Errorf("the mended store ends at position %d, not %d", got, end)
	}
}

func TestStoresThatWereReplacedDoNotPileUp(t *testing.T) {
	if clocktest.Run(t, TestStoresThatWereReplacedDoNotPileUp) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	for range 2 {
		r.Stop(first)
		moveTables(t, r.FS(first), stateDir, "/tables")
		r.StartHost(first)
		expectCounted(r, first, "corrupt")
		r.Ready(first)
		r.Until("it no longer needs the old store", func() bool {
			return len(listed(t, r.FS(first), nodetest.Dir+"/"+host.AsideFolder, "REPLACED")) > 0
		})
	}
	if asides := listed(t, r.FS(first), nodetest.Dir, host.AsideFolder); len(asides) != 1 {
		t.Errorf("it keeps %v", asides)
	}
}
