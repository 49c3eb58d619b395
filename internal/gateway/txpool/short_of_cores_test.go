package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// Runs take three times as long as they can be charged for, as on a machine that has more work than cores. The flood's take 80 ms.
func TestAFloodOfSlowRunsLeavesGapsInALaneThatIsShortOfCores(t *testing.T) {
	flooded, stamper := addressIn(0, "flooded"), addressIn(0, "stamper")
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{
		flooded: {Code: mint().Push(780_000).Op(vm.MLOAD).Bytes()},
		stamper: {Code: mint().Op(vm.CALLER, vm.NUMBER, vm.NOT, vm.SSTORE).Bytes()},
	}})
	for _, to := range []common.Address{flooded, stamper} {
		n.gateways[0].take(n.newAccount().call(0, to, nil)).runs(time.Second)
		n.heat(entry.Key{Address: to})
	}
	n.perGas, n.lane.takesOffersAfter = 0, promptly // so the lane has all of the flood at once
	flood := n.burst("flood", 60, flooded, nil)
	n.pass(promptly - 5*ms)
	n.perGas, n.lane.takesOffersAfter = 60*time.Nanosecond, 0
	stop := n.stream(40*ms, stamper, nil)
	n.pass(4 * time.Second)
	median, longest := stop()
	t.Logf("others waited for %v, and %v at most; the flood for %v", median, longest, longestOf(flood))
	if median > 60*ms {
		t.Error("most waited for a whole run of the flood's")
	}
	atMost(n, "the longest wait", longest, 500*ms)
}
