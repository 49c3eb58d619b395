package database

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/compat"
)

const sampleDir = "/db"

var quiet = slog.New(slog.DiscardHandler)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openSample(t *testing.T, disk vfs.FS, damaged func(error)) *pebble.DB {
	options := Options(disk, quiet, damaged)
	options.Levels[0].FilterPolicy, options.Levels[0].BlockSize = bloom.FilterPolicy(10), 512
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
	}
	db, err := Open(sampleDir, compat.Store, options)
	noError(t, err)
	return db
}

// newSample returns a disk with a closed database of two tables, each with a blob file. Some of the values are deleted.
func newSample(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	db := openSample(t, disk, func(err error) { t.Error(err) })
	for _, prefix := range []string{"a", "b"} {
		for i := range 8 {
			value := make([]byte, 200)
			rand.NewChaCha8([32]byte{byte(i)}).Read(value)
			noError(t, db.Set(fmt.Append(nil, prefix, i), value, pebble.NoSync))
		}
		noError(t, db.DeleteRange([]byte("a4"), []byte("a7"), pebble.NoSync))
		noError(t, db.Flush())
	}
	noError(t, db.Close())
	return disk
}

func sampleFiles(t *testing.T, disk vfs.FS, part string) (paths []string) {
	names, err := disk.List(sampleDir)
	for _, name := range names {
		if strings.Contains(name, part) && !strings.HasPrefix(name, "marker") {
			paths = append(paths, sampleDir+"/"+name)
		}
	}
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file has %s in its name: %v", part, err)
	}
	return paths
}

// flip changes a bit, and reports whether the file has that byte.
func flip(t *testing.T, disk vfs.FS, path string, at int64) bool {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	noError(t, err)
	defer file.Close()
	b := []byte{0}
	if _, err := file.ReadAt(b, at); err == io.EOF {
		return false
	}
	_, err = file.WriteAt([]byte{b[0] ^ 1}, at)
	noError(t, err)
	return true
}

func TestVerifyFindsAFlippedBitAnywhere(t *testing.T) {
	disk := newSample(t)
	for _, part := range []string{".sst", ".blob", "MANIFEST"} {
		for _, path := range sampleFiles(t, disk, part) {
			for at := int64(0); flip(t, disk, path, at); at += 7 {
				if err := Verify(t.Context(), disk, sampleDir); !errors.Is(err, ErrDamaged) {
					t.Errorf("with a flipped bit in byte %d of %s: %v", at, path, err)
				}
				flip(t, disk, path, at)
			}
		}
	}
	noError(t, Verify(t.Context(), disk, sampleDir))
}

// The file of options has no checksum, and nothing needs it.
func TestDamagedOptionsCostNeitherTheDatabaseNorItsCopies(t *testing.T) {
	disk := newSample(t)
	spoil := func() {
		for _, path := range sampleFiles(t, disk, "OPTIONS") {
			flip(t, disk, path, 0)
		}
	}
	spoil()
	noError(t, Verify(t.Context(), disk, sampleDir))
	db := openSample(t, disk, func(err error) { t.Error(err) })
	defer db.Close()
	spoil()
	noError(t, db.Checkpoint("/copy"))
	noError(t, Verify(t.Context(), disk, "/copy"))
}

func TestVerifyFindsAMissingFile(t *testing.T) {
	for _, part := range []string{".sst", ".blob", "MANIFEST"} {
		disk := newSample(t)
		noError(t, disk.Remove(sampleFiles(t, disk, part)[0]))
		if err := Verify(t.Context(), disk, sampleDir); !errors.Is(err, ErrDamaged) {
			t.Errorf("without a %s file: %v", part, err)
		}
	}
}

func TestOnlyABadSectorIsDamageAmongTheTroublesOfAMachine(t *testing.T) {
	for trouble, damage := range map[error]bool{syscall.EIO: true, syscall.EMFILE: false} {
		disk := errorfs.Wrap(newSample(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blob") {
				return trouble
			}
			return nil
		}))
		if err := Verify(t.Context(), disk, sampleDir); err == nil || errors.Is(err, ErrDamaged) != damage {
			t.Errorf("on %v: %v", trouble, err)
		}
	}
}

