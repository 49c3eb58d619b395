//go:build slow

package clients_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/lab/testnet"
)

// One client has as many like subscriptions as it may, and reads none of them. One transaction then makes them all end at once.
func TestSubscriptionsThatEndTogetherDoNotHoldUpOthersEvents(t *testing.T) {
	const allowed = 10 * time.Second
	n := testnet.Init(t)
	team := n.ClientAt(0, bystanderHost, n.Operate("team", "add", "shop"))
	shop := deploy(team, testnet.Assemble(0, 0, vm.LOG0))
	listener := subscribe(t, team, 1, map[string]any{"address": shop})
	events := make(chan error, 10)
	go func() { // only a client that reads answers pings, and the set-up can take longer than a gateway waits for that
		for range cap(events) {
			_, _, err := listener.ReadMessage()
			events <- err
		}
	}()

	topics := make([][]common.Hash, 2)
	for value := range int64(16) {
		topics[value%2] = append(topics[value%2], common.BigToHash(big.NewInt(value/2+1)))
	}
	attacker := n.ClientAt(0, attackerHost, "")
	subscribe(t, attacker, 24_000, map[string]any{"topics": topics})
	emit := testnet.Assemble(testnet.Label("loop"), 1, 1, 0, 0, vm.LOG2, 5000, vm.GAS, vm.GT, testnet.To("loop"), vm.JUMPI)
	attacker.MustSend(testnet.Private.Sign(testnet.NewKey(), 0, nil, 1_400_000, emit))

	var worst time.Duration
	for range cap(events) {
		team.MustSend(testnet.Private.Sign(testnet.NewKey(), 0, &shop, 50_000, nil))
		began := time.Now()
		n.Must(<-events)
		worst = max(worst, time.Since(began))
	}
	if t.Logf("the other team waited for up to %v after a receipt", worst); worst > allowed {
		t.Fail()
	}
}
