package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// errUnlinked is about a snapshot or a ledger that history neither contradicts nor confirms. The sides of a release's fork differ only in their hashes.
var errUnlinked = errors.New("nothing shows that it is of history's side of the log")

func unlinked(why, remedy string, vouchedBefore uint64) error {
	return fmt.Errorf(`%w, since %s: %s or, if the log has never forked or gone back, vouch for it: `+
		`add --join-gaps to "weft recover", or set history.vouchedBeforeBlock to %d`, errUnlinked, why, remedy, vouchedBefore)
}

// checkNotCutOff fails if a gap without an index lies between a batch and history's end, unless the operator has vouched for that gap.
func checkNotCutOff(ctx context.Context, sealed *catalog.Catalog, seen protocol.Proof) error {
	gap := sealed.GapFrom(seen.Block)
	if seen.Block == 0 || gap == (catalog.Gap{}) {
		return nil
	}
	if seen.Block == gap.Last {
		if next, err := sealed.Block(ctx, gap.Last+1); err == nil && next.Parent == seen.Hash {
			return nil
		}
	}
	why := fmt.Sprintf("it ends in block %d, and history has neither segments nor an index of blocks %d to %d", seen.Block, gap.First, gap.Last)
	return unlinked(why, "put those back", gap.Last+1)
}

// isBeyond reports whether a batch is of this log, and after history's end. A recovery has judged the snapshots that it left of an earlier log.
func (p past) isBeyond(seen protocol.Proof) bool {
	return seen.Block > p.end.LastBlock && p.lineage.Has(segment.Ref{Log: seen.Log, LastBlock: seen.Block})
}

// checkLinked fails with errUnlinked unless history reaches the last batch that a store has seen, with no gap after that batch.
func (p past) checkLinked(ctx context.Context, o store.Origin) error {
	seen := o.Reached
	switch {
	case !p.isBeyond(seen):
		return checkNotCutOff(ctx, p.sealed, seen)
	case p.goesOn && o.Position >= p.end.Last: // nothing is replayed, so the host keeps the proof, and the running log compares it
		return nil
	case p.sealed.IsVouchedFor(seen.Block):
		return nil
	}
	if side, _ := p.sealed.SideOfHash(ctx, seen.Block, seen.Hash); side == segment.SameSide { // in a block that a recovery has sealed
		return nil
	}
	// The first release's backups kept no older snapshot for this, and its blocks lack most hashes anyway.
	if last, err := p.sealed.Block(ctx, p.end.LastBlock); err == nil && last.Rules == compat.Version1 {
		return nil
	}
	why := fmt.Sprintf("it ends in block %d, and history at block %d", seen.Block, p.end.LastBlock)
	return unlinked(why, `add history's later blocks, with "weft backup" or from a survivor,`, seen.Block+1)
}

// checkSamePast compares an archive host's store with the one that the backup gives, if that has the position at which the archive ends.
// After a recovery the archive's proof shows nothing, since it is of the old log, and usually beyond that log's end.
func checkSamePast(archive, restored folder) (err error) {
	kept, err := store.Open(archive.fs, archive.path, store.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, kept.Close()) }()
	known, err := store.Open(restored.fs, restored.path, store.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, known.Close()) }()
	at, _ := kept.Position()
	if at < known.Oldest() {
		return nil
	}
	got, err1 := kept.Tally(at)
	want, err2 := known.Tally(at)
	if err := errors.Join(err1, err2); err != nil || got == want {
		return err
	}
	return fmt.Errorf("%w: up to position %d, %s has other results than the backup", entry.ErrFork, at, archive.path)
}

// proofs remembers the last batch that each of a running backup's snapshots has seen.
type proofs struct {
	mu    sync.Mutex // also keeps a snapshot from being opened twice at once
	known map[folder]protocol.Proof
}

// of returns the zero proof for a snapshot that can't be read. The scrub sets such a snapshot aside.
func (p *proofs) of(snapshot folder) protocol.Proof {
	p.mu.Lock()
	defer p.mu.Unlock()
	if proof, ok := p.known[snapshot]; ok {
		return proof
	}
	origin, err := store.OriginOf(snapshot.fs, snapshot.path)
	if err != nil {
		return protocol.Proof{}
	}
	maps.DeleteFunc(p.known, func(f folder, _ protocol.Proof) bool { return !f.exists() })
	if p.known == nil {
		p.known = map[folder]protocol.Proof{}
	}
	p.known[snapshot] = origin.Reached
	return origin.Reached
}

// forget must follow when a snapshot has taken the name of another.
func (p *proofs) forget(snapshot folder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.known, snapshot)
}

// isReached reports whether the backup's history has got as far as the last batch that a snapshot has seen.
func (k *keeper) isReached(snapshot folder) bool {
	return !past{lineage: k.id.lineage(), end: k.sealed.End()}.isBeyond(k.proofs.of(snapshot))
}

// checkSnapshotNotCutOff is checkNotCutOff for one of the backup's snapshots.
func (k *keeper) checkSnapshotNotCutOff(ctx context.Context, snapshot folder) error {
	if err := checkNotCutOff(ctx, k.sealed, k.proofs.of(snapshot)); err != nil {
		return fmt.Errorf("the snapshot %s: %w", snapshot.path, err)
	}
	return nil
}
