// Package database holds what the users of Pebble share: one that has no
// write-ahead log, and that reports damage instead of ending the process.
package database

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/workers"
)

// Options returns options to be tuned further. damaged may be called from any goroutine.
func Options(disk vfs.FS, log *slog.Logger, damaged func(error)) *pebble.Options {
	slow := &brake{FS: orderedMarkers{disk}}
	complaints := rate.Sometimes{Interval: time.Minute} // the log is as a rule on the same disk, which may be full
	o := &pebble.Options{
		FS:                 &blobGuard{FS: slow, log: logger{log}, damaged: damaged},
		Logger:             logger{log},
		FormatMajorVersion: pebble.FormatValueSeparation,
		// The network's log is the write-ahead log.
		DisableWAL:                  true,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       200,
		MaxManifestFileSize:         4 << 20,
		MaxOpenFiles:                4096,
		EventListener: &pebble.EventListener{
			FlushBegin:      func(pebble.FlushInfo) { workers.Spare() },
			FlushEnd:        func(pebble.FlushInfo) { workers.EndSpare() },
			CompactionBegin: func(pebble.CompactionInfo) { workers.Spare() },
			CompactionEnd:   func(pebble.CompactionInfo) { workers.EndSpare() },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { damaged(info.Details) },
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) {
					damaged(err)
				}
				if IsFull(err) {
					fullAt.Store(new(time.Now()))
				}
				slow.on.Store(true)
				complaints.Do(func() { log.Error("the database can't flush or compact", "error", err.Error()) })
			},
		},
	}
	// The usual scheduler wakes ten times a second, in case the allowed number of
	// compactions has changed. Here that changes only with a flush or a compaction.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return o
}

// Open opens a database, or makes one. It does not touch one whose format this binary does not know.
// A blob file that is missing, or has another size than it should, is reported as damage before Open returns, and the rest can be read.
// A full disk is syscall.ENOSPC. After a failure nothing uses the folder, so it may be opened again.
func Open(dir string, f compat.Format, options *pebble.Options) (*pebble.DB, error) {
	if err := format.Claim(options.FS, dir, f); err != nil {
		return nil, err
	}
	if guard, ok := options.FS.(*blobGuard); ok {
		if err := guardCatalog(guard.FS, dir, options.Logger); err != nil {
			return nil, err
		}
		if err := guard.findMissing(dir); err != nil {
			return nil, err
		}
		if err := checkDigests(guard.FS, dir, guard.live); err != nil {
			return nil, err
		}
	}
	if err := checkRoom(options.FS, dir); err != nil {
		return nil, err
	}
	if err := skipNumbers(options.FS, dir); err != nil {
		return nil, err
	}
	return openWithoutCompacting(dir, options)
}

// DiskBytes is the size of a database's files. Pebble 2.1's own sum leaves out the blob files that it found on opening.
func DiskBytes(db *pebble.DB) uint64 {
	m := db.Metrics()
	m.BlobFiles.Local.LiveSize = m.BlobFiles.LiveSize
	return m.DiskSpaceUsage()
}

// A brake delays the next file after a failure: on a full disk, Pebble would try again thousands of times a second.
type brake struct {
	vfs.FS
	on atomic.Bool
}

func (b *brake) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if b.on.Swap(false) {
		time.Sleep(200 * time.Millisecond)
	}
	return b.FS.Create(name, category)
}

var errBlob = errors.New("the blob file is damaged")

// IsCorruption reports whether a read failed because of damage. A bad sector counts, though not for Pebble.
func IsCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, errBlob) || sector.IsBad(err)
}

// IsDamage tells damage to a folder that would not open from the troubles of a
// machine, which pass, and from another release's format. Pebble marks only some of the former.
func IsDamage(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return err != nil && !errors.Is(err, compat.ErrUnknown) && (!system || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged))
}

// ConfirmBadSector takes a failure to open a database, and makes it one that IsDamage if some file still can't be read.
func ConfirmBadSector(disk vfs.FS, dir string, err error) error {
	if sector.IsBad(err) && sector.AnyBad(disk, dir) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// LinkOrCopy gives a file a second name or, if that fails for any reason, a copy. Pebble's own gives up
// if the link is not permitted, as for another user's file, or on a file system without links.
func LinkOrCopy(disk vfs.FS, from, to string) error {
	if err := disk.Link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	return vfs.Copy(disk, from, to)
}

// A blobGuard finds a missing blob file, a damaged footer or another database's file before Pebble does,
// because version 2.1 panics on those, or gives wrong values, instead of reporting them.
type blobGuard struct {
	vfs.FS
	log     pebble.Logger
	damaged func(error)
	dir     string
	live    []string // in dir, as are the others
	missing []string
	strays  []string // no part of the database, but with the number of a file that is
	sizes   blobSizes
}

// findMissing looks for the blob files that a closed database should have. Pebble checks only its tables on opening.
func (g *blobGuard) findMissing(dir string) error {
	db, err := OpenToRead(g.FS, dir)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	live, sizes := liveFilesAndSizes(db)
	present, err := g.FS.List(dir)
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	slices.Sort(present)
	g.live, g.sizes, g.strays = slices.Clone(live), sizes, nil
	for _, name := range live {
		number, isBlob := strings.CutSuffix(name, ".blob")
		twin := number + ".sst"
		if !isBlob {
			twin = strings.TrimSuffix(name, ".sst") + ".blob"
		}
		if _, found := slices.BinarySearch(present, twin); found {
			g.strays = append(g.strays, twin)
		}
		if err := sizes.check(g.FS, g.PathJoin(dir, name)); errors.Is(err, errBlob) {
			g.damaged(err)
		}
	}
	g.dir, g.missing = dir, slices.DeleteFunc(live, func(name string) bool {
		_, found := slices.BinarySearch(present, name)
		return found
	})
	if len(g.missing) > 0 {
		g.damaged(fmt.Errorf("%s is missing: %w", g.PathJoin(dir, g.missing[0]), errBlob))
	}
	return nil
}

// List includes the missing files. Pebble would panic on one that it has not seen listed, without trying to Open it.
// It leaves out the strays: Pebble knows files by their numbers, and would panic on taking one for its twin.
func (g *blobGuard) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	if err == nil && dir == g.dir {
		names = append(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(g.strays, name) }), g.missing...)
	}
	return names, err
}

func (g *blobGuard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	// Pebble writes that file anew at each start, without a checksum, and refuses a database whose last one it can't
	// parse. It only compares the names of the comparer and the merger, which never change here. So it is never read.
	if strings.HasPrefix(g.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	if strings.HasSuffix(name, ".blob") {
		err := g.sizes.check(g.FS, name)
		if err == nil {
			err = g.readFooter(name)
		}
		if pebble.IsCorruptionError(err) || errors.Is(err, errBlob) || errors.Is(err, fs.ErrNotExist) {
			g.damaged(err)
			return nil, fmt.Errorf("%s: %w", name, errBlob) // not Pebble's own error, on which it would panic
		}
	}
	return g.FS.Open(name, options...)
}

func (g *blobGuard) readFooter(name string) error {
	file, err := g.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf ends the process, as Pebble requires when it can't write its catalog. A failing disk is no bug, so no stack is printed.
func (l logger) Fatalf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "weft: the database can't go on, so this node stops. Remove the cause, and start it again: "+format+"\n", args...)
	os.Exit(1)
}
