package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An archive host's store has old state, which a backup lacks, and which nothing can build again once history is dropped.
// So a restore brings that store itself to the backup's end: back to where its log was ended, and then forward through history.

// carryArchive makes a copy of an archive's store that ends where a restored store does.
// That one is linked to history, and the two must have the same tally: the digests of the state and of every outcome since the genesis.
func (p past) carryArchive(ctx context.Context, id identity, g entry.Group, archive, copied, restored folder) (isRewound bool, _ error) {
	if err := archive.copyTo(copied); err != nil {
		return false, err
	}
	if err := readThrough(ctx, copied); err != nil {
		return false, err
	}
	origin, err := store.OriginOf(copied.fs, copied.path)
	if err != nil {
		return false, err
	}
	at := min(origin.Position, p.endOfLog(origin.Reached.Log))
	if err := store.Rewind(copied.fs, copied.path, g, at); err != nil {
		return false, err
	}
	isRewound = origin.LastResult > at
	if origin, err = store.OriginOf(copied.fs, copied.path); err != nil {
		return false, err
	}
	if err := p.checkOrigin(ctx, g, archive, origin); err != nil && !errors.Is(err, errUnlinked) {
		return false, err
	}
	end, err := p.replay(ctx, id, p.sealed, g, copied, at)
	if err != nil {
		return false, err
	}
	got, err := tallyOf(copied, end)
	want, other := tallyOf(restored, end)
	if err := errors.Join(err, other); err != nil || got == want {
		return isRewound, err
	}
	return false, fmt.Errorf("%w: up to position %d, %s has other results than the backup", entry.ErrFork, end, archive.path)
}

// endOfLog returns the last position that history shares with a log that a recovery has ended, or Forever for any other log.
func (p past) endOfLog(log uint64) entry.Position {
	last, isEnded := p.lineage.Past[log]
	if !isEnded {
		return entry.Forever
	}
	segments := p.sealed.Segments(0)
	if i := slices.IndexFunc(segments, func(ref segment.Ref) bool { return ref.FirstBlock == last+1 }); i >= 0 {
		return segments[i].First - 1
	}
	return p.sealed.Before(last + 1).Last
}

func tallyOf(state folder, at entry.Position) (protocol.Tally, error) {
	s, err := store.Open(state.fs, state.path, store.Options{Unfiltered: true})
	if err != nil {
		return protocol.Tally{}, err
	}
	tally, err := s.Tally(at)
	return tally, errors.Join(err, s.Close())
}

// mayReachFurtherBack reports whether a store has older state than another, or it can't be told.
func mayReachFurtherBack(f, other folder) bool {
	own, err := store.OriginOf(f.fs, f.path)
	theirs, failure := store.OriginOf(other.fs, other.path)
	return err != nil || failure != nil || own.Position > 0 && own.Oldest < theirs.Oldest
}
