//go:build slow

package known_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// docs/promises.md: "A filter gives each matching event once, in the order of the log, through any gateway,
// as long as one of the gateways that keep it runs. No failure makes it skip an event."

func knownStartFilter(t *testing.T) (n *knownNetwork, filter string, emit func(gateway int)) {
	emitter := knownAddressIn(0, "emitter")
	log0 := common.FromHex("5f5fa0") // PUSH0 PUSH0 LOG0
	n = knownStart(t, devnet.Config{Genesis: map[common.Address]cluster.Account{emitter: {Code: log0}}})
	filter = n.call(0, "eth_newFilter", map[string]any{"address": emitter}).Str
	return n, filter, func(gateway int) {
		n.call(gateway, "eth_sendRawTransactionSync", knownSign(knownKey(), 0, &emitter, nil))
	}
}

func knownBetweenGateways(from, to string) bool { return from == "gateway-0" && to == "gateway-1" }

// Both gateways run, and both reach every other node. Only the link between them is down.
// A poll may fail, since the filter then stays where it is, but it may not give an event that an earlier poll gave.
func TestAuditKnownAFilterGivesAnEventOnceWhileTheGatewaysAreApart(t *testing.T) {
	for name, isCut := range map[string]func(from, to string) bool{"control": nil, "apart": knownBetweenGateways} {
		t.Run(name, func(t *testing.T) {
			n, filter, emit := knownStartFilter(t)
			n.cut(isCut)
			emit(0)
			given := 0
			for gateway := range 2 {
				events, _ := n.try(gateway, "eth_getFilterChanges", filter)
				given += len(events.Array())
			}
			n.cut(nil)
			given += len(n.call(0, "eth_getFilterChanges", filter).Array())
			if given != 1 {
				t.Errorf("one event was emitted, and polls that did not overlap gave it %d times", given)
			}
		})
	}
}

// Gateway 1 runs all the while, and keeps the filter. "filter not found" makes
// viem install a new one, and miss the events in between. An error that may pass would be right.
func TestAuditKnownAFilterIsNotCalledLostWhileAKeeperRuns(t *testing.T) {
	for name, isCut := range map[string]func(from, to string) bool{"control": nil, "apart": knownBetweenGateways} {
		t.Run(name, func(t *testing.T) {
			n, filter, emit := knownStartFilter(t)
			n.cut(isCut)
			n.do(launch.Kill, "gateway-0")
			n.do(launch.Start, "gateway-0")
			n.must(n.WaitReady(t.Context(), "gateway-0"))
			emit(1)
			events, err := n.try(0, "eth_getFilterChanges", filter)
			if err != nil && strings.Contains(err.Error(), "filter not found") {
				t.Errorf("the poll is told %q, though a gateway that keeps the filter runs", err)
			}
			n.cut(nil)
			if given := len(events.Array()) + len(n.call(1, "eth_getFilterChanges", filter).Array()); given != 1 {
				t.Errorf("the event was given %d times", given)
			}
		})
	}
}
