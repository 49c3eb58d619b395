package testnet

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/node"
)

const (
	disksVariable = "WEFT_TEST_DISKS" // a folder with a Condition for each node
	// If that folder has this file, the disk of the first node whose snapshot is read hangs from then on.
	mine = "mine"
)

// Disks makes nodes' disks hang or be small.
type Disks struct {
	n   *Net
	dir string
}

// WithDisks has the nodes run the test's own program, with the same roles as weft, on Net.Disks. The package's TestMain must be Main.
// It may follow WithLinks.
func WithDisks(n *Net) {
	var err error
	n.nodes, err = os.Executable()
	n.Must(err)
	n.Disks = &Disks{n, n.T.TempDir()}
	n.env = append(n.env, disksVariable+"="+n.Disks.dir, "GOMAXPROCS=4")
}

// Main runs the tests, or a node if this process was started as one.
func Main(m *testing.M) {
	ServeIfNode(func(config *node.Config) {
		if dir := os.Getenv(disksVariable); dir != "" {
			config.FS = newDisk(filepath.Join(dir, config.Self.Name), config.Dir)
		}
	})
	os.Exit(m.Run())
}

// Set gives some nodes' disks a condition, which they notice within 50 ms.
func (d *Disks) Set(c Condition, names ...string) {
	text, _ := json.Marshal(c)
	for _, name := range names {
		path := filepath.Join(d.dir, name)
		d.n.Must(os.WriteFile(path+".new", text, 0o644))
		d.n.Must(os.Rename(path+".new", path))
	}
}

// HangTheNextSource has a disk hang when a copy from it begins. It returns a function that says whether one has.
func (d *Disks) HangTheNextSource() (hung func() bool) {
	path := filepath.Join(d.dir, mine)
	d.n.Must(os.WriteFile(path, nil, 0o644))
	return func() bool { _, err := os.Stat(path); return err != nil }
}

// A Condition is what is wrong with a disk.
type Condition struct {
	Syncs  bool  // hang: the page cache still takes writes and serves reads
	Writes bool  // hang too, and so does whatever changes a folder
	Reads  bool  // hang too, as for blocks that the page cache lacks
	Size   int64 // if not 0, the disk has so many bytes, of which
	Taken  int64 // so many are used by other things than the node's folder
}

type disk struct {
	vfs.FS
	dir       string
	condition atomic.Pointer[Condition]
	used      atomic.Int64
	mine      string // the file whose removal dooms this disk
	doomed    atomic.Bool
}

func newDisk(control, dir string) *disk {
	d := &disk{FS: vfs.Default, dir: dir, mine: filepath.Join(filepath.Dir(control), mine)}
	look := func() {
		c := new(Condition)
		if text, err := os.ReadFile(control); err == nil {
			_ = json.Unmarshal(text, c)
		}
		if c.Size != 0 {
			d.used.Store(FolderBytes(dir))
		}
		d.condition.Store(c)
	}
	look()
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			look()
		}
	}()
	return d
}

// FolderBytes returns the size of the files under a folder.
func FolderBytes(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

func (d *disk) hang(while func(*Condition) bool) {
	for while(d.condition.Load()) || d.doomed.Load() {
		time.Sleep(20 * time.Millisecond)
	}
}

func (d *disk) reading() { d.hang(func(c *Condition) bool { return c.Reads }) }
func (d *disk) writing() { d.hang(func(c *Condition) bool { return c.Reads || c.Writes }) }
func (d *disk) syncing() {
	d.hang(func(c *Condition) bool { return c.Reads || c.Writes || c.Syncs })
}

func (d *disk) free(c *Condition) int64 { return max(c.Size-c.Taken-d.used.Load(), 0) }

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	c := d.condition.Load()
	if c.Size == 0 {
		return d.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{TotalBytes: uint64(c.Size), AvailBytes: uint64(d.free(c)), UsedBytes: uint64(c.Size - d.free(c))}, nil
}

func (d *disk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &diskFile{f, d}, nil
}

func (d *disk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.writing()
	return d.wrap(d.FS.Create(name, c))
}

func (d *disk) Open(name string, o ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(name, filepath.Join(d.dir, "snapshots")) && os.Remove(d.mine) == nil {
		d.doomed.Store(true)
	}
	d.reading()
	return d.wrap(d.FS.Open(name, o...))
}

func (d *disk) OpenDir(name string) (vfs.File, error) { return d.wrap(d.FS.OpenDir(name)) }

func (d *disk) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	d.writing()
	return d.wrap(d.FS.OpenReadWrite(name, c, o...))
}

func (d *disk) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.writing()
	return d.wrap(d.FS.ReuseForWrite(from, to, c))
}

func (d *disk) Rename(from, to string) error { d.writing(); return d.FS.Rename(from, to) }
func (d *disk) Remove(name string) error     { d.writing(); return d.FS.Remove(name) }

type diskFile struct {
	vfs.File
	disk *disk
}

func (f *diskFile) Read(b []byte) (int, error) { f.disk.reading(); return f.File.Read(b) }
func (f *diskFile) ReadAt(b []byte, at int64) (int, error) {
	f.disk.reading()
	return f.File.ReadAt(b, at)
}

// room fails if the file would grow by more than is free.
func (f *diskFile) room(bytes int, at int64) error {
	f.disk.writing()
	c := f.disk.condition.Load()
	if c.Size == 0 {
		return nil
	}
	growth := int64(bytes)
	if info, err := f.Stat(); err == nil && at >= 0 {
		growth = max(at+growth-info.Size(), 0)
	}
	if growth > f.disk.free(c) {
		return &fs.PathError{Op: "write", Path: "the disk", Err: syscall.ENOSPC}
	}
	f.disk.used.Add(growth)
	return nil
}

func (f *diskFile) Write(b []byte) (int, error) {
	if err := f.room(len(b), -1); err != nil {
		return 0, err
	}
	return f.File.Write(b)
}

func (f *diskFile) WriteAt(b []byte, at int64) (int, error) {
	if err := f.room(len(b), at); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, at)
}

// No power fails here, so a sync only has to take its time.
func (f *diskFile) Sync() error                { f.disk.syncing(); time.Sleep(500 * time.Microsecond); return nil }
func (f *diskFile) SyncData() error            { return f.Sync() }
func (f *diskFile) SyncTo(int64) (bool, error) { return false, nil }
