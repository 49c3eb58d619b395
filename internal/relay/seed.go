package relay

import (
	"context"
	"errors"

	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/platform/node"
)

// Seed replaces a stopped node's archive with one that has pruned the whole log up to the end of a ledger.
func Seed(ctx context.Context, own *node.Folder, l *ledger.Ledger) error {
	r := &Relay{env: own.Env}
	if err := errors.Join(r.env.FS.RemoveAll(r.path(next)), r.env.FS.RemoveAll(r.path(""))); err != nil {
		return err
	}
	archive, err := r.openArchive("", func(error) {})
	if err != nil {
		return err
	}
	if err = archive.Seed(l); err == nil {
		_, err = archive.Flush(ctx)
	}
	return errors.Join(err, archive.Close())
}
