//go:build slow

package reads_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

// A gateway polls many filters, and all that it sends to other nodes is cut off in the middle of that.
// So some of its replies are written, and it can tell nobody. The clients go on at the other gateway.
func TestNoEventComesTwiceIfAGatewayIsCutOffAsItWrites(t *testing.T) {
	n := startGateways(t, 2)
	other, struck, from := n.client(0), n.client(1), newAccount()
	given, filters := make([][]int, 64), other.newFilters(64)
	var want []int
	for round := range 3 {
		other.emit(from, round)
		want = append(want, round)
		var mend func()
		cut := sync.OnceFunc(func() { mend = n.Links.Cut([]string{"gateway-1"}, append(n.Role(cluster.Sequencer), "gateway-0")) })
		var mu sync.Mutex
		var first, second sync.WaitGroup
		poll := func(c *client, i int) (answered bool) {
			events, err := c.Try("eth_getFilterChanges", filters[i])
			mu.Lock()
			defer mu.Unlock()
			given[i] = append(given[i], numbersOf(events)...)
			return err == nil
		}
		for i := range filters {
			first.Go(func() {
				poll(struck, i)
				cut()
			})
			second.Go(func() {
				time.Sleep(time.Second)
				for deadline := time.Now().Add(time.Minute); !poll(other, i) && time.Now().Before(deadline); {
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		time.Sleep(9 * time.Second) // longer than any lease that time ends
		cut()
		mend()
		first.Wait()
		second.Wait()
	}
	for i := range given {
		if !slices.Equal(given[i], want) {
			t.Errorf("events %v were emitted, and a filter gave %v", want, given[i])
		}
	}
}

// A gateway is killed in the midst of many polls, and starts again. All the while it can't reach the other gateways.
// Replies that it wrote just then may come again, which the promises allow.
func TestFiltersGoOnIfAGatewayIsKilledInPollsAndStartsAgainBehindACut(t *testing.T) {
	n := startGateways(t, 3)
	other, struck := n.client(0), n.client(1)
	given, filters := make([][]int, 64), other.newFilters(64)
	defer n.Links.Part([]string{"gateway-1"}, []string{"gateway-0", "gateway-2"})()
	other.emit(newAccount(), 0)
	kill := sync.OnceFunc(func() {
		defer n.Links.Cut(n.Role(cluster.Sequencer), []string{"gateway-1"})() // so that its leases stay finishing until it is dead
		n.Do(launch.Kill, "gateway-1")
	})
	var polls sync.WaitGroup
	for i := range filters {
		polls.Go(func() {
			events, _ := struck.Try("eth_getFilterChanges", filters[i])
			given[i] = numbersOf(events)
			kill()
		})
	}
	polls.Wait()
	n.Do(launch.Start, "gateway-1")
	n.Must(n.WaitReady(t.Context(), "gateway-1"))
	deadline := time.Now().Add(time.Minute)
	for i := range filters {
		polls.Go(func() {
			events, err := other.Try("eth_getFilterChanges", filters[i])
			for ; err != nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				events, err = other.Try("eth_getFilterChanges", filters[i])
			}
			if all := append(given[i], numbersOf(events)...); err != nil || !slices.Contains(all, 0) {
				t.Errorf("a filter gave %v, and then %v", all, err)
			}
		})
	}
	polls.Wait()
}
