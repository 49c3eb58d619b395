package backup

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
)

// A recovery seals some records on its own word: those whose settlements are lost or overruled. The restore of their hosts is their only check.

// uncheckedFile has the position of the first such record of the last recovery, or entry.Forever.
const uncheckedFile = "unchecked"

// firstUnchecked returns entry.Forever if it knows of none.
func (b *Backup) firstUnchecked(id identity) (first entry.Position) {
	if id.Former == nil { // the log has run, so its hosts have been restored
		return entry.Forever
	}
	err := b.root().in(uncheckedFile).readChecked(&first)
	if err == nil {
		return first
	}
	if !errors.Is(err, fs.ErrNotExist) {
		b.Log.Warn("can't tell which receipts the recovery has left unchecked", "error", err)
	}
	return entry.Forever
}

// saveUnchecked includes those of earlier tries, whose segments may stay.
func (r *recovery) saveUnchecked(id identity) error {
	return r.root().in(uncheckedFile).writeChecked(min(r.firstUnchecked(id), r.unchecked))
}

// checkPassed runs a group's records again that its snapshot has passed, if a recovery may have sealed them unchecked.
// It always takes the last ones too, since an earlier release's recovery leaves no note.
func (b *Backup) checkPassed(ctx context.Context, id identity, sealed *catalog.Catalog, g entry.Group, snapshot entry.Position) error {
	if id.Former == nil {
		return nil
	}
	last, unchecked := min(snapshot, sealed.End().Last), b.firstUnchecked(id)
	runners := b.newRunners(sealed, b.loadLedger(id))
	for after := pastGaps(sealed, min(unchecked-1, last-min(last, comparedPositions))); after < last; {
		records, through, err := sealed.Share(ctx, g, after)
		records = slices.DeleteFunc(records, func(r *segment.Record) bool { return r.Entry.Position > last })
		_, failure := run(ctx, runners, g, records, unchecked)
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

// pastGaps returns the first position, from one on, after which history is whole.
func pastGaps(sealed *catalog.Catalog, after entry.Position) entry.Position {
	for {
		gap, isGap := errors.AsType[*gapError](checkWhole(sealed, after))
		if !isGap {
			return after
		}
		after = gap.before.First - 1
	}
}
