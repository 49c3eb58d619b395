package reserve

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
)

const diskBytes, floorBytes = 64 << 20, 2 << 20

// A smallDisk counts what is written and what is reserved. Other programs have taken some of it.
type smallDisk struct {
	vfs.FS
	taken uint64
	bytes map[string]uint64
}

type countedFile struct {
	vfs.File
	disk *smallDisk
	name string
}

func newKeeper(free uint64) (*Keeper, *smallDisk) {
	disk := &smallDisk{vfs.NewMem(), diskBytes - free, map[string]uint64{}}
	return New(&node.Env{FS: disk, Dir: "/", Log: slog.New(slog.DiscardHandler)}, "/state"), disk
}

func (d *smallDisk) free() uint64 {
	free := diskBytes - d.taken
	for _, bytes := range d.bytes {
		free -= bytes
	}
	return free
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free(), UsedBytes: diskBytes - d.free()}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.OpenReadWrite(name, category)
}

func (d *smallDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category)
	return countedFile{file, d, name}, err
}

func (d *smallDisk) Remove(name string) error {
	delete(d.bytes, name)
	return d.FS.Remove(name)
}

func (f countedFile) Write(p []byte) (int, error) {
	f.disk.bytes[f.name] += uint64(len(p))
	return len(p), nil
}

func (f countedFile) Preallocate(offset, length int64) error {
	f.disk.bytes[f.name] = max(f.disk.bytes[f.name], uint64(offset+length))
	return nil
}

func TestTablesStopAtTheFloorAndCatalogsDoNot(t *testing.T) {
	const step = 4096
	for name, grow := range map[string]func(vfs.File, int64) error{
		"/1.sst":  func(f vfs.File, _ int64) error { _, err := f.Write(make([]byte, step)); return err },
		"/2.blob": func(f vfs.File, at int64) error { return f.Preallocate(at, step) },
	} {
		k, disk := newKeeper(2 * floorBytes)
		file, err := k.FS().Create(name, vfs.WriteCategoryUnspecified)
		for at := int64(0); err == nil && disk.free() > 0; at += step {
			err = grow(file, at)
		}
		if free := disk.free(); !database.IsFull(err) || free < floorBytes*3/4 || free > floorBytes+step {
			t.Errorf("%s stops with %d bytes left: %v", name, free, err)
		}
		catalog, err := k.FS().Create("/MANIFEST-3", vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = catalog.Write(make([]byte, step))
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func TestTheBallastIsLentAndTakenBack(t *testing.T) {
	k, disk := newKeeper(diskBytes)
	k.takeBallast()
	for round := range 3 {
		disk.taken += disk.free() // another program fills the disk
		done := k.MakeRoom()
		if k.takeBallast(); disk.free() < leastBallastBytes-uint64(round)*leftBytes {
			t.Fatalf("in round %d only %d bytes are free", round, disk.free())
		}
		if done(); disk.free() != leftBytes {
			t.Fatalf("in round %d, %d bytes are left to other programs", round, disk.free())
		}
	}
}

func TestRoomReturnsOnlyWithSomeToSpare(t *testing.T) {
	k, disk := newKeeper(diskBytes)
	for _, c := range []struct {
		percentFree uint64
		lacks       bool
	}{{11, false}, {9, true}, {11, true}, {13, false}, {11, false}} {
		disk.taken = diskBytes - diskBytes*c.percentFree/100
		if k.judge(k.env.Disk()); k.LacksRoom() != c.lacks {
			t.Errorf("with %d%% free, it lacks room: %v", c.percentFree, k.LacksRoom())
		}
	}
}
