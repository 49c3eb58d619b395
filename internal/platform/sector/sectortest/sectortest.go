// Package sectortest gives a disk bad sectors.
package sectortest

import (
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Spoil returns a disk on which the files whose paths begin with a prefix can't be read. Files that are made later can.
func Spoil(t testing.TB, disk vfs.FS, prefix string) vfs.FS {
	t.Helper()
	dir, spoilt := disk.PathDir(prefix), &spoiltDisk{}
	names, err := disk.List(dir)
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, disk.PathBase(prefix)) }); len(names) == 0 {
		t.Fatalf("no file begins with %s: %v", prefix, err)
	}
	for _, name := range names {
		spoilt.paths.Store(disk.PathJoin(dir, name), true)
	}
	spoilt.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			spoilt.paths.Delete(op.Path)
		}
		if _, bad := spoilt.paths.Load(op.Path); bad && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	return spoilt
}

type spoiltDisk struct {
	vfs.FS
	paths sync.Map
}

func (d *spoiltDisk) Rename(from, to string) error {
	d.paths.Delete(to)
	return d.FS.Rename(from, to)
}
