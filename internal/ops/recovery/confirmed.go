package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/objects"
)

// knownSaved returns the last position and the last whole block of the plan at which the log that ran is known to have had nothing else.
// Only history and a survivor that has seen a batch saved can show that. A count of Raft logs can't, since any disk may be an old copy.
// What follows comes from the end of a Raft log. It may have had receipts, or a later leader may have replaced it with what had.
func (p *plan) knownSaved(ran backup.Identity) (position entry.Position, block uint64) {
	var sealed segment.Ref // the later segments are a recovery's own
	for _, ref := range p.sealed.Segments(0) {
		if ran.Lineage().Has(ref) {
			sealed = ref
		}
	}
	position, block = sealed.Last, sealed.LastBlock
	end := p.ledger.Head
	for _, seen := range p.savedBatches(ran.Log) {
		isPlans := seen.Tenure != 0 && seen.Block != 0 && seen.Tenure == p.ledger.Tenures.At(min(seen.Seq, end.Seq))
		switch {
		case !isPlans:
		case seen.Seq >= end.Seq: // its leader had all of the plan in its log
			return end.Position, end.Block
		default:
			position, block = max(position, seen.Position), max(block, seen.Block-1)
		}
	}
	return position, block
}

// named is knownSaved, but stops where an earlier try at this recovery ended, if a sequencer was restored from that try.
// The try's log may have run, given receipts for the positions after its end, and left no trace. So may a rival.
func (p *plan) named(ran backup.Identity, tries []backup.Identity) (position entry.Position, block uint64, _ error) {
	position, block = p.knownSaved(ran)
	stopBefore := func(unshared uint64) {
		end := p.sealed.Before(unshared)
		position, block = min(position, end.Last), min(block, end.LastBlock)
	}
	if p.mayHaveRival() {
		return 0, 0, nil
	}
	if p.rivalFrom > 0 {
		stopBefore(p.rivalFrom)
	}
	for _, try := range tries {
		seeded, err := restore.WasSeeded(p.Backup, try.Log)
		if err != nil {
			return 0, 0, err
		}
		if !seeded {
			continue
		}
		shared := try.Past[ran.Log]
		if try.Log == p.base.Log { // the plan has all of that try
			shared = try.FirstBlock - 1
		}
		stopBefore(shared + 1)
	}
	return position, block, nil
}

// assumeSeeded is for an identity from a store's note. Only the lost folder said whether sequencers were restored from its tries.
func (r *recovery) assumeSeeded(id backup.Identity) (err error) {
	if id.Former == nil || r.First {
		return nil
	}
	for _, try := range append(slices.Clone(id.Tries), id) {
		err = errors.Join(err, restore.AssumeSeeded(r.Backup, try.Log))
	}
	return err
}

// mayHaveRival reports whether a recovery from another folder could have left no trace here. That one may have ended the log anywhere.
// Every recovery marks history's shared store, and no other.
func (r *recovery) mayHaveRival() bool {
	hasSharedStore := !r.CopiesHistory() || len(r.takenOver) > 1 || r.rivalFrom > 0
	return !hasSharedStore && !r.First
}

// findRival looks in history's shared folder for a log that a recovery has made from another copy of this backup.
// It returns the first block in which that log may differ, or 0 if there is no sign of one.
func findRival(ctx context.Context, b *backup.Backup, id backup.Identity) (first uint64) {
	if b.Cluster.History.Store == "" || !b.CopiesHistory() { // a bucket of a rival is refused
		return 0
	}
	store := objects.Folder(vfs.Default, b.Cluster.HistoryStore())
	if ended, _ := history.IsEnded(ctx, store, id.Log); !ended { // the folder may be lost
		return 0
	}
	refs, _ := backup.ListRefs(ctx, store, segment.Segments) // without those, no block is known to be shared
	first = 1
	for _, ref := range refs {
		if id.Lineage().Has(ref) {
			first = ref.LastBlock + 1
		}
	}
	for _, ref := range refs {
		if !id.Knows(ref.Log) {
			first = min(first, ref.FirstBlock)
		}
	}
	b.Log.Warn("another copy of this backup has been recovered, and that network's receipts are lost unless you use that copy", "store", store, "fromBlock", first)
	return first
}

// savedBatches names the last batch that each survivor knows a log to have saved.
func (p *plan) savedBatches(log uint64) (proofs []protocol.Proof) {
	proofs = slices.DeleteFunc(slices.Clone(p.heard), func(seen protocol.Proof) bool { return seen.Log != log })
	for _, run := range p.unsealedOfRan {
		proofs = append(proofs, protocol.ProofOf(run[len(run)-1]))
	}
	for _, r := range p.survivors {
		if r.log != log && r.log != 0 {
			continue
		}
		head := r.archive.Head()
		proofs = append(proofs, head.Proof())
		if i := slices.IndexFunc(r.raft.Batches, func(b *entry.Batch) bool { return b.Seq == r.raft.Committed }); i >= 0 {
			proofs = append(proofs, protocol.ProofOf(r.raft.Batches[i]))
		}
	}
	return proofs
}
