// Package backup keeps what brings a group back after all its disks are lost: a snapshot of its
// state, and history's segments, which have the entries since then with all their inputs.
//
//	network         which log the backup is of
//	group-7-81234   group 7's store as of position 81234
//	history         a copy of the segments, unless the network keeps them in S3
//	work            whatever is still changing
//
// A snapshot or a segment appears whole and never changes, so Restore can run beside Keep.
package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/snapshot"
)

func groupPrefix(g entry.Group) string { return fmt.Sprintf("group-%d-", g) }

// A folder is a path on a disk.
type folder struct {
	fs   vfs.FS
	path string
}

func (f folder) in(name string) folder { return folder{f.fs, f.fs.PathJoin(f.path, name)} }

func (f folder) numbered(prefix string, n uint64) folder { return f.in(fmt.Sprint(prefix, n)) }

func (f folder) exists() bool {
	_, err := f.fs.Stat(f.path)
	return err == nil
}

func (f folder) remove() error { return f.fs.RemoveAll(f.path) }

// read passes the file at the path to a function.
func (f folder) read(decode func(io.Reader) error) error {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := decode(file); err != nil {
		return fmt.Errorf("reading %s: %w", f.path, err)
	}
	return nil
}

// write replaces the file at the path, whole and durably.
func (f folder) write(encode func(io.Writer) error) error {
	if err := snapshot.WriteFile(f.fs, f.path, encode); err != nil {
		return err
	}
	return snapshot.SyncFolder(f.fs, f.fs.PathDir(f.path))
}

func (f folder) make() error {
	return errors.Join(f.fs.MkdirAll(f.path, 0o755), snapshot.SyncFolder(f.fs, f.fs.PathDir(f.path)))
}

func (f folder) moveTo(to folder) error {
	if err := f.fs.Rename(f.path, to.path); err != nil {
		return err
	}
	return snapshot.SyncFolder(f.fs, f.fs.PathDir(to.path))
}

// numbers returns those of the names with a prefix, highest first.
func (f folder) numbers(prefix string) (numbers []uint64, err error) {
	names, err := f.fs.List(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, prefix); ok {
			if n, err := strconv.ParseUint(digits, 10, 64); err == nil {
				numbers = append(numbers, n)
			}
		}
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return numbers, err
}

// newest returns the highest number with a prefix, if there is any.
func (f folder) newest(prefix string) (n uint64, ok bool, err error) {
	numbers, err := f.numbers(prefix)
	if len(numbers) == 0 {
		return 0, false, err
	}
	return numbers[0], true, err
}

// keepNewest removes all but the highest few of the folders with a prefix.
func (f folder) keepNewest(prefix string, few int) error {
	numbers, err := f.numbers(prefix)
	for _, n := range numbers[min(few, len(numbers)):] {
		// Renamed first, so that nobody takes what is left of it for the whole.
		doomed := f.in(prefix + "removed")
		err = errors.Join(err, doomed.remove(), f.numbered(prefix, n).moveTo(doomed), doomed.remove())
	}
	return err
}

// copyTo copies a database that nobody has open. Only its large files, which Pebble never changes, may be shared.
func (f folder) copyTo(to folder) error {
	names, err := f.fs.List(f.path)
	if err := errors.Join(err, to.remove(), to.make()); err != nil {
		return err
	}
	for _, name := range names {
		from, to := f.in(name), to.in(name)
		if from.fs == to.fs && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
			err = vfs.LinkOrCopy(f.fs, from.path, to.path)
		} else {
			err = vfs.CopyAcrossFS(from.fs, from.path, to.fs, to.path)
		}
		if err != nil {
			return err
		}
	}
	return snapshot.SyncFolder(to.fs, to.path)
}
