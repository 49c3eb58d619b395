//go:build slow

package reads_test

import (
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The client gives up on a poll after 10 s, as viem does, and its WebSocket shows no sign of that.
func TestAPollThatItsClientHasGivenUpOnTakesNoEvents(t *testing.T) {
	for _, paused := range []string{"host-0-0", "gateway-0"} {
		t.Run(paused, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 1}})
			c, socket := n.client(0), n.Socket(0, 1)
			filter := c.Call("eth_newFilter", object{"address": emitter}).Str
			c.emit(testnet.NewAccount(), 1)

			n.Do(launch.Pause, paused)
			abandoned := make(chan struct{})
			go func() {
				defer close(abandoned)
				_, _ = socket.Try(time.Minute, "eth_getFilterChanges", filter) // nobody reads this
			}()
			time.Sleep(12 * time.Second)
			n.Do(launch.Resume, paused)
			<-abandoned

			if got := c.pollUntilAnswered(filter); !slices.Equal(got, []int{1}) {
				t.Errorf("the next poll gave %v", got)
			}
		})
	}
}
