//go:build slow

package reads_test

import (
	"encoding/json"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// It puts the gateway to the test only if that needs over a second to read the pile, as on busy cores.
func TestAPollBehindAPileOfCallsAtAFrozenGatewayTakesNoEvents(t *testing.T) {
	const ahead, polls = 18_000, 200
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 1}})
	c, socket := n.client(0), n.Socket(0, 1)
	filters := c.newFilters(polls)
	c.emit(testnet.NewAccount(), 1)

	n.Do(launch.Pause, "gateway-0")
	var polling sync.WaitGroup
	var late atomic.Int32
	polling.Go(func() {
		for range ahead {
			socket.Start(func(json.RawMessage, error) {}, "eth_call", object{"data": "0x5b5a61271010600057", "gas": "0x100000"}, "latest")
		}
		for _, filter := range filters {
			polling.Go(func() {
				sent := time.Now()
				if changes, _ := socket.Try(time.Minute, "eth_getFilterChanges", filter); len(changes.Array()) > 0 && time.Since(sent) > 10*time.Second {
					late.Add(1)
				}
			})
		}
	})
	time.Sleep(12 * time.Second)
	n.Do(launch.Resume, "gateway-0")
	if polling.Wait(); late.Load() > 0 {
		t.Errorf("%d polls took their events after over 10 s", late.Load())
	}
}
