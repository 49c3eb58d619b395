package catalog

import (
	"context"
	"fmt"
	"strings"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// disputeFormat names an empty object beside the notes of damage.
const disputeFormat = damageNotes + "/receipt-%d"

// Dispute notes that the receipt which is sealed at a position is not the one that its client was given.
// The record stays in use for replays, which run its entry again. ShareDamage makes the note last.
func (c *Catalog) Dispute(p entry.Position) { c.disputed.LoadOrStore(p, false) }

// Undisputed fails if a receipt from first to last is disputed. Nothing of such a receipt may reach a client.
func (c *Catalog) Undisputed(first, last entry.Position) error {
	for key := range c.disputed.Range {
		if p := key.(entry.Position); first <= p && p <= last {
			return rpc.Errorf(rpc.Pruned, "pruned history unavailable: the receipt that history has at position %d differs from the one given", p)
		}
	}
	return nil
}

// shareDisputes is ShareDamage for disputes. One ends only when an operator deletes its note.
func (c *Catalog) shareDisputes(ctx context.Context, notes map[string]bool) {
	for p, noted := range c.disputed.Range {
		switch note := fmt.Sprintf(disputeFormat, p); {
		case noted == true && !notes[note]:
			c.disputed.Delete(p)
		case noted == false && c.store.Put(ctx, note, strings.NewReader(""), 0) == nil: // or else the next call tries again
			c.disputed.Store(p, true)
		}
	}
	for note := range notes {
		var p entry.Position
		if _, err := fmt.Sscanf(note, disputeFormat, &p); err == nil {
			c.disputed.Store(p, true)
		}
	}
}
