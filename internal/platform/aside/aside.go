// Package aside is how data that can't be trusted leaves its place, without being deleted. Nothing but an operator, or a recovery, reads it again.
//
// The caller closes the data, and decides whether what was set aside before may go. If it may be the last copy of something, the new needs a FreeName.
// Each function is durable once it has returned, and may be repeated after a crash.
package aside

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
)

// These are all the names under which data is set aside. Operators know them from docs/recovery.md.
const (
	// State is a host's store that could not be trusted, or that a restore has found.
	State = "state.aside"
	// ArchiveSuffix ends the name of a relay's last damaged archive.
	ArchiveSuffix = ".damaged"
	// RaftFiles is the folder, inside the Raft log's, with its last damaged files.
	RaftFiles = "damaged"
	// DatabaseSuffix ends the name of a folder, beside a database's, with the files that it had before it lost part of its catalog.
	DatabaseSuffix = ".kept"
	// A backup's snapshot gets one of these prefixes: if it is damaged, or further than a recovered log.
	DamagedSnapshot, LostSnapshot = "damaged-", "lost-"
	// Objects is the directory of history's store with the damaged objects of which no good copy was found.
	Objects = "set-aside"
)

// Folder moves a folder, if it exists, in place of whatever has the new name.
func Folder(disk vfs.FS, from, to string) error { return durable.Replace(disk, from, to) }

// Files puts some of a folder's files in another, in place of all that were there. put moves or links one.
func Files(disk vfs.FS, dir string, names []string, to string, put func(from, to string) error) error {
	if err := errors.Join(disk.RemoveAll(to), disk.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := put(disk.PathJoin(dir, name), disk.PathJoin(to, name)); err != nil {
			return err
		}
	}
	// The new names come first, or a file that was moved could lose both.
	return errors.Join(durable.SyncFolder(disk, to), durable.SyncFolder(disk, disk.PathDir(to)), durable.SyncFolder(disk, dir))
}

// FreeName returns the first of path, path-2, path-3 and so on that does not exist.
func FreeName(disk vfs.FS, path string) (string, error) {
	for name, n := path, 2; ; name, n = fmt.Sprintf("%s-%d", path, n), n+1 {
		if _, err := disk.Stat(name); errors.Is(err, fs.ErrNotExist) {
			return name, nil
		} else if err != nil {
			return "", err
		}
	}
}
