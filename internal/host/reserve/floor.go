package reserve

import (
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
)

// checksPerFloor bounds how far one file may take a disk below the floor.
const checksPerFloor = 8

// FS returns the disk for the host's store. It is full, for tables and blob files, once only the floor is left.
func (k *Keeper) FS() vfs.FS { return floorFS{k.env.FS, k.env.Disk} }

type floorFS struct {
	vfs.FS
	measure func() protocol.Disk
}

func (d floorFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	isTable := strings.HasSuffix(name, ".sst") || category == database.TablesCategory
	isBlob := strings.HasSuffix(name, ".blob")
	if !isTable && !isBlob {
		return d.FS.Create(name, category)
	}
	a := &allowance{name: name, measure: d.measure}
	err := a.take(1)
	if err != nil {
		return nil, err
	}
	file, err := d.FS.Create(name, category)
	switch {
	case err != nil:
		return nil, err
	case isTable:
		return tableFile{file, a}, nil
	}
	return blobFile{file, a}, nil
}

// An allowance is what one file may write before the disk is measured again.
type allowance struct {
	name    string
	measure func() protocol.Disk
	bytes   uint64
}

func (a *allowance) take(bytes uint64) error {
	if bytes > a.bytes {
		disk := a.measure()
		floor := disk.Floor()
		switch {
		case disk.Bytes == 0: // it can't be measured
			floor = protocol.MostFloorBytes
		case disk.Free < floor+bytes:
			return &fs.PathError{Op: "write", Path: a.name, Err: syscall.ENOSPC}
		}
		a.bytes = bytes + floor/checksPerFloor
	}
	a.bytes -= bytes
	return nil
}

type tableFile struct {
	vfs.File
	*allowance
}

func (f tableFile) Write(p []byte) (int, error) {
	if err := f.take(uint64(len(p))); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

// A blobFile is stopped only where it reserves room, as package database has it do before it writes. Its last write must not fail.
type blobFile struct {
	vfs.File
	*allowance
}

func (f blobFile) Preallocate(offset, length int64) error {
	if err := f.take(uint64(length)); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}
