package backup

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A series is all of a log's unsealed batches in one store.
type series struct {
	log, firstSeq uint64
	last          entry.Position
}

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
			return unsealedBeyond(head, last, "some are missing")
		}
	}
	for _, s := range p.fromSealed {
		if s.log == p.base.Log && s.firstSeq > head.Seq+1 && s.last > head.Position {
			return unsealedBeyond(head, s.last, "some are missing")
		}
	}
	for _, seen := range p.pastDamage {
		if seen.Log == p.base.Log && seen.Position > head.Position {
			return unsealedBeyond(head, seen.Position, "are damaged")
		}
	}
	return nil
}

func unsealedBeyond(head protocol.Head, last entry.Position, flaw string) error {
	return fmt.Errorf("%w: the unsealed batches reach position %d, but %s after position %d", errUnreachable, last, flaw, head.Position)
}
