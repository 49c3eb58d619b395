//go:build slow

package log_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/testnet"
)

// The leader is lost just as it has saved a removal, of which only the sequencer that leaves hears.
func TestTheLogOutlastsALeaderThatDiesAmidARemoval(t *testing.T) {
	distant := func(n *testnet.Net) { // so that the moment is long enough to hit
		for _, name := range []string{"sequencer-0", "sequencer-1", "sequencer-2", "sequencer-3"} {
			n.Links.Delay(name, 30*time.Millisecond)
		}
	}
	n, saved := startWithCalls(t, devnet.Config{Shape: tinyWith(4)}, testnet.WithLinks, distant)
	leader, followers := n.roles()
	go func() {
		for t.Context().Err() == nil { // it is refused while the others seem to lag
			if _, _, err := peers.AskLeader(t.Context(), n.Operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: followers[0]}); err == nil {
				return
			}
		}
	}()
	for end := time.Now().Add(testnet.Patience); !strings.Contains(n.Log(leader), "the list of nodes has changed"); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("nothing was removed")
		}
	}
	n.Links.Part([]string{leader}, followers[1:])
	time.Sleep(200 * time.Millisecond)
	n.Do(launch.Kill, leader)
	saved.goOn(n)
}
