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
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The sides of a release's fork differ only in their hashes. So it is not enough that history does not contradict a snapshot, a ledger
// or a host's store. It is used only if history has the hash of its last batch and leads from there to its end, or on the operator's word.

// CheckLinked fails with errUnlinked unless that holds for a batch. The caller has made sure that history does not contradict it.
func (p Past) CheckLinked(ctx context.Context, seen protocol.Proof) error {
	last, isEarlierLogs := p.Lineage.Past[seen.Log]
	if seen.Block == 0 || isEarlierLogs && seen.Block > last { // it stems from the genesis, or the recovery that ended that log has judged it
		return nil
	}
	if gap := p.Sealed.GapFrom(seen.Block); gap.Last > 0 {
		if gap.Last == seen.Block && p.isParent(ctx, seen) {
			return nil
		}
		why := fmt.Errorf("%w: it ends in block %d, and history has neither segments nor an index of blocks %d to %d", ErrUnlinked, seen.Block, gap.First, gap.Last)
		return askOneSide(why, gap.Last+1, "put those back")
	}
	side, err := p.Sealed.SideOfHash(ctx, seen.Block, seen.Hash)
	switch {
	case side == segment.SameSide, p.Sealed.IsVouchedFor(seen.Block), p.isParent(ctx, seen):
		return nil
	case err != nil && !IsDamage(err):
		return err
	case seen.Block > p.End.LastBlock:
		why := fmt.Errorf("%w: it ends in block %d, and history in block %d", ErrUnlinked, seen.Block, p.End.LastBlock)
		return askOneSide(why, seen.Block+1, `add history's later blocks, with "weft backup" or from a relay's or a sequencer's folder`)
	}
	why := fmt.Errorf("%w: it ends in block %d, whose hashes are damaged, or were not kept by the first release", ErrUnlinked, seen.Block)
	return askOneSide(why, seen.Block+1, "give another store of history, or a newer backup")
}

// isParent reports whether the block after a batch's own goes on from that batch.
func (p Past) isParent(ctx context.Context, seen protocol.Proof) bool {
	if !p.Sealed.Has(seen.Block + 1) {
		return false
	}
	next, err := p.Sealed.Block(ctx, seen.Block+1)
	return err == nil && next.Parent == seen.Hash
}

// CheckStoreLinked is checkLinked for a host's store, or a snapshot of one.
func (p Past) CheckStoreLinked(ctx context.Context, state Folder, o store.Origin) error {
	if p.GoesOn && o.Position >= p.End.Last && o.Reached.Block > p.End.LastBlock {
		return nil // nothing is replayed, so the host keeps its proof, and the running log compares that
	}
	if err := p.CheckLinked(ctx, o.Reached); err != nil {
		return fmt.Errorf("%s: %w", state.Path, err)
	}
	return nil
}

// proofs remembers the last batch that each of a running backup's snapshots has seen. To read that takes a copy.
type proofs struct {
	mu    sync.Mutex // also guards the scratch folder
	known map[snapshotName]protocol.Proof
}

type snapshotName struct {
	group    entry.Group
	position uint64
}

// proofOf returns zero for a snapshot that can't be read. The scrub deals with that.
func (k *keeper) proofOf(g entry.Group, position uint64) protocol.Proof {
	k.proofs.mu.Lock()
	defer k.proofs.mu.Unlock()
	if proof, ok := k.proofs.known[snapshotName{g, position}]; ok {
		return proof
	}
	proof, err := k.ReadProof(k.Root().Snapshot(g, position), k.work.In("proof"))
	if err == nil {
		k.proofs.known[snapshotName{g, position}] = proof
	}
	return proof
}

// ReadProof returns the last batch that a snapshot has seen. It does not read the snapshot through.
func (b *Backup) ReadProof(snapshot, scratch Folder) (protocol.Proof, error) {
	if uploaded, err := b.readUpload(snapshot); err == nil {
		return uploaded.Origin.Reached, nil
	}
	defer scratch.Remove()
	if err := snapshot.CopyTo(scratch); err != nil {
		return protocol.Proof{}, err
	}
	origin, err := store.OriginOf(scratch.FS, scratch.Path)
	return origin.Reached, err
}

