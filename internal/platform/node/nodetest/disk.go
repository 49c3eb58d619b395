package nodetest

import (
	"cmp"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DiskBytes is the usual size of a SmallDisk.
const DiskBytes = 64 << 20

// A SmallDisk holds a node's folder, and whatever other programs have taken. Writes beyond that fail.
type SmallDisk struct {
	vfs.FS
	taken, size atomic.Int64
}

// Resize gives the disk another size, all of it for the node.
func (d *SmallDisk) Resize(bytes int64) {
	d.taken.Store(0)
	d.size.Store(bytes)
}

func (d *SmallDisk) total() int64 { return cmp.Or(d.size.Load(), DiskBytes) }

// Leave has other programs take all but so many bytes, or give back as much as they can.
func (d *SmallDisk) Leave(free int64) { d.taken.Store(max(d.total()-free-d.Bytes(Dir), 0)) }

// Bytes returns the size of what is under a path. Snapshots don't count, since they are links.
func (d *SmallDisk) Bytes(path string) (bytes int64) {
	info, err := d.Stat(path)
	if err != nil || d.PathBase(path) == "snapshots" {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(path) // it may just have gone
	for _, name := range names {
		bytes += d.Bytes(d.PathJoin(path, name))
	}
	return bytes
}

func (d *SmallDisk) free() int64 { return max(d.total()-d.taken.Load()-d.Bytes(Dir), 0) }

// GetDiskUsage is a vfs.FS's.
func (d *SmallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	total, free := uint64(d.total()), uint64(d.free())
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: free, UsedBytes: total - free}, nil
}

// Create is a vfs.FS's.
func (d *SmallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return smallFile{file, d, name}, nil
}

type smallFile struct {
	vfs.File
	disk *SmallDisk
	name string
}

func (f smallFile) Write(p []byte) (int, error) {
	if free := f.disk.free(); free < int64(len(p)) {
		n, _ := f.File.Write(p[:free])
		return n, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	return f.File.Write(p)
}

// Fill writes a file of zeros, with its folder, as far as the disk has room.
func Fill(disk vfs.FS, path string, bytes int) {
	_ = disk.MkdirAll(disk.PathDir(path), 0o755) // or else Create fails
	if file, err := disk.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(make([]byte, bytes))
		_ = file.Close()
	}
}
