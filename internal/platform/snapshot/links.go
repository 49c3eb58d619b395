package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ExplainAbsence returns the error from using a path, or another if "does not exist" only means that a symbolic link on the way
// leads nowhere, as to a disk that is not mounted. What is behind such a link is away, and must not count as absent.
// It asks the operating system, since vfs.FS knows no links.
func ExplainAbsence(path string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for path = filepath.Clean(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, missing := os.Lstat(path); missing != nil {
			continue
		}
		if target, notLink := os.Readlink(path); notLink == nil {
			if _, away := os.Stat(path); away != nil {
				return fmt.Errorf("%s is a link to %s, which is not there: mount its disk, or delete the link if that is lost", path, target)
			}
		}
		break
	}
	return err
}
