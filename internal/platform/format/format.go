// Package format marks a folder with the version of what it holds, so that a binary can refuse it
// before opening any of its files. The mark is the name of an empty file, which no flipped bit can change.
package format

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/durable"
)

const markFormat = "format-%d"

// Parse returns the version that a file's name marks, or 0.
func Parse(name string) (v compat.Version) {
	if _, err := fmt.Sscanf(name, markFormat, &v); err != nil {
		return 0
	}
	return v
}

// Of returns the version of a folder, or 0 if it has no mark.
func Of(fs vfs.FS, dir string) (v compat.Version, _ error) {
	names, err := fs.List(dir)
	for _, name := range names {
		v = max(v, Parse(name))
	}
	return v, err
}

// Claim makes the folder if need be, and returns compat.ErrUnknown if it is marked with a version that
// this binary does not know. Otherwise it marks the folder with the version that this binary writes.
func Claim(fs vfs.FS, dir string, f compat.Format) error {
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := Check(fs, dir, f); err != nil {
		return err
	}
	if v, err := Of(fs, dir); err != nil || v >= compat.Written {
		return err
	}
	return Mark(fs, dir, compat.Written)
}

// Check returns compat.ErrUnknown if a folder is marked with a version that this binary does not know.
func Check(fs vfs.FS, dir string, f compat.Format) error {
	v, err := Of(fs, dir)
	if err != nil || v == 0 {
		return err
	}
	if err := f.Check(v); err != nil {
		return fmt.Errorf("%s was left as it is: %w", dir, err)
	}
	return nil
}

// Mark raises a folder's version, durably. Call it before writing anything of that version.
func Mark(fs vfs.FS, dir string, v compat.Version) error {
	file, err := fs.Create(fs.PathJoin(dir, fmt.Sprintf(markFormat, v)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return durable.SyncFolder(fs, dir)
}

// Copy gives a copy of a folder the original's mark.
func Copy(fs vfs.FS, original, duplicate string) error {
	v, err := Of(fs, original)
	if err != nil {
		return err
	}
	return Mark(fs, duplicate, v)
}
