package database

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/compat"
)

func quietOptions(disk vfs.FS) *pebble.Options {
	return Options(disk, slog.New(slog.DiscardHandler), func(error) {})
}

// dueForCompaction returns a disk with a closed database in "db".
func dueForCompaction(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	options := quietOptions(disk)
	options.DisableAutomaticCompactions = true
	db, err := Open("db", compat.Store, options)
	if err != nil {
		t.Fatal(err)
	}
	for range 20 {
		err = errors.Join(err, db.Set([]byte("a"), nil, pebble.NoSync), db.Set([]byte("z"), nil, pebble.NoSync), db.Flush())
	}
	if err := errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	return disk
}

// fullFor has no room for the files that it is told of.
func fullFor(disk vfs.FS, refuses func(path string) bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && refuses(op.Path) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestOpeningOnAFullDiskIsAnErrorAndNoCrash(t *testing.T) {
	full := fullFor(dueForCompaction(t), func(string) bool { return true })
	if _, err := Open("db", compat.Store, quietOptions(full)); !errors.Is(err, syscall.ENOSPC) || IsDamage(err) {
		t.Fatalf("got %v", err)
	}
}

func TestAFailedOpeningLeavesNoCompactionRunning(t *testing.T) {
	disk := dueForCompaction(t)
	var begun, ended atomic.Int32
	open := func(disk vfs.FS) (*pebble.DB, error) {
		options := quietOptions(disk)
		options.DisableTableStats = true // their arrival would start a compaction too
		options.EventListener.CompactionBegin = func(pebble.CompactionInfo) { begun.Add(1) }
		options.EventListener.CompactionEnd = func(pebble.CompactionInfo) { ended.Add(1) }
		return Open("db", compat.Store, options)
	}
	synctest.Test(t, func(t *testing.T) {
		_, err := open(fullFor(disk, func(path string) bool { return strings.HasSuffix(path, ".dbtmp") }))
		if synctest.Wait(); !errors.Is(err, syscall.ENOSPC) || begun.Load() > 0 {
			t.Fatalf("the opening gave %v, and began %d compactions", err, begun.Load())
		}
		db, err := open(disk)
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		if synctest.Wait(); ended.Load() == 0 {
			t.Error("the compaction was not made once the database was open")
		}
	})
}

func TestAFlushThatWaitsForRoomIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fullAt.Store(nil)
		var full atomic.Bool
		db, err := Open("db", compat.Store, quietOptions(fullFor(vfs.NewMem(), func(path string) bool { return full.Load() && strings.HasSuffix(path, ".sst") })))
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		defer full.Store(false)
		full.Store(true)
		err = db.Set([]byte("a"), nil, pebble.NoSync)
		if _, unflushed := db.AsyncFlush(); err != nil || unflushed != nil {
			t.Fatal(err, unflushed)
		}
		for deadline := time.Now().Add(time.Minute); !LacksRoom(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the full disk went unnoticed")
			}
		}
	})
}

// A tightDisk has room for only so many bytes in a blob file.
type tightDisk struct {
	vfs.FS
	room atomic.Int64
}

type tightFile struct {
	vfs.File
	room, written int64
}

func (d *tightDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".blob") {
		file = &tightFile{File: file, room: d.room.Load()}
	}
	return file, err
}

func (f *tightFile) Preallocate(offset, length int64) error {
	if offset+length > f.room {
		return syscall.ENOSPC
	}
	return nil
}

func (f *tightFile) Write(p []byte) (int, error) {
	if f.written += int64(len(p)); f.written > f.room {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func TestTheDiskMayFillAnywhereInABlobFile(t *testing.T) {
	for _, values := range []int{1, 30} {
		for room := 0; room <= values*1000; room += 500 {
			synctest.Test(t, func(t *testing.T) {
				disk := &tightDisk{FS: vfs.NewMem()}
				disk.room.Store(int64(room))
				options := quietOptions(disk)
				options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
					return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100}
				}
				db, err := Open("db", compat.Store, options)
				if err != nil {
					t.Fatal(err)
				}
				defer db.Close()
				random := rand.NewChaCha8([32]byte{})
				for i := range values {
					value := make([]byte, 1000)
					_, _ = random.Read(value)
					err = errors.Join(err, db.Set([]byte{byte(i)}, value, pebble.NoSync))
				}
				time.AfterFunc(time.Second, func() { disk.room.Store(1 << 30) })
				began := time.Now()
				if err := errors.Join(err, db.Flush()); err != nil || time.Since(began) < time.Second {
					t.Errorf("with room for %d bytes, the flush took %v and gave %v", room, time.Since(began), err)
				}
			})
		}
	}
}

// The log is on the same disk as a rule, and would take the room that a snapshot needs.
func TestADatabaseThatLacksRoomLogsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		var logged bytes.Buffer
		isFull.Store(true)
		disk := fullFor(vfs.NewMem(), func(path string) bool { return isFull.Load() && strings.HasSuffix(path, ".sst") })
		db, err := Open("db", compat.Store, Options(disk, slog.New(slog.NewTextHandler(&logged, nil)), func(error) {}))
		if err != nil {
			t.Fatal(err)
		}
		if err := db.Set([]byte("a"), nil, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(5*time.Minute, func() { isFull.Store(false) })
		if err := errors.Join(db.Flush(), db.Close()); err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(logged.String(), syscall.ENOSPC.Error()) || logged.Len() > 2<<10 {
			t.Errorf("in five minutes it logged %d bytes: %.300s", logged.Len(), &logged)
		}
	})
}