func TestAMissingBlobFileIsReportedAndTheRestCanBeRead(t *testing.T) {
	disk := newSample(t)
	noError(t, disk.Remove(sampleFiles(t, disk, ".blob")[0]))
	var reported atomic.Bool
	db := openSample(t, disk, func(error) { reported.Store(true) })
	defer db.Close()
	if !reported.Load() {
		t.Error("it opened without complaint")
	}
	read := 0
	for _, key := range []string{"a0", "b0"} {
		if _, closer, err := db.Get([]byte(key)); err == nil && closer.Close() == nil {
			read++
		}
	}
	if read != 1 {
		t.Errorf("%d values were read, and one file has gone", read)
	}
	if db.Compact(t.Context(), []byte("a"), []byte("c"), false) != nil {
		t.Log("a compaction fails, but does not panic")
	}
}

func TestAScrubFindsDamageAndRemembersItUntilItIsGone(t *testing.T) {
	await := func(t *testing.T, s *Scrubber, damaged bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); (s.Damage() != nil) != damaged; time.Sleep(time.Millisecond) {
			if s.Hurry(); time.Now().After(deadline) {
				t.Fatalf("the damage stays %v", s.Damage())
			}
		}
	}
	for _, part := range []string{".sst", ".blob", "MANIFEST"} {
		t.Run(part, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := newSample(t)
				db := openSample(t, disk, func(error) {})
				s, ended := NewScrubber(disk, sampleDir, quiet), make(chan struct{})
				go func() {
					defer close(ended)
					s.Run(t.Context(), db)
				}()
				t.Cleanup(func() {
					<-ended
					db.Close()
				})
				flipAll := func() {
					for _, path := range sampleFiles(t, disk, part) {
						flip(t, disk, path, 20)
					}
				}
				flipAll()
				await(t, s, true)
				for NewScrubber(disk, sampleDir, quiet).Damage() == nil { // as after a restart
					time.Sleep(time.Millisecond)
				}
				flipAll()
				await(t, s, false)
			})
		})
	}
}

// A scrub that was given too few files would end well, and forget damage that was known.
func TestTheListOfFilesIsWholeWhileTheDatabaseChanges(t *testing.T) {
	db := openSample(t, newSample(t), func(err error) { t.Error(err) })
	defer db.Close()
	var done atomic.Bool
	var listers sync.WaitGroup
	defer listers.Wait()
	defer done.Store(true)
	for range 4 {
		listers.Go(func() {
			for !done.Load() {
				if names := strings.Join(liveFiles(db), " "); !strings.Contains(names, ".sst") || !strings.Contains(names, ".blob") {
					t.Errorf("the files are %q", names)
					return
				}
			}
		})
	}
	for i := range 300 {
		noError(t, db.Set(fmt.Append(nil, "c", i), nil, pebble.NoSync))
		noError(t, db.Flush())
	}
}

func TestAProofCountsOnlyAPassThatBeganAfterItWasAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSample(t)
		db := openSample(t, disk, func(error) {})
		s := NewScrubber(disk, sampleDir, quiet)
		var running sync.WaitGroup
		running.Go(func() { s.Run(t.Context(), db) })
		t.Cleanup(func() {
			running.Wait()
			db.Close()
		})
		prove := func() (err error) {
			for pass, isWhole := uint64(0), false; !isWhole && err == nil; time.Sleep(time.Millisecond) {
				pass, isWhole, err = s.Prove(pass)
			}
			return err
		}
		noError(t, prove())
		for _, path := range sampleFiles(t, disk, ".sst") {
			flip(t, disk, path, 20)
		}
		if err := prove(); !errors.Is(err, ErrDamaged) {
			t.Errorf("with new damage, it gives %v", err)
		}
	})
}
