package backup

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// checkBeyond fails if something that is damaged or incomplete shows that the log went on after a head.
func (p *plan) checkBeyond(head protocol.Head) error {
	for _, r := range p.remnants {
		// A log that is further has all of the lost records that were committed.
		hasThem := func(other *remnant) bool { return !other.raft.End.Behind(r.raft.Lost) }
		if r.raft.LostSeq > head.Seq && !slices.ContainsFunc(p.remnants, hasThem) {
			return fmt.Errorf("%w: the Raft log of %s is damaged, and went about %d batches further than anything that can be read", errUnreachable, r.origin, r.raft.LostSeq-head.Seq)
		}
	}
	for _, run := range p.unsealed {
		next := slices.IndexFunc(run, func(b *entry.Batch) bool { return b.Seq > head.Seq })
		hasHole := next > 0 && run[next-1].Seq == head.Seq && run[next].Seq > head.Seq+1
		if last := run[len(run)-1].Last; hasHole && last > head.Position {
			return fmt.Errorf("%w: the unsealed batches reach position %d, but some are missing after position %d", errUnreachable, last, head.Position)
		}
	}
	for _, seen := range p.pastDamage {
		if seen.Log == p.base.Log && seen.Position > head.Position {
			return fmt.Errorf("%w: the unsealed batches reach position %d, but are damaged after position %d", errUnreachable, seen.Position, head.Position)
		}
	}
	return nil
}
