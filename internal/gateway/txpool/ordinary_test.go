package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/known"
)

// Bug 681.
func TestAGapInNoncesIsNoOrdinaryBacklog(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	for nonce := range uint64(5) {
		g.take(a.into(0, 1+nonce))
	}
	if n.pass(2 * time.Second); g.Status().Backlog != 5 || g.OrdinaryBacklog() != 0 {
		t.Errorf("of a backlog of %d, %d are ordinary", g.Status().Backlog, g.OrdinaryBacklog())
	}
	g.holdQuestions[submissions] = true
	g.take(n.newAccount().into(0, 0))
	if n.pass(1500 * ms); g.OrdinaryBacklog() != 1 {
		t.Errorf("one transaction waits for the log, and %d are counted", g.OrdinaryBacklog())
	}
}

// The light call raises the counter that its sender's heavy one raises. The hosts take long over that one.
func TestAWaitForOnesOwnHeavyCallIsNoOrdinaryBacklog(t *testing.T) {
	known.Bug(t, 751).FailsWith("count as ordinary")
	counter, code := addressIn(0, "counter"), program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE)
	code.Op(vm.CALLDATASIZE).Push(1_400_000).Op(vm.MUL, vm.MLOAD)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{counter: {Code: code.Bytes()}}})
	g, a := n.gateways[0], n.newAccount()
	n.slowFor = &counter
	heavy := g.take(a.call(0, counter, []byte{1}))
	n.until("the heavy call is saved", time.Second, func() bool { return len(heavy.attempts()) == 1 })
	g.take(a.call(1, counter, nil))
	if n.pass(1500 * ms); g.OrdinaryBacklog() != 0 {
		t.Errorf("%d count as ordinary", g.OrdinaryBacklog())
	}
}
