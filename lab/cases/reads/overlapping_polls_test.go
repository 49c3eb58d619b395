//go:build slow

package reads_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// Other transactions come between the events, so polls that find nothing move the cursor while others are being answered.
func TestPollsThatOverlapCloseNoConnection(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 2}})
	clients := []*client{n.client(0), n.client(1)}
	filter := clients[0].Call("eth_newFilter", object{"address": emitter}).Str
	var (
		mu          sync.Mutex
		given, want []int
		stop        atomic.Bool
		running     sync.WaitGroup
	)
	end := func() { stop.Store(true); running.Wait() }
	defer end()
	for i := range 8 {
		c, other := clients[i%2], newAccount()
		running.Go(func() {
			for !stop.Load() {
				_, _ = c.Try("eth_sendRawTransactionSync", other.Sign(&other.Address, nil))
			}
		})
		running.Go(func() {
			for !stop.Load() {
				events, err := c.Try("eth_getFilterChanges", filter)
				if err != nil && testnet.CodeOf(err) == 0 { // on a busy machine it may be told to try again
					t.Errorf("a poll got no answer: %v", err)
				}
				mu.Lock()
				given = append(given, numbersOf(events)...)
				mu.Unlock()
			}
		})
	}
	for from := newAccount(); len(want) < 500; want = append(want, len(want)) {
		clients[0].emit(from, len(want))
		clients[0].Call("eth_sendRawTransactionSync", from.Sign(&from.Address, nil))
	}
	end()
	given = append(given, clients[0].pollUntilAnswered(filter)...)
	if slices.Sort(given); !slices.Equal(given, want) {
		t.Errorf("%d events were emitted, and the polls gave %v", len(want), given)
	}
}
