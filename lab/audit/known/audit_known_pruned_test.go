//go:build slow

package known_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// docs/developers.md: "While a group is down, whatever needs its accounts' state waits, a read for up to 30 s."
// docs/review.md: "A read is told pruned only if it is older than the retention." journal/history.md has this as seed 19.
//
// The call reads a slot of group 0, which is paused for 24 s, and then calls the contract of group 1 that the slot names.
func TestAuditKnownACallAtLatestIsNotToldThatItIsPruned(t *testing.T) {
	first, second := knownAddressIn(0, "first"), knownAddressIn(1, "second")
	callSlot0 := common.FromHex("60205f5f5f5f545afa5060205ff3") // returns what the address in slot 0 returns
	giveSlot0 := common.FromHex("5f545f5260205ff3")
	counter := knownAddressIn(1, "counter")
	n := knownStart(t, devnet.Config{Retention: 10 * time.Second, Genesis: map[common.Address]cluster.Account{
		first:   {Code: callSlot0, Storage: map[common.Hash]common.Hash{{}: common.BytesToHash(second[:])}},
		second:  {Code: giveSlot0, Storage: map[common.Hash]common.Hash{{}: {31: 7}}},
		counter: {Code: common.FromHex("5f546001015f55")},
	}})
	count := func() { n.call(1, "eth_sendRawTransactionSync", knownSign(knownKey(), 0, &counter, nil)) }
	count()

	n.do(launch.Pause, launch.Group(0))
	var answer string
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		result, failure := n.try(0, "eth_call", map[string]any{"to": first}, "latest")
		answer, err = result.Str, failure
	}()
	for began := time.Now(); time.Since(began) < 24*time.Second; time.Sleep(100 * time.Millisecond) {
		count()
	}
	n.do(launch.Resume, launch.Group(0))
	<-answered
	if err != nil || !strings.HasSuffix(answer, "07") {
		t.Errorf("a call at latest gave %q, %v", answer, err)
	}
}
