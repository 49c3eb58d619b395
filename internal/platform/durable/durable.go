// Package durable makes changes that a loss of power does not undo once the function has returned. SyncFolder and Replace are for any disk.
// The others are for the files that lie outside a node's folder: the cluster file, the certificates and what goes with them.
package durable

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile replaces a file, all or nothing.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return errors.Join(syncFile(path), SyncFolder(vfs.Default, filepath.Dir(path))) // which costs next to nothing unless it is needed
	}
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return SyncFolder(vfs.Default, filepath.Dir(path))
}

// MkdirAll makes a folder, and any above it that are missing.
func MkdirAll(dir string, mode fs.FileMode) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := errors.Join(MkdirAll(parent, mode), os.MkdirAll(dir, mode)); err != nil {
		return err
	}
	return SyncFolder(vfs.Default, parent)
}

// Remove deletes a file.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncFolder(vfs.Default, filepath.Dir(path))
}

// Replace puts a file or folder, if it exists, in the place of another beside it.
func Replace(disk vfs.FS, from, to string) error {
	if _, err := disk.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := disk.RemoveAll(to); err != nil {
		return err
	}
	if err := disk.Rename(from, to); err != nil {
		return err
	}
	return SyncFolder(disk, disk.PathDir(to))
}

// SyncFolder makes a folder's list of names durable.
func SyncFolder(disk vfs.FS, dir string) error {
	folder, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func syncFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
