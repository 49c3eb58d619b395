package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The sides of a release's fork differ only in their hashes. So it is not enough that history does not contradict a snapshot, a ledger
// or a host's store. It is used only if history has the hash of its last batch and leads from there to its end, or on the operator's word.

// checkLinked fails with errUnlinked unless that holds for a batch. The caller has made sure that history does not contradict it.
func (p past) checkLinked(ctx context.Context, seen protocol.Proof) error {
	last, isEarlierLogs := p.lineage.Past[seen.Log]
	if seen.Block == 0 || isEarlierLogs && seen.Block > last { // it stems from the genesis, or the recovery that ended that log has judged it
		return nil
	}
	if gap := p.sealed.GapFrom(seen.Block); gap.Last > 0 {
		if gap.Last == seen.Block && p.isParent(ctx, seen) {
			return nil
		}
		why := fmt.Errorf("%w: it ends in block %d, and history has neither segments nor an index of blocks %d to %d", errUnlinked, seen.Block, gap.First, gap.Last)
		return askOneSide(why, gap.Last+1, "put those back")
	}
	side, err := p.sealed.SideOfHash(ctx, seen.Block, seen.Hash)
	switch {
	case side == segment.SameSide, p.sealed.IsVouchedFor(seen.Block), p.isParent(ctx, seen):
		return nil
	case err != nil && !isDamage(err):
		return err
	case seen.Block > p.end.LastBlock:
		why := fmt.Errorf("%w: it ends in block %d, and history in block %d", errUnlinked, seen.Block, p.end.LastBlock)
		return askOneSide(why, seen.Block+1, `add history's later blocks, with "weft backup" or from a relay's or a sequencer's folder`)
	}
	why := fmt.Errorf("%w: it ends in block %d, whose hashes are damaged, or were not kept by the first release", errUnlinked, seen.Block)
	return askOneSide(why, seen.Block+1, "give another store of history, or a newer backup")
}

// isParent reports whether the block after a batch's own goes on from that batch.
func (p past) isParent(ctx context.Context, seen protocol.Proof) bool {
	if !p.sealed.Has(seen.Block + 1) {
		return false
	}
	next, err := p.sealed.Block(ctx, seen.Block+1)
	return err == nil && next.Parent == seen.Hash
}

// checkStoreLinked is checkLinked for a host's store, or a snapshot of one.
func (p past) checkStoreLinked(ctx context.Context, state folder, o store.Origin) error {
	if p.goesOn && o.Position >= p.end.Last && o.Reached.Block > p.end.LastBlock {
		return nil // nothing is replayed, so the host keeps its proof, and the running log compares that
	}
	if err := p.checkLinked(ctx, o.Reached); err != nil {
		return fmt.Errorf("%s: %w", state.path, err)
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
	scratch := k.work.in("proof")
	defer scratch.remove()
	if k.root().snapshot(g, position).copyTo(scratch) != nil {
		return protocol.Proof{}
	}
	origin, err := store.OriginOf(scratch.fs, scratch.path)
	if err == nil {
		k.proofs.known[snapshotName{g, position}] = origin.Reached
	}
	return origin.Reached
}

// noteProof is for a snapshot that has just been given its name.
func (k *keeper) noteProof(g entry.Group, position uint64, proof protocol.Proof) {
	k.proofs.mu.Lock()
	defer k.proofs.mu.Unlock()
	maps.DeleteFunc(k.proofs.known, func(s snapshotName, _ protocol.Proof) bool {
		return s.group == g && !k.root().snapshot(g, s.position).exists()
	})
	k.proofs.known[snapshotName{g, position}] = proof
}

func (k *keeper) past() past {
	return past{Backup: k.Backup, sealed: k.sealed, lineage: k.id.lineage(), end: k.sealed.End()}
}

// isReached reports whether the backup's history has got as far as the last batch that a snapshot has seen.
func (k *keeper) isReached(g entry.Group, position uint64) bool {
	seen := k.proofOf(g, position)
	return seen.Log != k.id.Log || seen.Block <= k.sealed.End().LastBlock
}

// isCutOff reports whether no hash links a snapshot to history, and later blocks will not change that.
func (k *keeper) isCutOff(ctx context.Context, g entry.Group, position uint64) bool {
	return k.isReached(g, position) && errors.Is(k.past().checkLinked(ctx, k.proofOf(g, position)), errUnlinked)
}

// publishable returns the position up to which a group's waiting snapshots can be published, if history and the ledger have reached one.
func (k *keeper) publishable(g entry.Group, through entry.Position) (_ entry.Position, isAny bool) {
	waiting, _ := k.work.numbers(groupPrefix(g)) // the next listing of snapshots reports that
	for _, position := range waiting[firstUpTo(waiting, through):] {
		if k.isReached(g, position) {
			return entry.Position(position), true
		}
	}
	return 0, false
}
