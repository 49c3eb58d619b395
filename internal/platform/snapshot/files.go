package snapshot

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBackBytes has the disk write a large file while it arrives. One sync of it all would leave the link idle, and hold up others' syncs.
const writeBackBytes = 1 << 20

// WriteFile makes a file that, under its name, is always whole. The name is
// durable once its folder has been synced.
func WriteFile(fs vfs.FS, path string, write func(io.Writer) error) error {
	file, err := fs.Create(path+partSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes, NoSyncOnClose: true})
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return fs.Rename(path+partSuffix, path)
}

// plain reports whether a name stays within its folder.
func plain(name string) bool { return filepath.IsLocal(name) && filepath.Base(name) == name }
