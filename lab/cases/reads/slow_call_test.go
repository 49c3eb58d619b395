//go:build slow

package reads_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// docs/developers.md: "While a group is down, whatever needs its accounts' state waits, a read for up to 30 s."
// journal/review.md: "A read is told pruned only if it is older than the retention." journal/history.md has this as seed 19.
//
// The call reads a slot of group 0, which is paused for 24 s, and then calls the contract of group 1 that the slot names.
func TestACallAtLatestIsNotToldThatItIsPruned(t *testing.T) {
	first, second := testnet.AddressIn(0, 2, "first"), testnet.AddressIn(1, 2, "second")
	callSlot0 := common.FromHex("60205f5f5f5f545afa5060205ff3") // returns what the address in slot 0 returns
	giveSlot0 := common.FromHex("5f545f5260205ff3")
	counter := testnet.AddressIn(1, 2, "counter")
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 2}, Retention: 10 * time.Second, Genesis: map[common.Address]cluster.Account{
		first:   {Code: callSlot0, Storage: map[common.Hash]common.Hash{{}: common.BytesToHash(second[:])}},
		second:  {Code: giveSlot0, Storage: map[common.Hash]common.Hash{{}: {31: 7}}},
		counter: {Code: common.FromHex("5f546001015f55")},
	}}, testnet.WithLinks)
	clients := n.Clients(90 * time.Second)
	count := func() {
		clients[1].Call("eth_sendRawTransactionSync", testnet.Sign(testnet.NewKey(), 0, &counter, nil))
	}
	count()

	n.Do(launch.Pause, launch.Group(0))
	var answer string
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		result, failure := clients[0].Try("eth_call", map[string]any{"to": first}, "latest")
		answer, err = result.Str, failure
	}()
	for began := time.Now(); time.Since(began) < 24*time.Second; time.Sleep(100 * time.Millisecond) {
		count()
	}
	n.Do(launch.Resume, launch.Group(0))
	<-answered
	if err != nil || !strings.HasSuffix(answer, "07") {
		t.Errorf("a call at latest gave %q, %v", answer, err)
	}
}
