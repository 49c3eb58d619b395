package machine

import (
	"testing"

	"weft.dev/weft/internal/model/protocol"
)

// After a power cut, each sequencer goes through the old orders again as it replays its log.
func TestARestartThatASequencerReplaysIsNoOrder(t *testing.T) {
	a := new(agent)
	for i, orders := range []*protocol.Assignment{
		{Fleet: 1}, {Fleet: 2, Restart: 1}, {Fleet: 3, Restart: 1, Current: true}, {Fleet: 1}, {Fleet: 4, Restart: 2},
	} {
		a.take(nil, orders, 0)
		if restarts := a.orders != nil && a.orders.Restart > a.restarted; restarts != (orders.Restart == 2) {
			t.Fatalf("after answer %d, a restart is due: %v", i, restarts)
		}
	}
}
