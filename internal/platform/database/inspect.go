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
	options := Options(disk, slog.New(slog.DiscardHandler), func(error) {})
	options.ReadOnly, options.DisableTableStats = true, true
	if options.FS.(*blobGuard).findMissing(dir) != nil {
		return nil
	}
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil
	}
	return compat.OnlyUnknown(errors.Join(read(db), db.Close()))
}
