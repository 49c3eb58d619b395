package reserve

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
)

const (
	ballastFile = "ballast"
	// The ballast has room for the small files of an opening and a snapshot, and for a catalog of each.
	leastBallastBytes = 256 << 10
	// The ballast never takes the last leftBytes, which the node's notes may need.
	leftBytes = 32 << 10
)

func (k *Keeper) ballastPath() string { return k.env.FS.PathJoin(k.env.Dir, ballastFile) }

func (k *Keeper) ballastBytes() uint64 {
	catalog, _ := database.CatalogBytes(k.env.FS, k.storeDir) // there may be no store yet
	return leastBallastBytes + 2*uint64(catalog)
}

// takeBallast takes as much as there is room for. A failure is no news: the disk is then full or failing, or can't reserve room at all.
func (k *Keeper) takeBallast() {
	free := k.env.Disk().Free
	if free <= leftBytes || k.lent.Load() > 0 {
		return
	}
	if file, err := k.env.FS.OpenReadWrite(k.ballastPath(), vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Preallocate(0, int64(min(k.ballastBytes(), free-leftBytes)))
		_ = file.Close()
	}
}

// MakeRoom is called just before the store is opened or a snapshot is made, and done just after.
// If the disk has too little room for that, the ballast is gone in between.
func (k *Keeper) MakeRoom() (done func()) {
	if disk := k.env.Disk(); disk.Bytes == 0 || disk.Free >= k.ballastBytes() {
		return func() {}
	}
	k.lent.Add(1)
	if err := k.env.FS.Remove(k.ballastPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.env.Log.Warn("can't free the room that was set aside on the disk", "error", err)
	}
	return func() {
		k.lent.Add(-1)
		k.takeBallast()
	}
}
