package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/snapshot"
)

const (
	LockFile      = "lock"
	HistoryFolder = "history"
	RecentFolder  = "recent"
)

// A Folder is a path on a disk.
type Folder struct {
	FS   vfs.FS
	Path string
}

func (f Folder) In(name string) Folder { return Folder{f.FS, f.FS.PathJoin(f.Path, name)} }

func (f Folder) Numbered(prefix string, n uint64) Folder { return f.In(fmt.Sprint(prefix, n)) }

// Stat gives fs.ErrNotExist only for what is really absent, and not behind a link that leads nowhere. So do list and read.
func (f Folder) Stat() error {
	_, err := f.FS.Stat(f.Path)
	return snapshot.ExplainAbsence(f.Path, err)
}

func (f Folder) List() ([]string, error) {
	names, err := f.FS.List(f.Path)
	return names, snapshot.ExplainAbsence(f.Path, err)
}

// Exists is true also if the disk won't say. Whoever goes on to use the folder then gets the error.
func (f Folder) Exists() bool {
	err := f.Stat()
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// IsEmpty is false also if the disk won't say. A fresh file system counts as empty.
func (f Folder) IsEmpty() bool {
	info, err := f.FS.Stat(f.Path)
	if err != nil || !info.IsDir() {
		return err == nil && info.Size() == 0
	}
	names, err := f.List()
	return err == nil && (len(names) == 0 || slices.Equal(names, []string{"lost+found"}))
}

// inode returns 0 if the disk does not give one.
func (f Folder) inode() uint64 {
	info, err := f.FS.Stat(f.Path)
	if err != nil {
		return 0
	}
	if stat, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
		return stat.Ino
	}
	return 0
}

func (f Folder) Remove() error { return f.FS.RemoveAll(f.Path) }

func (f Folder) Make() error {
	return errors.Join(f.FS.MkdirAll(f.Path, 0o755), durable.SyncFolder(f.FS, f.FS.PathDir(f.Path)))
}

func (f Folder) MoveTo(to Folder) error {
	if err := f.FS.Rename(f.Path, to.Path); err != nil {
		return err
	}
	return durable.SyncFolder(f.FS, f.FS.PathDir(to.Path))
}

// Numbers returns those of the names with a prefix, highest first.
func (f Folder) Numbers(prefix string) (numbers []uint64, err error) {
	names, err := f.List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var n uint64
		if digits, ok := strings.CutPrefix(name, prefix); ok && naming.Scan(digits, "%d", &n) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return numbers, err
}

// CopyTo copies the files of a database that nobody has open. Only its large files, which are never changed, may be shared.
func (f Folder) CopyTo(to Folder) error { return f.copyThrough(f.FS, to) }

// SalvageTo is copyTo for a folder of which anything is better than nothing. Bad sectors become zeros.
func (f Folder) SalvageTo(to Folder) error { return f.copyThrough(sector.AsZeros(f.FS), to) }

func (f Folder) copyThrough(reader vfs.FS, to Folder) error {
	names, err := f.List()
	if err := errors.Join(err, to.Remove(), to.Make()); err != nil {
		return err
	}
	for _, name := range names {
		from, to := f.In(name), to.In(name)
		if info, err := from.FS.Stat(from.Path); err == nil && info.IsDir() {
			continue
		}
		if from.FS == to.FS && slices.Contains([]string{".sst", ".blob", ".seg", ".idx"}, filepath.Ext(name)) {
			err = database.LinkOrCopy(reader, from.Path, to.Path)
		} else {
			err = vfs.CopyAcrossFS(reader, from.Path, to.FS, to.Path)
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncFolder(to.FS, to.Path)
}

// A NodeFolder is that of a node, or of a machine with nodes.
type NodeFolder struct {
	FS  vfs.FS
	Dir string
}

// NodesOf returns the folders of a machine's nodes. They may lie in the root of a disk.
func NodesOf(machine Folder) (found []Folder) {
	names, _ := machine.In("nodes").List()
	slices.Sort(names)
	for _, name := range names {
		if name != "lost+found" {
			found = append(found, machine.In("nodes").In(name))
		}
	}
	return found
}
