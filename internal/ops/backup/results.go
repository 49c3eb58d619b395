package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// comparedPositions bounds how far back checkResults runs entries again. A host that leaves the true log is stopped within seconds.
const comparedPositions = 1 << 18

// An otherResult is the position at which a store differs from history.
type otherResult entry.Position

func (p otherResult) Error() string {
	return fmt.Sprintf("has another result at position %d than history", entry.Position(p))
}

// checkResults runs a store's last entries again, and refuses the store if a result differs. It opens a copy, which it may change.
// If history's hashes confirm the store's last batch, it runs only those that no second node had confirmed.
func (p past) checkResults(ctx context.Context, id identity, g entry.Group, original, copied folder) (err error) {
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
	after := pastGaps(p.sealed, max(confirmed, s.Oldest(), last-min(last, comparedPositions)))
	for runners := p.newRunners(p.sealed, p.loadLedger(id)); after < last; {
		records, through, err := p.sealed.Share(ctx, g, after)
		// A record of version 1 may be wrong though the hosts were right.
		records = slices.DeleteFunc(records, func(r *segment.Record) bool { return r.Entry.Position > last || r.Entry.Rules == compat.Version1 })
		results, failure := run(ctx, runners, g, records, entry.Forever)
		if err := cmp.Or(err, failure); err != nil { // the restore does not need these entries
			p.Log.Warn("can't compare a store's last results with history", "store", original.path, "error", err)
			return ctx.Err()
		}
		for _, want := range results {
			got, err := s.Result(want.Record.Position)
			if err != nil {
				return err
			}
			if got == nil || got.Outcome.Digest != want.Outcome.Digest {
				return fmt.Errorf("%w: %s %w. Move it away, or leave out that side of history",
					entry.ErrFork, original.path, otherResult(want.Record.Position))
			}
		}
		after = through
	}
	return nil
}

// rejectMiscomputed sets aside the snapshots that are about to be published, and have a result that differs from history's.
// Their host was faulty, and had no replica to outvote it. The snapshot before must stay, since history may be dropped up to there.
func (k *keeper) rejectMiscomputed(ctx context.Context) (failures error) {
	for g := range entry.Group(k.net.Groups()) {
		waiting, _ := k.work.numbers(groupPrefix(g)) // publishing reports that
		for _, position := range waiting[firstUpTo(waiting, k.ledgerHead.Position):] {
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
	return past{k.Backup, k.sealed, k.id.lineage(), k.sealed.End()}.checkResults(ctx, k.id, g, snapshot, scratch)
}
