package recovery

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A series is all of a log's unsealed batches in one store.
type series struct {
	log     uint64
	batches []*entry.Batch
}

// breaksOff returns how far a run of batches reaches, if it has entries after a head but lacks the next batch.
func breaksOff(run []*entry.Batch, head protocol.Head) (last entry.Position, _ bool) {
	next, last := slices.IndexFunc(run, func(b *entry.Batch) bool { return b.Seq > head.Seq }), run[len(run)-1].Last
	return last, next >= 0 && run[next].Seq > head.Seq+1 && last > head.Position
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
		hasHead := slices.ContainsFunc(run, func(b *entry.Batch) bool { return b.Seq == head.Seq })
		if last, isBroken := breaksOff(run, head); isBroken && hasHead {
			return unsealedBeyond(head, last, "some are missing")
		}
	}
	for _, s := range p.fromSealed {
		if last, isBroken := breaksOff(s.batches, head); isBroken && s.log == p.base.Log {
			return unsealedBeyond(head, last, "some are missing")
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

// unconfirmedEnds returns the origins of the Raft logs that may have lost saved records without a trace, and that the others don't make up for.
// A saved record was on a majority of the sequencers, so the logs of any half of them have it too. No other node need have seen it.
func (all remnants) unconfirmedEnds(sequencers []cluster.Node) (origins []string) {
	for _, doubted := range all {
		if !doubted.raft.EndInDoubt {
			continue
		}
		others := 0
		for _, s := range sequencers {
			hasWholeLog := func(r *remnant) bool {
				return r.name == s.Name && r.raft.End.Index > 0 && r.raft.Lost.Index == 0 && !r.raft.EndInDoubt
			}
			mayBeDoubted := s.Name == doubted.name || doubted.name == ""
			if !mayBeDoubted && slices.ContainsFunc(all, hasWholeLog) {
				others++
			}
		}
		if 2*others < len(sequencers) {
			origins = append(origins, doubted.origin)
		}
	}
	return origins
}
