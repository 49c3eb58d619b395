package snapshot

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile makes a file that, under its name, is always whole. The name is
// durable once its folder has been synced.
func WriteFile(fs vfs.FS, path string, write func(io.Writer) error) error {
	file, err := fs.Create(path+partSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fs.Rename(path+partSuffix, path)
}

// SyncFolder makes a folder's list of names durable.
func SyncFolder(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// plain reports whether a name stays within its folder.
func plain(name string) bool { return filepath.IsLocal(name) && filepath.Base(name) == name }
