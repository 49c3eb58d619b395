package database

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/lab/known"
)

// get returns nil if the read fails.
func get(db *pebble.DB, key string) []byte {
	value, closer, err := db.Get([]byte(key))
	if err != nil {
		return nil
	}
	value = append([]byte(nil), value...)
	if closer.Close() != nil {
		return nil
	}
	return value
}

// As when an old copy of a folder is laid over the present one.
func TestAnotherDatabasesBlobFileIsDamage(t *testing.T) {
	disk, other := newSample(t), vfs.NewMem()
	db := openSample(t, other, func(err error) { t.Error(err) })
	for i := range 8 {
		noError(t, db.Set([]byte{byte(i)}, []byte(strings.Repeat("x", 200)), pebble.NoSync))
	}
	noError(t, errors.Join(db.Flush(), db.Close()))
	path := sampleFiles(t, other, ".blob")[0]
	noError(t, disk.Remove(path))
	noError(t, vfs.CopyAcrossFS(other, path, disk, path))

	if err := Verify(t.Context(), disk, sampleDir); !errors.Is(err, ErrDamaged) {
		t.Errorf("Verify gives %v", err)
	}
	var reported atomic.Bool
	db = openSample(t, disk, func(error) { reported.Store(true) })
	defer db.Close()
	if !reported.Load() {
		t.Error("it opened without complaint")
	}
	if value := get(db, "a0"); value != nil {
		t.Errorf("a key has the value %q", value)
	}
	if get(db, "b0") == nil {
		t.Error("the other file can't be read")
	}
	scrubber := NewScrubber(disk, sampleDir, quiet)
	if scrubber.Hurry(); !errors.Is(scrubber.pass(t.Context(), db), ErrDamaged) {
		t.Error("a scrub would clear the damage")
	}
}

func TestAStrayTableWithABlobFilesNumberIsIgnored(t *testing.T) {
	disk := sortedDisk{newSample(t)}
	table := sampleFiles(t, disk, ".sst")[0]
	for _, path := range sampleFiles(t, disk, ".blob") {
		noError(t, vfs.Copy(disk, table, strings.TrimSuffix(path, ".blob")+".sst"))
	}
	db := openSample(t, disk, func(err error) { t.Error(err) })
	defer db.Close()
	if get(db, "a0") == nil || get(db, "b0") == nil {
		t.Error("a value can't be read")
	}
}

// A sortedDisk lists a table after the blob file of the same number, so that Pebble would go by the table.
type sortedDisk struct{ vfs.FS }

func (d sortedDisk) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	slices.Sort(names)
	return names, err
}

// Hosts and relays catch this in code, results, entries and batches, but not in a settlement.
func TestAnotherDatabasesBlobFileOfTheSameSizeIsDamage(t *testing.T) {
	known.Bug(t, 310)
	disks := [2]vfs.FS{vfs.NewMem(), vfs.NewMem()}
	for i, disk := range disks {
		db := openSample(t, disk, func(err error) { t.Error(err) })
		noError(t, errors.Join(db.Set([]byte("a"), []byte(strings.Repeat("xy"[i:i+1], 200)), pebble.NoSync), db.Flush(), db.Close()))
	}
	path := sampleFiles(t, disks[0], ".blob")[0]
	noError(t, errors.Join(disks[0].Remove(path), vfs.CopyAcrossFS(disks[1], path, disks[0], path)))
	db := openSample(t, disks[0], func(error) {})
	defer db.Close()
	if value := get(db, "a"); value != nil && value[0] != 'x' {
		t.Error("a key has the other database's value")
	}
}
