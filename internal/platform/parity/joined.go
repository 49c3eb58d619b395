package parity

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type file struct {
	Name  string
	Bytes int64
}

// listFiles returns a folder's, by name.
func listFiles(disk vfs.FS, dir string) (files []file, _ error) {
	names, err := disk.List(dir)
	slices.Sort(names)
	for _, name := range names {
		info, err := disk.Stat(disk.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			files = append(files, file{name, info.Size()})
		}
	}
	return files, err
}

// joined is some files of a folder, end to end, and zeros after them.
type joined struct {
	disk  vfs.FS
	dir   string
	files []file
}

func (j joined) size() (bytes int64) {
	for _, f := range j.files {
		bytes += f.Bytes
	}
	return bytes
}

// eachPart visits the parts of a block that lie in each file. It goes on after a failure.
func (j joined) eachPart(block []byte, offset int64, visit func(path string, part []byte, offset int64) error) (err error) {
	for _, f := range j.files {
		if from, to := max(offset, 0), min(offset+int64(len(block)), f.Bytes); from < to {
			err = errors.Join(err, visit(j.disk.PathJoin(j.dir, f.Name), block[from-offset:to-offset], from))
		}
		offset -= f.Bytes
	}
	return err
}

func (j joined) readAt(block []byte, offset int64) error {
	clear(block)
	return j.eachPart(block, offset, func(path string, part []byte, offset int64) error {
		file, err := j.disk.Open(path)
		if err != nil {
			return err
		}
		_, err = file.ReadAt(part, offset)
		return errors.Join(err, file.Close())
	})
}

func (j joined) writeAt(block []byte, offset int64) error {
	return j.eachPart(block, offset, func(path string, part []byte, offset int64) error {
		return j.change(path, func(file vfs.File) error {
			_, err := file.WriteAt(part, offset)
			return err
		})
	})
}

// sync also makes the empty files.
func (j joined) sync() (err error) {
	for i := 0; i < len(j.files) && err == nil; i++ {
		err = j.change(j.disk.PathJoin(j.dir, j.files[i].Name), vfs.File.Sync)
	}
	return err
}

func (j joined) change(path string, use func(vfs.File) error) error {
	file, err := j.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}
