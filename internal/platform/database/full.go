package database

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// roomFile is written and removed before each opening. Pebble ignores one that a crash has left.
	roomFile = "room"
	// openingBytes is room for the small files of an opening, besides the catalog.
	openingBytes = 64 << 10
)

// fullAt is when a database of this process last failed for lack of room.
var fullAt atomic.Pointer[time.Time]

// LacksRoom reports whether a database of this process is waiting for room on its disk. One that is tries several times a second.
func LacksRoom() bool {
	at := fullAt.Load()
	return at != nil && time.Since(*at) < 3*time.Second
}

// IsFull reports whether a write failed for lack of room, on the disk or in a quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// CatalogBytes returns the size of a database's catalog, or 0 if it has none.
func CatalogBytes(disk vfs.FS, dir string) (int64, error) {
	found, err := pebble.Peek(dir, disk)
	if err != nil || found.ManifestFilename == "" {
		return 0, err
	}
	if info, err := disk.Stat(found.ManifestFilename); err == nil { // an opening reports one that is missing
		return info.Size(), nil
	}
	return 0, nil
}

// checkRoom fails unless the disk has room for another catalog. Pebble writes one at each opening, and ends the process if it can't.
func checkRoom(disk vfs.FS, dir string) error {
	catalog, err := CatalogBytes(disk, dir)
	if err != nil {
		return err
	}
	path := disk.PathJoin(dir, roomFile)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, openingBytes+catalog))
		err = errors.Join(err, file.Close(), disk.Remove(path))
	}
	if err != nil {
		return fmt.Errorf("can't write in %s: %w", dir, err)
	}
	return nil
}

// openWithoutCompacting lets no compaction begin until the database is open. Pebble 2.1 may begin one and then fail to open.
// It neither stops nor awaits that one, which goes on with freed caches, in a folder that is no longer locked.
func openWithoutCompacting(dir string, options *pebble.Options) (*pebble.DB, error) {
	options = options.Clone()
	held := &heldScheduler{CompactionScheduler: options.Experimental.CompactionScheduler}
	options.Experimental.CompactionScheduler = held
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	held.released.Store(true)
	if ok, grant := held.TrySchedule(); ok {
		grant.Done() // the end of one compaction starts the one that waits
	}
	return db, nil
}

type heldScheduler struct {
	pebble.CompactionScheduler
	released atomic.Bool
}

func (s *heldScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.released.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}
