package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// Sixty calls come at once, and then nothing more. Each takes 150 ms, and stores block.number. That is 9 s of work, so all must end.
//
// A run that outlasts a block is in time only if it aims at a later one. But the aim is chosen before the wait for a core, and allows for a second of that
// at most. With a longer queue it has passed by the time that the run begins. So every run is late and queues again, and the queue never gets shorter.
func TestABurstOfLongRunsThatReadTheBlockDrains(t *testing.T) {
	const takes = 150 * ms
	for _, c := range []struct {
		name                      string
		calls, clients, contracts int
	}{
		{"the control: one client and one contract", 60, 1, 1},
		{"a hundred clients", 200, 100, 1},
		{"one client and fifteen contracts", 60, 1, 15},
	} {
		t.Run(c.name, func(t *testing.T) {
			contracts := map[common.Address]cluster.Account{}
			for i := range c.contracts {
				contracts[addressIn(0, i)] = cluster.Account{Code: burn(program.New()).Op(vm.NUMBER, vm.CALLER, vm.SSTORE).Bytes()}
			}
			n := start(t, setup{contracts: contracts})
			n.perGas = takes / burnt
			g := n.gateways[0]
			var all []*submission
			for i := range c.calls {
				all = append(all, g.takeFrom(fmt.Sprint("client ", i%c.clients), n.newAccount().call(0, addressIn(0, i%c.contracts), nil)))
			}
			for n.now < 5*time.Minute && (n.now < time.Second || g.Status().Jobs > 0) {
				n.pass(time.Second)
			}
			if left := g.Status().Jobs; left > 0 {
				t.Fatalf("after %v without any new load, %d of %d transactions have not ended; there have been %d runs, and %d were late", n.now.Round(time.Second), left, c.calls, g.Counts().Runs, g.Counts().Late)
			}
			for _, s := range all {
				s.runs(0)
			}
			t.Logf("all have ended after %v", n.now.Round(time.Second))
		})
	}
}

// Bug 564. The call's run takes 400 ms, so it must aim far ahead. Each stall then costs it its block.
func TestACallThatReadsTheBlockRunsSoonAfterTheLogsLastStall(t *testing.T) {
	reader := addressIn(0, "reader")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{reader: {Code: burn(program.New()).Op(vm.NUMBER, vm.CALLER, vm.SSTORE).Bytes()}}})
	n.perGas = 400 * ms / burnt
	s := n.gateways[0].take(n.newAccount().call(0, reader, nil))
	for range 30 {
		n.stalled = true
		n.pass(300 * ms)
		n.stalled = false
		n.pass(400 * ms)
	}
	s.runs(5 * time.Second)
}
