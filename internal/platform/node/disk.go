package node

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/protocol"
)

// Disk measures the file system of the node's folder.
func (e *Env) Disk() protocol.Disk { return DiskOf(e.FS, e.Dir) }

// DiskOf measures the file system of a folder as df does: what is reserved for root does not count.
func DiskOf(fs vfs.FS, dir string) protocol.Disk {
	usage, _ := fs.GetDiskUsage(dir) // the zero value says that it is unknown
	return protocol.Disk{Bytes: usage.UsedBytes + usage.AvailBytes, Free: usage.AvailBytes}
}

// mountOf returns the topmost folder above a path that is on the same file system, so that nodes on one disk give it one name.
func mountOf(path string) (mount string) {
	path, _ = filepath.Abs(path) // the name is only shown
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	for own := (*syscall.Stat_t)(nil); path != mount; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		if err != nil {
			break
		}
		stat := info.Sys().(*syscall.Stat_t)
		if own != nil && stat.Dev != own.Dev {
			break
		}
		own, mount = stat, path
	}
	return mount
}
