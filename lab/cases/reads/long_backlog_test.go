//go:build slow

package reads_test

import (
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The gateway is distant, so the backlog takes over 8 s to reproduce on any machine. While the group is up, the poll takes 2 s.
func TestAFilterWithALongBacklogGetsOnWhileItsGroupIsDown(t *testing.T) {
	const senders, each = 200, 6
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 2, Replicas: 1, Gateways: 2}}, testnet.Distant("gateway-0", 150*time.Millisecond))
	filter := n.client(1).Call("eth_newFilter", object{"address": emitter}).Str
	socket := n.Socket(1, 1)
	var sending sync.WaitGroup
	for range senders {
		sending.Go(func() {
			for account := newAccount(); account.Nonce < each; {
				if err := socket.Send(account.Sign(&emitter, nil), testnet.Patience); err != nil {
					t.Error("setting up:", err)
					return
				}
			}
		})
	}
	sending.Wait()
	n.Do(launch.Kill, n.Hosts(placement.ByHash(emitter, 2))...)

	changes, err := n.client(0).Try("eth_getFilterChanges", filter)
	if err != nil {
		changes, err = n.client(0).Try("eth_getFilterChanges", filter)
	}
	if got := len(changes.Array()); err != nil || got != senders*each {
		t.Errorf("two polls gave %d events of %d: %v", got, senders*each, err)
	}
}
