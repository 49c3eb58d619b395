package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/placement"
)

// A group comes back from a start, which is its state at some position, and from history's entries since.
// A backup's own check, a drop, a recovery and a restore must agree on which groups need a start, and which start will do. So all ask here.

// Occupied returns, in order, the groups that host anything as of a ledger, or take part in a move. Any other has no state.
// The network may have removed some of them since.
func Occupied(file *cluster.File, l *ledger.Ledger) []entry.Group {
	placed := placement.New(file.Groups).With(l.Placements...)
	groups := slices.DeleteFunc(placed.Groups(), func(g entry.Group) bool { return placed.HostedUntil(g) != entry.Forever })
	for _, m := range l.Moves {
		groups = append(append(groups, m.To), m.Groups...)
	}
	return unite(groups)
}

func unite(lists ...[]entry.Group) []entry.Group {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// LastWhole returns the last of some snapshots' positions, highest first, that is not after end and whose snapshot is whole.
// If it finds none, the position is 0, that of the genesis. But a snapshot may have that position too, and be the only copy of an import.
func LastWhole(positions []uint64, end entry.Position, isWhole func(position uint64) (bool, error)) (_ entry.Position, isFound bool, _ error) {
	for _, position := range positions[firstUpTo(positions, end):] {
		if whole, err := isWhole(position); err != nil {
			return 0, false, err
		} else if whole {
			return entry.Position(position), true, nil
		}
	}
	return 0, false, nil
}

// CheckGroupFrom makes sure that history leads from a group's state at a position to its end.
// It returns the position after which the group's entries have to be looked for.
//
// A gap does no harm to a group that was idle until after it. The ledger knows that only until the group's next entry, but history's indexes keep it.
func CheckGroupFrom(ctx context.Context, sealed *catalog.Catalog, l *ledger.Ledger, g entry.Group, state entry.Position) (entry.Position, error) {
	start := l.IdleThrough(g, state)
	gap := CheckWhole(sealed, start)
	if gap == nil {
		return start, nil
	}
	past := PastGaps(sealed, start)
	isIdle, err := sealed.IsIdle(ctx, g, start, past)
	if err != nil {
		return start, fmt.Errorf("looking for the entries of group %d in history's indexes: %w", g, err)
	} else if isIdle {
		return past, nil
	}
	return start, fmt.Errorf("the backup has the state of group %d only as of position %d, and %w", g, state, gap)
}

// checkGenesis fails unless the backup has what a group without a snapshot begins with.
func (b *Backup) checkGenesis(ctx context.Context, g entry.Group) error {
	own := &ImportFinder{Backup: b, places: []genesis.Folder{b.Imported()}, found: map[string]genesis.Folder{}}
	if _, err := own.OfGroup(ctx, g); err != nil {
		return errors.Join(ctx.Err(), fmt.Errorf("the backup has neither a usable snapshot of group %d, nor its part of the import", g))
	}
	return nil
}
