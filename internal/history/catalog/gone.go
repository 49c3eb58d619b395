package catalog

import (
	"fmt"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
)

// goneForGood returns an error if something lies before the first segment, and the operator has given up all that came before that.
func (c *Catalog) goneForGood(s *contents, what string, number uint64, isBefore func(first *segment.Ref) bool) error {
	if len(s.segments) == 0 || s.segments[0].FirstBlock > c.DroppedBefore() || !isBefore(&s.segments[0]) {
		return nil
	}
	return protocol.GoneForGood(fmt.Sprintf("the blocks from %d on, so %s %d is no longer in history's store", c.DroppedBefore(), what, number))
}
