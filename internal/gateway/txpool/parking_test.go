package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// The nonce that changes the route comes later, and through another gateway. So many are parked that they are run again only every 5 s.
func TestACallIsNotParkedOnTheStateBeforeItsSendersEarlierNonce(t *testing.T) {
	router, absent, present := addressIn(0, "router"), addressIn(1, "absent"), addressIn(0, "present")
	code := program.New().Op(vm.CALLDATASIZE).Push(14).Op(vm.JUMPI)
	code.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.SLOAD, vm.GAS, vm.CALL, vm.STOP)
	code.Op(vm.JUMPDEST, vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.SSTORE)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{router: {Code: code.Bytes(), Storage: map[common.Hash]common.Hash{{}: common.BytesToHash(absent[:])}}}})
	n.down[1] = true
	n.burst("crowd", 5000, absent, nil)
	n.pass(time.Second)
	a := n.newAccount()
	call := n.gateways[0].take(a.call(1, router, nil))
	n.pass(300 * ms)
	n.gateways[1].take(a.call(0, router, common.LeftPadBytes(present[:], 32))).runs(promptly)
	call.runs(2 * promptly)
}

func TestParkedRivalsMakeWayAndStayBounded(t *testing.T) {
	n := start(t, setup{})
	n.down[1] = true
	g, a := n.gateways[0], n.newAccount()
	var rivals []*submission
	for range 40 {
		rivals = append(rivals, g.take(a.into(1, 0)))
		n.pass(300 * ms)
	}
	atMost(n, "rivals that wait", g.Status().Jobs, 16)
	if first := rivals[0]; first.err == nil || first.refusal() != nil || rivals[len(rivals)-1].answered {
		t.Errorf("the oldest has the answer %v, and the newest %v", first.err, rivals[len(rivals)-1].err)
	}
	g.take(a.into(0, 0)).runs(promptly)
	n.down[1] = false
	n.isLeftEmpty()
}

// Neither call has a claim whose witness can expire. Each comes from a sender that has sent before, so only the contract's group repeats it.
func TestCallsThatNeedNoWitnessWaitForHostsThatLag(t *testing.T) {
	for name, code := range map[string]*program.Program{"an event": program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0), "nothing": program.New().Op(vm.STOP)} {
		t.Run(name, func(t *testing.T) {
			to := addressIn(0, "contract")
			n := start(t, setup{contracts: map[common.Address]cluster.Account{to: {Code: code.Bytes()}}})
			var senders []account
			for range 100 {
				senders = append(senders, n.newAccount())
				n.gateways[0].take(senders[len(senders)-1].call(0, to, nil)).runs(promptly)
			}
			n.hostsNeed = 8 * ms
			var worst time.Duration
			for i := range 4000 {
				n.gateways[0].takeFrom("flood", senders[i%len(senders)].call(uint64(1+i/len(senders)), to, nil))
				n.pass(n.hostsNeed / 2)
				if placed := n.watermark(); int(placed) < len(n.log) {
					worst = max(worst, n.log[len(n.log)-1].placedAt-n.log[placed].placedAt)
				}
			}
			atMost(n, "an entry was placed while the hosts lagged by", worst, 2*time.Second)
		})
	}
}

// An account's first transaction writes to that account's group, which must hold up nothing (P5). So no witness holds these back while that group lags.
func TestFirstTransactionsCannotLeaveTheirSendersGroupBehind(t *testing.T) {
	to := addressIn(0, "contract")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{to: {Code: program.New().Op(vm.STOP).Bytes()}}})
	n.gateways[0].take(n.newAccount().call(0, to, nil)).runs(promptly)
	n.hostsNeed = 8 * ms
	for n.now < 16*time.Second {
		n.burst("flood", 1, to, nil)
		n.pass(n.hostsNeed / 2)
	}
	atMost(n, "the hosts' lag", n.hostsFreeAt-n.now, 10*time.Second)
}
