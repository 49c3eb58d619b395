package database

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/format"
)

// Inspect comes before Open, which raises the folder's mark. If that is an older version's, it lends the
// database to a function that reads some of its records. It changes no file.
//
// Its error is compat.ErrUnknown if the folder's mark or the function says so. It ignores damage, which is for Open to deal with.
func Inspect(disk vfs.FS, dir string, f compat.Format, read func(*pebble.DB) error) error {
	if err := format.Check(disk, dir, f); err != nil {
		return compat.OnlyUnknown(err)
	}
	if v, _ := format.Of(disk, dir); v == 0 || v >= compat.Written {
		return nil
	}
	return compat.OnlyUnknown(readOnly(disk, dir, read))
}

// Peek lends a closed database of any version to a function that only reads. It leaves the version as it is,
// and changes only a damaged catalog, as Open would. So the function sees whatever Open would find.
func Peek(disk vfs.FS, dir string, log *slog.Logger, read func(*pebble.DB) error) error {
	if err := guardCatalog(disk, dir, Options(disk, log, func(error) {}).Logger); err != nil {
		return err
	}
	return readOnly(disk, dir, read)
}

func readOnly(disk vfs.FS, dir string, read func(*pebble.DB) error) error {
	options := Options(disk, slog.New(slog.DiscardHandler), func(error) {})
	options.ReadOnly, options.DisableTableStats = true, true
	if err := options.FS.(*blobGuard).findMissing(dir); err != nil {
		return err
	}
	db, err := pebble.Open(dir, options)
	if err != nil {
		return err
	}
	return errors.Join(read(db), db.Close())
}
