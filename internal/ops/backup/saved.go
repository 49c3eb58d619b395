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
	for _, seen := range p.savedBatches(ran.Log) {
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
	if !replaced && p.hasMajority(ran.Log) { // the best log of a majority has all that was saved
		return end.Position, end.Block
	}
	return position, block
}

// savedBatches names the last batch that each survivor knows a log to have saved.
func (p *plan) savedBatches(log uint64) (proofs []protocol.Proof) {
	proofs = slices.DeleteFunc(slices.Clone(p.heard), func(seen protocol.Proof) bool { return seen.Log != log })
	for _, run := range p.unsealed {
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

// hasMajority reports whether the Raft logs of most of a log's sequencers are given: by the backup's list of nodes, and by the
// newest that a survivor has. It goes by their names, since one disk may be given under two paths, or with a copy of itself.
// It can't tell that a disk has lost records, which is known issue 313.
func (p *plan) hasMajority(log uint64) bool {
	given, newest := map[string]bool{}, (*protocol.Roster)(nil)
	for _, r := range p.survivors {
		if r.log != log {
			continue
		}
		if r.raft.End.Index > 0 {
			given[r.name] = true
		}
		if r.roster != nil && (newest == nil || r.roster.Version > newest.Version) {
			newest = r.roster
		}
	}
	isMostOf := func(nodes []cluster.Node) bool {
		lead := 0
		for _, n := range nodes {
			switch {
			case n.Role != cluster.Sequencer:
			case given[n.Name]:
				lead++
			default:
				lead--
			}
		}
		return lead > 0
	}
	return isMostOf(p.Cluster.Nodes) && (newest == nil || isMostOf(newest.Nodes))
}
