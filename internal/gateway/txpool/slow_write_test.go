package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// The first call is heavy, so its outcome comes from hosts. The second needs the slot that it writes.
func TestAWaitForAWriteAllowsForHostsButNotForLong(t *testing.T) {
	for name, c := range map[string]struct {
		hostsTake time.Duration
		timeOuts  uint64
	}{"hosts take their entries in batches": {90 * ms, 0}, "hosts hang": {time.Second, 1}} {
		for gateway, where := range []string{"the same gateway", "another gateway"} {
			t.Run(name+"/"+where, func(t *testing.T) {
				to := addressIn(0, "contract")
				code := program.New().Op(vm.CALLER, vm.PUSH0, vm.SSTORE, vm.CALLDATASIZE).Push(8).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST)
				n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{to: {Code: burn(code).Bytes()}}})
				g := n.gateways[gateway]
				g.take(n.newAccount().call(0, to, nil)).runs(promptly)
				n.pass(time.Second)

				n.slowFor = &to
				first := n.gateways[0].take(n.newAccount().call(0, to, []byte{1}))
				n.until("the first has a position", time.Second, func() bool { return len(first.attempts()) > 0 })
				n.send(c.hostsTake, nil, func() { n.slowFor = nil })
				n.pass(4 * hop)
				second := g.take(n.newAccount().call(0, to, nil))
				n.until("the second waits", promptly, func() bool { return g.Status().InState["write"] == 1 })
				n.until("it waits no longer", 200*ms, func() bool { return g.Status().InState["write"] == 0 })
				if got := g.Counts().TimeOuts; got != c.timeOuts {
					t.Errorf("%d time-outs, not %d", got, c.timeOuts)
				}
				first.runs(2 * time.Second)
				second.runs(2 * time.Second)
			})
		}
	}
}
