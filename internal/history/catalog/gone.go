package catalog

import (
	"fmt"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// goneForGood returns an error if something lies before the first segment, and the operator has given up all that came before that.
func (c *Catalog) goneForGood(s *contents, what string, number uint64, isBefore func(first *segment.Ref) bool) error {
	if len(s.segments) == 0 || s.segments[0].FirstBlock > c.DroppedBefore() || !isBefore(&s.segments[0]) {
		return nil
	}
	return protocol.GoneForGood(fmt.Sprintf("the blocks from %d on, so %s %d is no longer in history's store", c.DroppedBefore(), what, number))
}

func (c *Catalog) positionGoneForGood(s *contents, p entry.Position) error {
	return c.goneForGood(s, "position", uint64(p), func(oldest *segment.Ref) bool { return p < oldest.First })
}

// noIndex is the error for a hash that may be in blocks which no index covers.
func (c *Catalog) noIndex(gaps []Gap) error {
	why := fmt.Sprintf("history has no index of blocks %d to %d, which may hold this hash", gaps[0].First, gaps[0].Last)
	if gaps[len(gaps)-1].Last < c.DroppedBefore() {
		return protocol.GoneForGood(fmt.Sprintf("the blocks from %d on, and %s", c.DroppedBefore(), why))
	}
	return rpc.Errorf(rpc.Pruned, "pruned history unavailable: %s", why)
}
