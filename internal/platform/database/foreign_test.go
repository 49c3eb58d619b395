package database

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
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

// Files that the first release wrote have the same names in every database.
func TestAnotherDatabasesBlobFileIsDamage(t *testing.T) {
	disk, other := newSample(t), vfs.NewMem()
	db := openSample(t, other, func(err error) { t.Error(err) })
	for i := range 8 {
		noError(t, db.Set([]byte{byte(i)}, []byte(strings.Repeat("x", 200)), pebble.NoSync))
	}
	noError(t, errors.Join(db.Flush(), db.Close()))
	path := slices.Min(sampleFiles(t, disk, ".blob"))
	noError(t, disk.Remove(path))
	noError(t, vfs.CopyAcrossFS(other, sampleFiles(t, other, ".blob")[0], disk, path))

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

// overlay copies the files with one of the endings over another disk's folder, as cp does.
func overlay(t *testing.T, from, onto vfs.FS, endings ...string) {
	for _, ending := range endings {
		for _, path := range sampleFiles(t, from, ending) {
			noError(t, onto.RemoveAll(path))
			noError(t, vfs.CopyAcrossFS(from, path, onto, path))
		}
	}
}

// Two databases write the same keys with values of the same length, so all their files have the same sizes.
func TestAnotherDatabasesFilesGiveNoWrongValue(t *testing.T) {
	write := func(disk vfs.FS, letter string) {
		db := openSample(t, disk, func(err error) { t.Error(err) })
		noError(t, db.Set([]byte("in a blob"), []byte(strings.Repeat(letter, 200)), pebble.NoSync))
		noError(t, errors.Join(db.Set([]byte("in a table"), []byte(letter), pebble.NoSync), db.Flush(), db.Close()))
	}
	for _, endings := range [][]string{{".blob"}, {".sst"}, {".blob", ".sst"}} {
		for _, isCopy := range []bool{false, true} {
			own, other := vfs.NewMem(), vfs.NewMem()
			if isCopy { // a replica that was built from this one, and went its own way
				write(own, "w")
				_, err := vfs.Clone(own, other, sampleDir, sampleDir)
				noError(t, err)
			}
			write(own, "x")
			write(other, "y")
			overlay(t, other, own, endings...)
			db := openSample(t, own, func(err error) { t.Error(err) })
			if large, small := get(db, "in a blob"), get(db, "in a table"); string(large) != strings.Repeat("x", 200) || string(small) != "x" {
				t.Errorf("with the other's %v files (a copy: %v), the keys have %.5q and %q", endings, isCopy, large, small)
			}
			noError(t, db.Close())
		}
	}
}

// A firstReleasesDisk keeps skipNumbers from having any effect.
type firstReleasesDisk struct{ vfs.FS }

func (d firstReleasesDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if len(d.PathBase(name)) > len("temporary.000000.dbtmp") && strings.HasSuffix(name, ".dbtmp") {
		name = "/skipped"
	}
	return d.FS.Create(name, category)
}

func TestAnotherCopysFileOfTheFirstReleaseIsDamage(t *testing.T) {
	for _, ending := range []string{".blob", ".sst"} {
		own, other, same := vfs.NewMem(), vfs.NewMem(), vfs.NewMem()
		for letter, disk := range map[string]vfs.FS{"x": own, "y": other} {
			db := openSample(t, firstReleasesDisk{disk}, func(err error) { t.Error(err) })
			noError(t, db.Set([]byte("in a blob"), []byte(strings.Repeat(letter, 200)), pebble.NoSync))
			noError(t, errors.Join(db.Set([]byte("in a table"), []byte(letter), pebble.NoSync), db.Flush(), db.Close()))
		}
		_, err := vfs.Clone(own, same, sampleDir, sampleDir)
		noError(t, err)
		for range 2 { // the upgrade, and then a true copy
			noError(t, openSample(t, own, func(err error) { t.Error(err) }).Close())
			overlay(t, same, own, ending)
		}

		overlay(t, other, own, ending)
		db, err := Open(sampleDir, compat.Store, Options(own, quiet, func(error) {}))
		if err == nil {
			t.Errorf("with the other's %s file, the keys have %.5q and %q", ending, get(db, "in a blob"), get(db, "in a table"))
			noError(t, db.Close())
		} else if !IsDamage(err) {
			t.Error(err)
		}
	}
}
