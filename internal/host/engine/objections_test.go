package engine

import (
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Replicas find a stream of differences in their own orders, and one is a little further.
func TestReplicasObjectToTheSamePosition(t *testing.T) {
	for _, found := range [][]entry.Position{{8, 9, 10, 11, 12}, {9, 11, 8, 10, 12, 13, 14}} {
		h := &Series{objections: objections{open: map[objectionKind]objection{{}: {}}}}
		for _, p := range found {
			h.object(objection{protocol.Objection{Position: p}, uint64(p / 10)})
		}
		if got := h.objections.open[objectionKind{}].Position; got != 10 {
			t.Errorf("after %v it objects to position %d", found, got)
		}
	}
}
