package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// quiet is a contract that writes a slot of the caller's, so none of its keys is ever busy.
var quiet = addressIn(0, "quiet")

// startFlood has each gateway sent calls of quiet, together so many times as fast as the hosts run them.
func startFlood(t *testing.T, gateways int, times time.Duration) *network {
	code := program.New().Push(1).Op(vm.CALLER, vm.SSTORE)
	n := start(t, setup{gateways: gateways, contracts: map[common.Address]cluster.Account{quiet: {Code: code.Bytes()}}})
	n.hostsNeed, n.vouchAhead = 12*ms, true
	for _, g := range n.gateways {
		n.repeat(n.hostsNeed*time.Duration(gateways)/times, func() { g.takeFrom("flood", n.newAccount().call(0, quiet, nil)) })
	}
	return n
}

func TestAFloodOnQuietKeysIsHeldToTheHostsPace(t *testing.T) {
	for _, gateways := range []int{1, 3} {
		t.Run("", func(t *testing.T) {
			n := startFlood(t, gateways, 3)
			var worst time.Duration
			n.repeat(10*ms, func() { worst = max(worst, n.hostsFreeAt-n.now) })
			n.pass(10 * time.Second)
			atMost(n, "the hosts' lag at first", worst, 6*time.Second)

			worst = 0
			before, stop := len(n.log), n.stream(100*ms, quiet, nil)
			n.pass(15 * time.Second)
			atMost(n, "the hosts' lag from then on", worst, 1500*ms)
			atMost(n, "the time that the hosts were idle", 15*time.Second-time.Duration(len(n.log)-before)*n.hostsNeed, 5*time.Second)
			median, longest := stop()
			atMost(n, "another client's usual wait", median, promptly)
			atMost(n, "another client's longest wait", longest, time.Second)
		})
	}
}

// The hosts work all the time, but each step of their progress takes four seconds.
func TestAFloodIsHeldToThePaceOfHostsThatReportInSlowJumps(t *testing.T) {
	n := startFlood(t, 1, 3)
	n.hostsJump = entry.Position(4 * time.Second / n.hostsNeed)
	n.pass(40 * time.Second)
	atMost(n, "the hosts' lag", n.hostsFreeAt-n.now, 8*time.Second)
}

// P5: to be sent by one of a group's accounts is not to touch it.
func TestAGroupThatGoesDownWhileItLagsHoldsUpNoFirstTransaction(t *testing.T) {
	n := startFlood(t, 1, 2)
	g := n.gateways[0]
	n.until("many wait for the hosts", 10*time.Second, func() bool { return g.Status().InState["hosts"] > 500 })
	n.down[1], n.hostsNeed = true, 0
	n.hostsFreeAt = n.now
	for i := range n.log {
		n.log[i].doneAt = min(n.log[i].doneAt, n.now)
	}
	n.pass(3 * time.Second)
	atMost(n, "jobs that wait for the hosts", g.Status().InState["hosts"], 0)
	atMost(n, "the longest wait", longestOf(n.burst("other", 20, quiet, nil)), promptly)
}

// The hosts stand still for ten seconds, and then work through what has been ordered meanwhile.
func TestAGroupThatIsCatchingUpHoldsUpNoFirstTransaction(t *testing.T) {
	to := addressIn(0, "contract")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{to: {Code: program.New().Op(vm.STOP).Bytes()}}})
	n.gateways[0].take(n.newAccount().call(0, to, nil)).runs(promptly)
	n.hostsNeed, n.hostsFreeAt, n.vouchAhead = 2*ms, n.now+10*time.Second, true
	stop := n.stream(5*ms, to, nil)
	n.until("the hosts have caught up", 20*time.Second, func() bool { return n.hostsFreeAt < n.now })
	_, longest := stop()
	atMost(n, "the longest wait", longest, promptly)
}

// What was ordered while the hosts stood still is dear, so they get through fewer entries than the cheap ones that come now.
func TestAGroupThatWorksOffADearBacklogHoldsUpNoFirstTransaction(t *testing.T) {
	to := addressIn(0, "contract")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{to: {Code: program.New().Op(vm.STOP).Bytes()}}})
	n.gateways[0].take(n.newAccount().call(0, to, nil)).runs(promptly)
	n.hostsNeed, n.hostsFreeAt, n.vouchAhead = 12*ms, n.now+6*time.Second, true
	longestOf(n.burst("earlier", 1000, to, nil))
	n.hostsNeed = ms / 2
	stop := n.stream(5*ms, to, nil)
	n.until("the hosts have caught up", 30*time.Second, func() bool { return n.hostsFreeAt < n.now })
	_, longest := stop()
	atMost(n, "the longest wait", longest, promptly)
}

// Each stall is long enough for an outage, but only the first begins while the hosts keep up.
func TestAFloodIsHeldBackAgainAfterAnOutage(t *testing.T) {
	n := startFlood(t, 1, 2)
	stall := func() {
		n.hostsFreeAt = max(n.hostsFreeAt, n.now) + 6*time.Second
		for i := range n.log {
			if n.log[i].doneAt > n.now {
				n.log[i].doneAt += 6 * time.Second
			}
		}
	}
	stall()
	n.pass(10 * time.Second)
	stall()
	n.until("the hosts have caught up", 2*time.Minute, func() bool { return n.hostsFreeAt-n.now < 1500*ms })
	t.Log(n.now)
}

// As above, but the gateway that takes the cheap ones has not seen the hosts stand still for long.
func TestNoGatewayTakesADearBacklogForAnOverload(t *testing.T) {
	for name, c := range map[string]struct {
		stall   time.Duration
		gateway int
	}{"a short stall": {2 * time.Second, 0}, "a gateway that was idle": {6 * time.Second, 1}} {
		t.Run(name, func(t *testing.T) {
			to := addressIn(0, "contract")
			n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{to: {Code: program.New().Op(vm.STOP).Bytes()}}})
			for _, g := range n.gateways {
				g.take(n.newAccount().call(0, to, nil)).runs(promptly)
			}
			n.hostsNeed, n.hostsFreeAt, n.vouchAhead = 12*ms, n.now+c.stall, true
			var dear, cheap []*submission
			for range 1000 {
				dear = append(dear, n.gateways[0].takeFrom("earlier", n.newAccount().call(0, to, nil)))
			}
			longestOf(dear)
			n.pass(c.stall)
			n.hostsNeed = ms / 2
			for range 1000 {
				cheap = append(cheap, n.gateways[c.gateway].takeFrom("later", n.newAccount().call(0, to, nil)))
				n.pass(5 * ms)
			}
			atMost(n, "the longest wait", longestOf(cheap), promptly)
		})
	}
}

// The hosts could run any number of entries. Less work would not bring the log to them sooner.
func TestHostsThatGetTheLogLateHoldNothingBack(t *testing.T) {
	code := program.New().Push(1).Op(vm.CALLER, vm.SSTORE)
	n := start(t, setup{contracts: map[common.Address]cluster.Account{quiet: {Code: code.Bytes()}}})
	n.logReachesHosts, n.vouchAhead = 400*ms, true
	stop := n.stream(2*ms, quiet, nil)
	n.pass(5 * time.Second)
	_, longest := stop()
	atMost(n, "the longest wait", longest, promptly)
}
