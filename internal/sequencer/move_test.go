package sequencer

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/sequencer/mover"
)

// No host runs, so no cancelled move is ever undone.
func TestMovesGoOnAfterManyToALostGroupWereCancelled(t *testing.T) {
	if clocktest.Run(t, TestMovesGoOnAfterManyToALostGroupWereCancelled) {
		return
	}
	const home, lost, other = 0, 1, 2
	g := newGroup(t, cluster.Shape{Sequencers: 1, Groups: 3}, Run)
	var r entry.Range
	for n, tried := 0, 0; tried < 300; n++ {
		if address := (common.Address{byte(n), byte(n >> 8), 19: byte(n)}); g.operator.Placement().GroupOf(address) == home {
			r, tried = entry.Range{First: address, Last: address}, tried+1
			if mover.Request(t.Context(), g.operator, &protocol.MoveRequest{Range: r, To: lost}) != nil {
				continue
			}
			if err := mover.Request(t.Context(), g.operator, &protocol.MoveRequest{Range: r, Cancel: true}); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := mover.Request(t.Context(), g.operator, &protocol.MoveRequest{Range: r, To: other}); err != nil {
		t.Error(err)
	}
}
