package database

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
)

func cloneSample(t *testing.T, disk vfs.FS) vfs.FS {
	clone := vfs.NewMem()
	_, err := vfs.Clone(disk, clone, sampleDir, sampleDir)
	noError(t, err)
	return clone
}

func catalogOf(t *testing.T, disk vfs.FS) string {
	found, err := pebble.Peek(sampleDir, disk)
	noError(t, err)
	return found.ManifestFilename
}

func TestAFlippedBitInTheCatalogLosesNothing(t *testing.T) {
	sample := newSample(t)
	path := catalogOf(t, sample)
	for at := int64(0); ; at += 3 {
		disk := cloneSample(t, sample)
		if !flip(t, disk, path, at) {
			return
		}
		db := openSample(t, disk, func(err error) { t.Error(err) })
		for _, key := range []string{"a0", "b7"} {
			_, closer, err := db.Get([]byte(key))
			if err != nil {
				t.Fatalf("with a flipped bit in byte %d, %s: %v", at, key, err)
			}
			noError(t, closer.Close())
		}
		noError(t, db.Close())
	}
}

func TestADatabaseThatLosesItsCatalogKeepsItsFiles(t *testing.T) {
	for loss, lose := range map[string]func(*testing.T, vfs.FS){
		"a record": func(t *testing.T, disk vfs.FS) {
			path := catalogOf(t, disk)
			info, err := disk.Stat(path)
			noError(t, err)
			flip(t, disk, path, info.Size()/3)
			flip(t, disk, path, info.Size()/3+1)
		},
		"its marker": func(t *testing.T, disk vfs.FS) {
			noError(t, disk.Remove(sampleDir+"/marker.manifest.000001.MANIFEST-000001"))
		},
	} {
		t.Run(loss, func(t *testing.T) {
			disk := newSample(t)
			files := slices.Concat(sampleFiles(t, disk, ".sst"), sampleFiles(t, disk, ".blob"))
			lose(t, disk)
			if db, err := Open(sampleDir, compat.Store, Options(disk, quiet, func(error) {})); err == nil {
				noError(t, db.Close())
			}
			for _, path := range files {
				_, err := disk.Stat(sampleDir + ".kept" + "/" + disk.PathBase(path))
				noError(t, err)
			}
		})
	}
}

func TestASecondLossOfTheCatalogSparesTheFilesOfTheFirst(t *testing.T) {
	disk := newSample(t)
	var tables []string
	for range 2 {
		tables = append(tables, sampleFiles(t, disk, ".sst")...)
		markers, err := disk.List(sampleDir)
		noError(t, err)
		for _, name := range slices.DeleteFunc(markers, func(name string) bool { return !strings.HasPrefix(name, "marker.manifest") }) {
			noError(t, disk.Remove(sampleDir+"/"+name))
		}
		noError(t, guardCatalog(disk, sampleDir, pebble.DefaultLogger)) // as a start that then fails
		db := openSample(t, disk, func(err error) { t.Error(err) })
		noError(t, errors.Join(db.Set([]byte("c"), nil, pebble.NoSync), db.Flush(), db.Close()))
	}
	folders, err := disk.List(disk.PathDir(sampleDir))
	noError(t, err)
	if folders = slices.DeleteFunc(folders, func(name string) bool { return !strings.HasSuffix(name, ".kept") }); len(folders) != 2 {
		t.Errorf("two losses have left %v", folders)
	}
	for _, table := range tables {
		if !slices.ContainsFunc(folders, func(folder string) bool {
			_, err := disk.Stat(disk.PathJoin(disk.PathDir(sampleDir), folder, disk.PathBase(table)))
			return err == nil
		}) {
			t.Errorf("%s is gone", table)
		}
	}
}

func TestACatalogThatACrashCutShortIsNotDamaged(t *testing.T) {
	var written bytes.Buffer
	records, random := record.NewWriter(&written), rand.NewChaCha8([32]byte{})
	for _, size := range []int{catalogBlock - chunkHeader - 3, 100, 2 * catalogBlock, 0, 300} { // the first leaves no room for a header
		w, err := records.Next()
		noError(t, err)
		data := make([]byte, size)
		random.Read(data)
		_, err = w.Write(data)
		noError(t, err)
	}
	noError(t, records.Close())
	for end := written.Len(); end > 0; end -= 997 {
		if mended, cut := mendChunks(written.Bytes()[:end]); len(mended) > 0 || cut {
			t.Fatalf("of its first %d bytes, %v are mended, and cut is %v", end, mended, cut)
		}
	}
	damaged := bytes.Clone(written.Bytes())
	at := len(damaged) - 5
	damaged[at] ^= 4
	if mended, _ := mendChunks(damaged); !bytes.Equal(damaged, written.Bytes()) {
		t.Errorf("it mended %v, not byte %d", mended, at)
	}
}
