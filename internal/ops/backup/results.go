package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
)

// comparedPositions bounds how far back a routine check runs entries again. A host that computes wrongly is usually found within seconds.
const comparedPositions = 1 << 18

// An otherResult is the position at which a store differs from history.
type otherResult entry.Position

func (p otherResult) Error() string {
	return fmt.Sprintf("has another result at position %d than history", entry.Position(p))
}

// checkResults runs a store's entries again, and refuses the store if a result differs. It opens a copy, which it may change.
// If history's hashes confirm the store's last batch, it runs only those that no second node had confirmed.
func (p past) checkResults(ctx context.Context, l *ledger.Ledger, g entry.Group, original, copied folder) error {
	return p.checkLastResults(ctx, l, g, original, copied, entry.Forever)
}

// checkLastResults is checkResults for only so many positions.
func (p past) checkLastResults(ctx context.Context, l *ledger.Ledger, g entry.Group, original, copied folder, positions entry.Position) (err error) {
	origin, err := store.OriginOf(copied.fs, copied.path)
	if err != nil || origin.LastResult == 0 {
		return err
	}
	var confirmed entry.Position
	if side, _ := p.sealed.SideOfHash(ctx, origin.Reached.Block, origin.Reached.Hash); side == segment.SameSide {
		isEarlierRelease := origin.Checks.Keeper == 0
		if confirmed = origin.Checks.Through; isEarlierRelease || confirmed >= origin.LastResult {
			return nil
		}
	}
	s, err := store.Open(copied.fs, copied.path, store.Options{Log: p.Log, Group: g})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()

	last := min(origin.LastResult, p.end.Last)
	after := pastGaps(p.sealed, max(confirmed, s.Oldest(), last-min(last, positions)))
	for runners, shown := p.newRunners(p.sealed, l), time.Now(); after < last; {
		records, through, err := p.sealed.Share(ctx, g, after)
		records = slices.DeleteFunc(records, func(r *segment.Record) bool { return r.Entry.Position > last })
		// A record of version 1 may be wrong though the hosts were right.
		for ; len(records) > 0 && records[0].Entry.Rules == compat.Version1; records = records[1:] {
			after = records[0].Entry.Position
		}
		results, failure := run(ctx, runners, g, records, entry.Forever)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err := cmp.Or(err, failure); err != nil { // the restore does not need these entries
			p.Log.Warn("can't compare some of a store's results with history", "store", original.path, "after", after, "error", err)
			after = p.endOfSegment(after + 1)
			continue
		}
		if other, err := s.FirstDifference(results, after, min(through, last)); err != nil {
			return err
		} else if other != 0 {
			return fmt.Errorf("%w: %s %w. Move it away, or leave out that side of history", entry.ErrFork, original.path, otherResult(other))
		}
		if after = through; time.Since(shown) > showEvery {
			p.Log.Info("comparing a store's results with history", "store", original.path, "position", after, "of", last)
			shown = time.Now()
		}
	}
	return nil
}

// endOfSegment returns the last position of the first segment that reaches one.
func (p past) endOfSegment(position entry.Position) entry.Position {
	for _, ref := range p.sealed.Segments(0) {
		if ref.Last >= position {
			return ref.Last
		}
	}
	return entry.Forever
}

// rejectMiscomputed sets aside the snapshots that are about to be published, and have a result that differs from history's.
// Their host was faulty, and had no replica to outvote it. The snapshot before must stay, since history may be dropped up to there.
func (k *keeper) rejectMiscomputed(ctx context.Context) (failures error) {
	for _, g := range k.net.Groups() {
		waiting, _ := k.work.numbers(groupPrefix(g)) // publishing reports that
		for _, position := range waiting[firstUpTo(waiting, k.ledgerHead.Position):] {
			if !k.isReached(g, position) {
				continue
			}
			err := k.compareWaiting(ctx, g, position)
			if other, differs := errors.AsType[otherResult](err); differs {
				k.changing.Lock()
				failures = errors.Join(failures, fmt.Errorf("a host of group %d has computed wrongly, and its snapshot is set aside: it %w", g, other),
					k.root().setAside(g, position, damagedPrefix))
				k.damaged.Store(g, true)
				k.changing.Unlock()
			} else if err != nil { // a restore compares it again
				k.Log.Warn("can't compare a snapshot with history", "group", g, "error", err)
			}
		}
	}
	return failures
}

// compareWaiting leaves it to a restore to judge a snapshot that may be of another side of the log.
func (k *keeper) compareWaiting(ctx context.Context, g entry.Group, position uint64) error {
	snapshot, scratch := k.work.numbered(groupPrefix(g), position), k.work.in("compared")
	defer scratch.remove()
	if err := snapshot.copyTo(scratch); err != nil {
		return err
	}
	origin, err := store.OriginOf(scratch.fs, scratch.path)
	if err != nil {
		return err
	}
	if side, _ := k.sealed.SideOfHash(ctx, origin.Reached.Block, origin.Reached.Hash); side == segment.OtherSide {
		return nil
	}
	return k.past().checkLastResults(ctx, k.loadLedger(k.id), g, snapshot, scratch, comparedPositions)
}
