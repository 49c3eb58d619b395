package database

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
)

// cutAtMarkers collects disks that a loss of power could leave, just after a catalog's marker has been made or removed.
type cutAtMarkers struct {
	*vfs.MemFS
	left map[string][]*vfs.MemFS // by the step
}

func (c cutAtMarkers) cut(step, name string) []*vfs.MemFS {
	for seed := uint64(0); seed < 40 && strings.Contains(name, "marker.manifest."); seed++ {
		c.left[step] = append(c.left[step], c.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 1))}))
	}
	return c.left[step]
}

func (c cutAtMarkers) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer c.cut("made", name)
	return c.MemFS.Create(name, category)
}

// Remove also removes the marker from the disks that are left. MemFS would keep no removal that is not synced.
func (c cutAtMarkers) Remove(name string) error {
	for _, disk := range c.cut("removed", name) {
		if strings.Contains(name, "marker.manifest.") {
			_ = disk.Remove(name) // it may lack the file
		}
	}
	return c.MemFS.Remove(name)
}

// Bug 353.
func TestADatabaseOpensThoughPowerFailsAsItsCatalogIsRenewed(t *testing.T) {
	key := []byte("key")
	use := func(disk vfs.FS, do func(*pebble.DB) error) error {
		db, err := Open("db", compat.Store, Options(disk, slog.New(slog.DiscardHandler), func(error) {}))
		if err != nil {
			return err
		}
		return errors.Join(do(db), db.Close())
	}
	write := func(db *pebble.DB) error { return errors.Join(db.Set(key, key, pebble.NoSync), db.Flush()) }
	read := func(db *pebble.DB) error {
		_, closer, err := db.Get(key)
		if err != nil {
			return err
		}
		return closer.Close()
	}
	disk := cutAtMarkers{vfs.NewCrashableMem(), map[string][]*vfs.MemFS{}}
	if err := errors.Join(use(disk.MemFS, write), use(disk, read)); err != nil {
		t.Fatal(err)
	}
	for _, step := range []string{"made", "removed"} {
		var failures []error
		for _, left := range disk.left[step] {
			if err := use(left, read); err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > 0 || len(disk.left[step]) == 0 {
			t.Errorf("once a marker was %s, %d of %d disks lost the database: %.300v", step, len(failures), len(disk.left[step]), errors.Join(failures...))
		}
	}
}
