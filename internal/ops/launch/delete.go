package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/ownership"
)

// deletingSuffix ends the name of a folder whose deletion has begun, so that nobody takes the remains for a node's data.
const deletingSuffix = ".deleting"

var errExpired = errors.New("the order has expired")

// Delete deletes the folder of a node that Keep is never again given, unless that is still stopping, or the operator has killed or paused it. Its log stays.
//
// This process may be frozen, or wait for its disk, at any point and for any time. So isOrdered is asked after each step that can be undone, and before each file.
// Once it says no, nothing more goes until a later call.
func (l *Launcher) Delete(name string, isOrdered func() bool) (isGone bool, _ error) {
	dir := NodeFolder(l.config.Dir, name)
	if filepath.Base(dir) != name {
		return false, fmt.Errorf("%q is not a node's name", name)
	}
	l.mu.Lock()
	isRunning := l.children[name].alive()
	l.mu.Unlock()
	if isRunning {
		return false, nil
	}
	if _, err := os.Lstat(dir); err == nil && l.holds.isHeld(name) {
		return false, fmt.Errorf(`the folder of %s stays, since that node was killed or paused. It has been replaced, so you may delete %s`, name, dir)
	}
	err := deleteFolder(dir, isOrdered)
	if errors.Is(err, errExpired) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("the folder of %s stays: %w", name, err)
	}
	return true, l.holds.release(name, Kill, Pause)
}

func deleteFolder(dir string, isOrdered func() bool) error {
	remains := dir + deletingSuffix
	if err := removeWhile(remains, isOrdered); err != nil { // of an earlier call
		return err
	}
	// The operator may have given the folder to another node, which holds its lock only while it runs.
	if other := aliasOf(dir); other != "" {
		return fmt.Errorf("%s leads to it too", other)
	}
	lock, err := ownership.Folder{FS: vfs.Default, Dir: dir}.Lock()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	if !isOrdered() {
		return errExpired
	}
	switch err := os.Rename(dir, remains); {
	case errors.Is(err, syscall.EBUSY), errors.Is(err, syscall.ENOSPC): // a mount point, or a disk that has no room for a name
		return removeWhile(dir, isOrdered)
	case err != nil:
		return err
	}
	// A disk that hangs does so here at the latest, while the folder is still whole.
	if err = durable.SyncFolder(vfs.Default, filepath.Dir(dir)); err == nil {
		isWhole := true
		err = removeWhile(remains, func() bool {
			goesOn := isOrdered()
			isWhole = isWhole && !goesOn
			return goesOn
		})
		if !isWhole {
			return err
		}
	}
	return errors.Join(err, os.Rename(remains, dir))
}

// removeWhile is os.RemoveAll, but asks before it removes each file.
func removeWhile(path string, isOrdered func() bool) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.IsDir() {
		entries, err := os.ReadDir(path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := removeWhile(filepath.Join(path, entry.Name()), isOrdered); err != nil {
				return err
			}
		}
	}
	if !isOrdered() {
		return errExpired
	}
	return os.Remove(path)
}

// aliasOf returns another path beside a folder that leads to it, as a link or a mount does, or nothing.
func aliasOf(dir string) string {
	own, err := os.Stat(dir)
	if err != nil {
		return ""
	}
	beside, _ := os.ReadDir(filepath.Dir(dir))
	for _, entry := range beside {
		path := filepath.Join(filepath.Dir(dir), entry.Name())
		if info, err := os.Stat(path); err == nil && path != dir && os.SameFile(own, info) {
			return path
		}
	}
	return ""
}
