//go:build slow

package reads_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// A gateway is cut off from the log while another saves an event. Its subscriber must get the event, or lose its connection.
func TestASubscriptionAtAGatewayThatIsCutOffDoesNotStaySilent(t *testing.T) {
	for name, mended := range map[string]bool{"for 10 s": true, "for good": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Lanes: 1, Gateways: 2}}, testnet.WithLinks)
			events, subscription := n.subscribe(1, object{"address": emitter})

			mend := n.Links.Part([]string{"gateway-1"}, n.Role(cluster.Sequencer))
			n.client(0).emit(testnet.NewAccount(), 1)
			if mended {
				time.Sleep(10 * time.Second)
				mend()
			}
			n.expectEventOrEnd(events, subscription, !mended)
		})
	}
}

// The gateway hears the log, but no host that could give it the event or recompute it.
func TestASubscriptionAtAGatewayThatHearsNoHostDoesNotStaySilent(t *testing.T) {
	for name, groups := range map[string]int{"control: it hears another group": 2, "it hears none": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: groups, Replicas: 1, Lanes: 1, Gateways: 2}}, testnet.WithLinks)
			events, subscription := n.subscribe(1, object{"address": emitter})

			n.Links.Part([]string{"gateway-1"}, n.Hosts(placement.ByHash(emitter, groups)))
			n.client(0).emit(testnet.NewAccount(), 1)
			n.expectEventOrEnd(events, subscription, groups == 1)
		})
	}
}

// expectEventOrEnd demands that a subscription at gateway-1 gets an event. If that gateway can't get the event, the subscription may end instead.
func (n *network) expectEventOrEnd(events <-chan object, subscription *rpc.ClientSubscription, mayEnd bool) {
	select {
	case <-events:
	case err := <-subscription.Err():
		if !mayEnd {
			n.T.Errorf("the subscription has ended, though its gateway can get the event: %v", err)
		}
	case <-time.After(70 * time.Second):
		n.T.Errorf("70 s after the event was saved, the subscription is open and silent. Its gateway says %q", n.NotReady("gateway-1"))
	}
}
