package restore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/ops/backup"
)

// A recovery seals some records on its own word: those whose settlements are lost or overruled. The restore of their hosts is their only check.

// UncheckedFile has the position of the first such record of the last recovery, or entry.Forever.
const UncheckedFile = "unchecked"

// FirstUnchecked returns entry.Forever if it knows of none.
func FirstUnchecked(b *backup.Backup, id backup.Identity) (first entry.Position) {
	if id.Former == nil { // the log has run, so its hosts have been restored
		return entry.Forever
	}
	err := b.Root().In(UncheckedFile).ReadChecked(&first)
	if err == nil {
		return first
	}
	if !errors.Is(err, fs.ErrNotExist) {
		b.Log.Warn("can't tell which receipts the recovery has left unchecked", "error", err)
	}
	return entry.Forever
}

// checkPassed runs a group's records again that its snapshot has passed, if a recovery may have sealed them unchecked.
// It always takes the last ones too, since an earlier release's recovery leaves no note.
func checkPassed(ctx context.Context, b *backup.Backup, id backup.Identity, sealed *catalog.Catalog, l *ledger.Ledger, g entry.Group, snapshot entry.Position) error {
	if id.Former == nil {
		return nil
	}
	last, unchecked := min(snapshot, sealed.End().Last), FirstUnchecked(b, id)
	runners := b.NewRunners(sealed, l)
	for after := backup.PastGaps(sealed, min(unchecked-1, last-min(last, backup.ComparedPositions))); after < last; {
		records, through, err := sealed.Share(ctx, g, after)
		records = slices.DeleteFunc(records, func(r *segment.Record) bool { return r.Entry.Position > last })
		_, failure := backup.RunRecords(ctx, runners, g, records, unchecked)
		if errors.Is(failure, history.ErrOtherReceipt) {
			return failure
		} else if err := cmp.Or(err, failure); err != nil { // the restore does not need these entries
			b.Log.Warn("can't check the receipts before the snapshot", "group", g, "error", err)
			return ctx.Err()
		}
		after = through
	}
	return nil
}
