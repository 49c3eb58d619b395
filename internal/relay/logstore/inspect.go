package logstore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/database"
)

// Inspect returns compat.ErrUnknown if a closed archive is of an older version, and this binary can't decode its head, last batch or last entry. It changes nothing.
func Inspect(disk vfs.FS, dir string) error {
	return database.Inspect(disk, dir, compat.Archive, func(db *pebble.DB) error {
		a := newArchive(Options{Damaged: func(error) {}}, db)
		if err := a.load(); err != nil {
			return err
		}
		return a.Read(func(v *View) error {
			// Either may be pruned. An error of decoding fails the view.
			_, _ = v.Proof(v.Head.Seq)
			_, _ = v.Entry(v.Head.Position)
			return nil
		})
	})
}
