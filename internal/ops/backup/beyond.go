package backup

import (
	"fmt"

	"weft.dev/weft/internal/model/protocol"
)

// spareRecords allows for the records of a Raft log that no whole archive has a batch of:
// the first of each term, and those that were under way. They must not stop a recovery.
const spareRecords = 8

// checkBeyond fails if something that is damaged shows that the log went on after a head.
func (p *plan) checkBeyond(head protocol.Head) error {
	for _, r := range p.remnants {
		if last := r.raft.Head.Seq + r.raft.Lost; r.raft.Lost > 0 && last > head.Seq+spareRecords {
			return fmt.Errorf("%w: the Raft log of %s is damaged, and went about %d batches further than anything that can be read", errUnreachable, r.origin, last-head.Seq)
		}
	}
	for _, seen := range p.pastDamage {
		if seen.Log == p.base.Log && seen.Position > head.Position {
			return fmt.Errorf("%w: the unsealed batches reach position %d, but are damaged after position %d", errUnreachable, seen.Position, head.Position)
		}
	}
	return nil
}
