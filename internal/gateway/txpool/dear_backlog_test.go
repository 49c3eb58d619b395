package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// The backlog is bounded in bytes, and not in work. Each of these calls takes about 24 ms, and follows the one before.
func TestABacklogOfDearCallsOnOneKeyEndsIn45Seconds(t *testing.T) {
	known.Bug(t, 288)
	dear := addressIn(0, "dear")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{dear: {Code: mint().Push(750_000).Op(vm.MLOAD, vm.POP).Bytes()}}})
	n.perGas = 20 * time.Nanosecond
	n.heat(entry.Key{Address: dear})
	all := n.burst("client", 2500, dear, nil)
	n.pass(45 * time.Second)
	if left := unanswered(all); left > 0 {
		t.Errorf("%d of %d are unfinished", left, len(all))
	}
}
