package catalog

import (
	"context"
	"fmt"

	"weft.dev/weft/internal/history/objects"
)

// disputeFormat names a note of version 1, whose writer sealed entries before their settlements came. The note says that
// the sealed receipt at a position, in a block, is not the one that its client was given. It takes a node that computes wrongly.
const disputeFormat = damageNotes + "/receipt-%d-%d-"

// CheckUndisputed fails if a store has such a note. Nothing may be read or copied from the store until the operator has removed that receipt.
func CheckUndisputed(ctx context.Context, store objects.Store) error {
	notes, err := store.List(ctx, damageNotes, "")
	for _, note := range notes {
		var position, block uint64
		if _, other := fmt.Sscanf(note.Name, disputeFormat, &position, &block); other == nil {
			return fmt.Errorf("its receipt at position %d differs from the one given: set history.droppedBeforeBlock to %d or more, "+
				"delete the segment with block %d from every store and backup, and then delete %s", position, block+1, block, note.Name)
		}
	}
	return err
}