// noteProof is for a snapshot that has just been given its name.
func (k *keeper) noteProof(g entry.Group, position uint64, proof protocol.Proof) {
	k.proofs.mu.Lock()
	defer k.proofs.mu.Unlock()
	maps.DeleteFunc(k.proofs.known, func(s snapshotName, _ protocol.Proof) bool {
		return s.group == g && !k.Root().Snapshot(g, s.position).Exists()
	})
	k.proofs.known[snapshotName{g, position}] = proof
}

func (k *keeper) past() Past {
	return Past{Backup: k.Backup, Sealed: k.sealed, Lineage: k.id.Lineage(), End: k.sealed.End()}
}

// isReached reports whether the backup's history has got as far as the last batch that a snapshot has seen.
func (k *keeper) isReached(g entry.Group, position uint64) bool {
	seen := k.proofOf(g, position)
	return seen.Log != k.id.Log || seen.Block <= k.sealed.End().LastBlock
}

// isCutOff reports whether no hash links a snapshot to history, and later blocks will not change that.
func (k *keeper) isCutOff(ctx context.Context, g entry.Group, position uint64) bool {
	return k.isReached(g, position) && errors.Is(k.past().CheckLinked(ctx, k.proofOf(g, position)), ErrUnlinked)
}

// publishable returns the position up to which a group's waiting snapshots can be published, if history and the ledger have reached one.
func (k *keeper) publishable(g entry.Group, through entry.Position) (_ entry.Position, isAny bool) {
	waiting, _ := k.work.Numbers(GroupPrefix(g)) // the next listing of snapshots reports that
	for _, position := range waiting[firstUpTo(waiting, through):] {
		if k.isReached(g, position) {
			return entry.Position(position), true
		}
	}
	return 0, false
}

// GapsOf returns the blocks that are in no segment, whether they were dropped or lost.
func GapsOf(sealed *catalog.Catalog) (gaps []catalog.Gap) {
	next := sealed.FirstBlock()
	for _, ref := range sealed.Segments(0) {
		if ref.FirstBlock > next {
			gaps = append(gaps, catalog.Gap{First: next, Last: ref.FirstBlock - 1})
		}
		next = ref.LastBlock + 1
	}
	return gaps
}

// A GapError says that history lacks positions, or lacks the blocks that would link some positions to its end.
type GapError struct {
	first  entry.Position
	After  segment.Ref // the segment before them, or zero
	before segment.Ref
}

func (e *GapError) Error() string {
	if e.first >= e.before.First {
		why := fmt.Errorf("history lacks blocks %d to %d, so nothing shows that the entries before them are of the same log as its end", e.After.LastBlock+1, e.before.FirstBlock-1)
		return askOneSide(why, e.before.FirstBlock, "put their segments back").Error()
	}
	return fmt.Sprintf("history lacks positions %d to %d, which came before block %d: put their segments back", e.first, e.before.First-1, e.before.FirstBlock)
}

// CheckWhole makes sure that history has every position after one, up to its end, and that no gap cuts one of them off from that end.
// It goes by the segments alone, so it makes no difference whether a gap was lost or dropped on purpose.
func CheckWhole(sealed *catalog.Catalog, after entry.Position) error {
	var previous segment.Ref
	start, unlinked := after, sealed.Unlinked()
	for _, ref := range sealed.Segments(0) {
		isCutOff := previous.Last > start && previous.LastBlock < unlinked.First && unlinked.Last < ref.FirstBlock
		if ref.First > after+1 || isCutOff {
			return &GapError{after + 1, previous, ref}
		}
		after, previous = max(after, ref.Last), ref
	}
	return nil
}

// PastGaps returns the first position, from one on, after which history is whole.
func PastGaps(sealed *catalog.Catalog, after entry.Position) entry.Position {
	for {
		gap, isGap := errors.AsType[*GapError](CheckWhole(sealed, after))
		if !isGap {
			return after
		}
		after = gap.before.First - 1
	}
}
