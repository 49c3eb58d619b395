// Package sector says when a disk's error means that a file is damaged.
//
// A disk reports a bad sector with an error, and not with wrong bytes. That must count as damage, or a node fails alike
// at each start. But the same error may come from a write, or may pass, so whoever gives data up for it reads again first.
package sector

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pageBytes = 4096
	// pause comes before a read is tried again.
	pause = 200 * time.Millisecond
)

// IsBad reports whether an error is that of a bad sector, or of a damaged file system.
func IsBad(err error) bool {
	const needsCleaning = syscall.Errno(117) // Linux's EUCLEAN
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, needsCleaning)
}

// AnyBad reads a folder's files until it meets a bad sector. Call it after an error that IsBad.
func AnyBad(disk vfs.FS, dir string) bool {
	time.Sleep(pause)
	names, _ := disk.List(dir) // the caller has an error to report
	slices.Sort(names)
	slices.Reverse(names) // a database's large files have numbers for names
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := disk.Open(disk.PathJoin(dir, name))
		if err == nil {
			defer file.Close()
			_, err = io.Copy(io.Discard, file)
		}
		return IsBad(err)
	})
}

// AsZeros returns a disk whose bad sectors read as zeros. It is only for files whose checksums give those away.
// Read and Write must not be mixed on one file.
func AsZeros(disk vfs.FS) vfs.FS { return zeroingDisk{disk} }

type zeroingDisk struct{ vfs.FS }

func (d zeroingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return zeroing(d.FS.Open(name, options...))
}

func (d zeroingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return zeroing(d.FS.OpenReadWrite(name, category, options...))
}

func zeroing(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &zeroingFile{File: file}, nil
}

type zeroingFile struct {
	vfs.File
	offset int64
}

func (f *zeroingFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *zeroingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if !IsBad(err) {
		return n, err
	}
	time.Sleep(pause)
	info, err := f.Stat()
	if err != nil {
		return n, err
	}
	for end := int(min(int64(len(p)), info.Size()-offset)); n < end; {
		at := offset + int64(n)
		page := p[n:min(end, n+int(pageBytes-at%pageBytes))]
		if got, err := f.File.ReadAt(page, at); IsBad(err) {
			clear(page)
		} else if got < len(page) {
			return n + got, err
		}
		n += len(page)
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
