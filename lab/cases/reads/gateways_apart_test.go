//go:build slow

package reads_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// A filter gives each matching event once, in the order of the log, through any gateway. No failure of a node makes it skip an event.

func startFilter(t *testing.T) (n *testnet.Net, clients []*testnet.Client, filter string, emit func(gateway int)) {
	network := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 2}}, testnet.WithLinks)
	return network.Net, network.Clients(90 * time.Second), network.client(0).newFilters(1)[0], func(gateway int) { network.client(gateway).emit(newAccount(), 1) }
}

// Both gateways run, and both reach every other node. Only the link between them is down.
// A poll may fail, since the filter then stays where it is, but it may not give an event that an earlier poll gave.
func TestAFilterGivesAnEventOnceWhileTheGatewaysAreApart(t *testing.T) {
	for name, apart := range map[string]bool{"control": false, "apart": true} {
		t.Run(name, func(t *testing.T) {
			n, clients, filter, emit := startFilter(t)
			mend := partGateways(n, apart)
			emit(0)
			given := 0
			for gateway := range 2 {
				events, _ := clients[gateway].Try("eth_getFilterChanges", filter)
				given += len(events.Array())
			}
			mend()
			given += len(clients[0].Call("eth_getFilterChanges", filter).Array())
			if given != 1 {
				t.Errorf("one event was emitted, and polls that did not overlap gave it %d times", given)
			}
		})
	}
}

// A gateway starts again, and may not reach the other. "filter not found" makes
// viem install a new one, and miss the events in between. An error that may pass would be right.
func TestAFilterIsNotCalledLostAtAGatewayThatHasStartedAgain(t *testing.T) {
	for name, apart := range map[string]bool{"control": false, "apart": true} {
		t.Run(name, func(t *testing.T) {
			n, clients, filter, emit := startFilter(t)
			mend := partGateways(n, apart)
			n.StartAfter(launch.Kill, "gateway-0")
			n.Must(n.WaitReady(t.Context(), "gateway-0"))
			emit(1)
			events, err := clients[0].Try("eth_getFilterChanges", filter)
			if err != nil && strings.Contains(err.Error(), "filter not found") {
				t.Errorf("the poll is told %q, though a gateway that keeps the filter runs", err)
			}
			mend()
			if given := len(events.Array()) + len(clients[1].Call("eth_getFilterChanges", filter).Array()); given != 1 {
				t.Errorf("the event was given %d times", given)
			}
		})
	}
}

func partGateways(n *testnet.Net, apart bool) (mend func()) {
	if !apart {
		return func() {}
	}
	return n.Links.Part([]string{"gateway-0"}, []string{"gateway-1"})
}
