package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// crowd has the log take only attempts that can't be void, and demands at the test's end that none was.
func (n *network) crowd() {
	n.crowded = true
	before := len(n.log)
	n.Cleanup(func() {
		for _, e := range n.log[before:] {
			if e.outcome.Verdict == entry.Void {
				n.Errorf("position %d is void", e.Position)
			}
		}
	})
}

func TestWhatAvoidsAGroupThatIsDownCommitsWhileTheLogIsCrowded(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	n.down[1] = true
	n.crowd()
	n.gateways[0].take(n.newAccount().into(0, 0)).runs(promptly)

	stop := n.stream(20*ms, hot, nil)
	var all []*submission
	chained := n.newAccount()
	for nonce := range uint64(50) {
		all = append(all, n.gateways[nonce%2].takeFrom("chain", chained.into(0, nonce)))
	}
	all = append(all, n.burst("crowd", 200, hot, nil)...)
	t.Logf("the burst took %v", longestOf(all))
	_, longest := stop()
	if t.Logf("others waited for %v at most", longest); longest > time.Second {
		t.Error("that is too long")
	}
	n.isLeftEmpty()
}

// The calls are predicted without the group that is down. Then the slot that they read is set, so that they need it.
func TestACrowdedLogKeepsOutWhatComesToNeedAGroupThatIsDown(t *testing.T) {
	to := addressIn(0, "bait")
	code := baited(func(p *program.Program) { p.Op(vm.STOP) }, func(p *program.Program) {
		p.Op(vm.CALLDATASIZE).Push(64).Op(vm.EQ).Push(250).Op(vm.JUMPI).Call(nil, addressIn(1, "absent"), 0, 0, 0, 0, 0).Op(vm.STOP)
		p.Append(make([]byte, 250-p.Size())).Op(vm.JUMPDEST)
	})
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{to: {Code: code}}})
	g, data := n.gateways[0], append(word(1).Bytes(), make([]byte, 32)...)
	n.down[1] = true
	n.crowd()
	g.take(n.newAccount().call(0, to, data[:32])).runs(promptly)
	g.holdQuestions[submissions] = true
	all := n.burst("hostile", 20, to, data[:32])
	n.pass(20 * ms)
	n.gateways[1].take(n.newAccount().call(0, to, data)).runs(promptly)
	g.holdQuestions[submissions] = false
	g.awaitWaiting(1, len(all))
	for _, s := range all {
		if len(s.attempts()) > 0 {
			t.Fatal("a call waits in the log")
		}
	}
	n.down[1] = false
	longestOf(all)
	n.isLeftEmpty()
}

func TestABusyContractKeepsItsRateWhileTheLogIsCrowded(t *testing.T) {
	known.Bug(t, 196).FailsWith("while it is crowded")
	n := startHot(t, setup{})
	for _, when := range []string{"before", "while it is crowded"} {
		stop := n.stream(ms, hot, nil)
		n.pass(time.Second)
		if _, longest := stop(); longest > 250*ms {
			t.Fatalf("%s, a call waited for %v", when, longest)
		}
		n.crowd()
	}
}
