package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
)

// An archive host's store has old state, which a backup lacks, and which nothing can build again once history is dropped.
// So a restore brings that store itself to the backup's end: back to where its log was ended, and then forward through history.

// carryArchive makes a copy of an archive's store that ends where a restored store does.
// That one is linked to history, and the two must have the same tally: the digests of the state and of every outcome since the genesis.
func carryArchive(ctx context.Context, p backup.Past, id backup.Identity, l *ledger.Ledger, g entry.Group, archive, copied, restored backup.Folder) (isRewound bool, _ error) {
	if err := archive.CopyTo(copied); err != nil {
		return false, err
	}
	if err := backup.ReadStoreThrough(ctx, copied); err != nil {
		return false, err
	}
	origin, err := store.OriginOf(copied.FS, copied.Path)
	if err != nil {
		return false, err
	}
	at := min(origin.Position, endOfLog(p, origin.Reached.Log))
	if err := store.Rewind(copied.FS, copied.Path, g, at); err != nil {
		return false, err
	}
	isRewound = origin.LastResult > at
	if origin, err = store.OriginOf(copied.FS, copied.Path); err != nil {
		return false, err
	}
	if err := p.CheckOrigin(ctx, g, archive, origin); err != nil && !errors.Is(err, backup.ErrUnlinked) {
		return false, err
	}
	end, err := replay(ctx, p.Backup, id, p.Sealed, l, g, copied, at)
	if err != nil {
		return false, err
	}
	got, err := tallyOf(copied, end)
	want, other := tallyOf(restored, end)
	if err := errors.Join(err, other); err != nil || got == want {
		return isRewound, err
	}
	return false, fmt.Errorf("%w: up to position %d, %s has other results than the backup", entry.ErrFork, end, archive.Path)
}

// endOfLog returns the last position that history shares with a log that a recovery has ended, or Forever for any other log.
func endOfLog(p backup.Past, log uint64) entry.Position {
	last, isEnded := p.Lineage.Past[log]
	if !isEnded {
		return entry.Forever
	}
	segments := p.Sealed.Segments(0)
	if i := slices.IndexFunc(segments, func(ref segment.Ref) bool { return ref.FirstBlock == last+1 }); i >= 0 {
		return segments[i].First - 1
	}
	return p.Sealed.Before(last + 1).Last
}

func tallyOf(state backup.Folder, at entry.Position) (protocol.Tally, error) {
	s, err := store.Open(state.FS, state.Path, store.Options{Unfiltered: true})
	if err != nil {
		return protocol.Tally{}, err
	}
	tally, err := s.Tally(at)
	return tally, errors.Join(err, s.Close())
}

// mayReachFurtherBack reports whether a store has older state than another, or it can't be told.
func mayReachFurtherBack(f, other backup.Folder) bool {
	own, err := store.OriginOf(f.FS, f.Path)
	theirs, failure := store.OriginOf(other.FS, other.Path)
	return err != nil || failure != nil || own.Position > 0 && own.Oldest < theirs.Oldest
}
