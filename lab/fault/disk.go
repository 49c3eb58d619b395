package fault

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncTakes stands in for the real sync, which a shadowed disk has no use for.
const syncTakes = 500 * time.Microsecond

// A disk is the real one with a shadow in memory that gets every change too. The
// real files outlast a kill; the shadow knows what would outlast a loss of power.
type disk struct {
	vfs.FS
	shadow *vfs.MemFS
	dir    string
	power  sync.RWMutex // held for writing once it is off

	backlog backlog

	condition             atomic.Pointer[Condition]
	doomed                atomic.Bool  // see Condition.Mine
	usedBytes, measuredAt atomic.Int64 // of the folder; in Unix milliseconds
}

func (d *disk) hang(while func(*Condition) bool) {
	for while(d.condition.Load()) || d.doomed.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func reads(c *Condition) bool  { return c.ReadsHang }
func writes(c *Condition) bool { return c.WritesHang }
func syncs(c *Condition) bool  { return c.WritesHang || c.SyncsHang }

// FolderBytes returns the size of the files under a folder.
func FolderBytes(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// free is for a condition with DiskBytes.
func (d *disk) free(c *Condition) int64 {
	if now := time.Now().UnixMilli(); now-d.measuredAt.Load() > 50 {
		d.usedBytes.Store(FolderBytes(d.dir))
		d.measuredAt.Store(now)
	}
	return max(c.DiskBytes-c.TakenBytes-d.usedBytes.Load(), 0)
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	c := d.condition.Load()
	if c.DiskBytes == 0 {
		return d.FS.GetDiskUsage(path)
	}
	free := d.free(c)
	return vfs.DiskUsage{TotalBytes: uint64(c.DiskBytes), AvailBytes: uint64(free), UsedBytes: uint64(c.DiskBytes - free)}, nil
}

func newDisk(dir string) (*disk, error) {
	d := &disk{FS: vfs.Default, shadow: vfs.NewCrashableMem(), dir: dir}
	d.condition.Store(new(Condition))
	if err := errors.Join(os.MkdirAll(dir, 0o755), d.shadow.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	if _, err := vfs.Clone(d.FS, d.shadow, dir, dir, vfs.CloneSync); err != nil {
		return nil, err
	}
	for parent := dir; ; parent = filepath.Dir(parent) {
		folder, err := d.shadow.OpenDir(parent)
		if err == nil {
			err = errors.Join(folder.Sync(), folder.Close())
		}
		if err != nil || parent == filepath.Dir(parent) {
			return d, err
		}
	}
}

// powerOff stops all changes for good, and puts what survives in the folder's place.
func (d *disk) powerOff(keepPercent int) error {
	d.power.Lock()
	if err := d.backlog.apply(); err != nil {
		return err
	}
	survived := d.shadow.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keepPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	if err := os.RemoveAll(d.dir); err != nil {
		return err
	}
	_, err := vfs.Clone(survived, d.FS, d.dir, d.dir)
	return err
}

// both makes a change on the real disk and, if that works, on the shadow.
func (d *disk) both(change func(vfs.FS) error) error {
	d.hang(writes)
	d.power.RLock()
	defer d.power.RUnlock()
	if err := change(d.FS); err != nil {
		return err
	}
	return errors.Join(d.backlog.apply(), change(d.shadow))
}

func (d *disk) open(open func(vfs.FS) (vfs.File, error)) (vfs.File, error) {
	var files []vfs.File
	err := d.both(func(on vfs.FS) error {
		f, err := open(on)
		files = append(files, f)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &file{readFile{files[0], d}, files[1]}, nil
}

var errFull = &fs.PathError{Op: "write", Path: "the disk", Err: syscall.ENOSPC}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.condition.Load().DiskFull {
		return nil, errFull
	}
	return d.open(func(on vfs.FS) (vfs.File, error) { return on.Create(name, category) })
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func(on vfs.FS) (vfs.File, error) { return on.OpenReadWrite(name, category) })
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	return d.open(func(on vfs.FS) (vfs.File, error) { return on.OpenDir(name) })
}

func (d *disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func(on vfs.FS) (vfs.File, error) { return on.ReuseForWrite(from, to, category) })
}

func (d *disk) Link(from, to string) error {
	return d.both(func(on vfs.FS) error { return on.Link(from, to) })
}

func (d *disk) Rename(from, to string) error {
	return d.both(func(on vfs.FS) error { return on.Rename(from, to) })
}

func (d *disk) Remove(name string) error {
	return d.both(func(on vfs.FS) error { return on.Remove(name) })
}

func (d *disk) RemoveAll(name string) error {
	return d.both(func(on vfs.FS) error { return on.RemoveAll(name) })
}

func (d *disk) MkdirAll(name string, perm os.FileMode) error {
	return d.both(func(on vfs.FS) error { return on.MkdirAll(name, perm) })
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if mine := d.condition.Load().Mine; mine != "" && strings.HasPrefix(name, filepath.Join(d.dir, "snapshots")) && os.Remove(mine) == nil {
		d.doomed.Store(true)
	}
	d.hang(reads)
	d.power.RLock() // or the node would find its files missing while powerOff replaces them
	defer d.power.RUnlock()
	f, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &readFile{f, d}, nil
}

// A readFile is open only for reading, so it has no shadow.
type readFile struct {
	vfs.File
	disk *disk
}

func (f *readFile) Read(b []byte) (int, error) {
	f.disk.hang(reads)
	return f.File.Read(b)
}

func (f *readFile) ReadAt(b []byte, offset int64) (int, error) {
	f.disk.hang(reads)
	return f.File.ReadAt(b, offset)
}

type file struct {
	readFile
	shadow vfs.File
}

// takeRoom reports whether the disk has room for a write at an offset, or at the end if that is negative.
func (f *file) takeRoom(bytes, offset int64) bool {
	c := f.disk.condition.Load()
	if c.DiskBytes == 0 {
		return !c.DiskFull
	}
	if info, err := f.Stat(); err == nil && offset >= 0 {
		bytes = max(offset+bytes-info.Size(), 0)
	}
	hasRoom := bytes <= f.disk.free(c)
	f.disk.usedBytes.Add(bytes)
	return hasRoom
}

// write stops half-way on a full disk.
func (f *file) write(b []byte, offset int64, write func(vfs.File, []byte) (int, error)) (int, error) {
	f.disk.hang(writes)
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	var full error
	if !f.takeRoom(int64(len(b)), offset) {
		b, full = b[:len(b)/2], errFull
	}
	n, err := write(f.File, b)
	if err == nil {
		err = f.disk.backlog.add(change{f.shadow, write, slices.Clone(b)})
	}
	return n, errors.Join(err, full)
}

func (f *file) Write(b []byte) (int, error) { return f.write(b, -1, vfs.File.Write) }

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	return f.write(b, offset, func(to vfs.File, b []byte) (int, error) { return to.WriteAt(b, offset) })
}

func (f *file) Sync() error {
	time.Sleep(syncTakes + f.disk.condition.Load().SyncsTake)
	f.disk.hang(syncs)
	f.disk.power.RLock()
	defer f.disk.power.RUnlock()
	return f.disk.backlog.add(change{file: f.shadow})
}

func (f *file) SyncData() error            { return f.Sync() }
func (f *file) SyncTo(int64) (bool, error) { return false, nil }

func (f *file) Close() error {
	return errors.Join(f.File.Close(), f.disk.backlog.apply(), f.shadow.Close())
}
