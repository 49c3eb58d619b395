package backup

import (
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// knownSaved returns the last position and the last whole block of the plan at which the log that ran is known to have had nothing else.
// What follows comes from the end of a Raft log. It may have had receipts, or a later leader may have replaced it with what had.
func (p *plan) knownSaved(ran identity) (position entry.Position, block uint64) {
	var sealed segment.Ref // the later segments are a recovery's own
	for _, ref := range p.sealed.Segments(0) {
		if ran.lineage().Has(ref) {
			sealed = ref
		}
	}
	position, block = sealed.Last, sealed.LastBlock
	end, replaced := p.ledger.Head, false
	proofs, voters := p.savedBatches(ran.Log)
	for _, seen := range proofs {
		switch {
		case seen.Tenure == 0 || seen.Block == 0:
		case seen.Tenure != p.ledger.Tenures.At(min(seen.Seq, end.Seq)):
			replaced = replaced || seen.Block > sealed.LastBlock
		case seen.Seq >= end.Seq: // its leader had all of the plan in its log
			return end.Position, end.Block
		default:
			position, block = max(position, seen.Position), max(block, seen.Block-1)
		}
	}
	if !replaced && voters > len(p.Cluster.WithRole(cluster.Sequencer))/2 { // the best log of a majority has all that was saved
		return end.Position, end.Block
	}
	return position, block
}

// savedBatches names the last batch that each survivor knows a log to have saved, and counts the sequencers among them.
func (p *plan) savedBatches(log uint64) (proofs []protocol.Proof, voters int) {
	proofs = slices.DeleteFunc(slices.Clone(p.heard), func(seen protocol.Proof) bool { return seen.Log != log })
	for _, run := range p.unsealed {
		proofs = append(proofs, protocol.ProofOf(run[len(run)-1]))
	}
	var origins []string // a folder may be given twice
	for _, r := range p.survivors {
		if r.log != log && r.log != 0 {
			continue
		}
		head := r.archive.Head()
		proofs = append(proofs, head.Proof())
		if i := slices.IndexFunc(r.raft.Batches, func(b *entry.Batch) bool { return b.Seq == r.raft.Committed }); i >= 0 {
			proofs = append(proofs, protocol.ProofOf(r.raft.Batches[i]))
		}
		if r.log == log && r.raft.End.Index > 0 && !slices.Contains(origins, r.origin) {
			origins = append(origins, r.origin)
		}
	}
	return proofs, len(origins)
}
