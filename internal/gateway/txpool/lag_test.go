package txpool_test

import (
	"maps"
	"slices"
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

var quietElsewhere = addressIn(1, "quiet")

// A hostsLoad sends calls of quiet through four gateways, to hosts that run a thousand a second.
type hostsLoad struct {
	*network
	sent map[string][]*submission
}

func startHostsLoad(t *testing.T, perSecond map[string]int) *hostsLoad {
	code := program.New().Push(1).Op(vm.CALLER, vm.SSTORE)
	o := &hostsLoad{start(t, setup{gateways: 4, contracts: map[common.Address]cluster.Account{quiet: {Code: code.Bytes()}, quietElsewhere: {Code: code.Bytes()}}}), map[string][]*submission{}}
	o.hostsNeed, o.vouchAhead = ms, true
	for _, client := range slices.Sorted(maps.Keys(perSecond)) {
		began := o.now
		o.repeat(ms, func() {
			for len(o.sent[client]) < perSecond[client]*int((o.now-began)/ms)/1000 {
				g := o.gateways[len(o.sent[client])%len(o.gateways)]
				o.sent[client] = append(o.sent[client], g.takeFrom(client, o.newAccount().call(0, quiet, nil)))
			}
		})
	}
	return o
}

// watch lets time pass, and returns the fewest and the most entries that the log took in a quarter of a second, and the hosts' worst lag.
func (o *hostsLoad) watch(d time.Duration) (fewest, most int, lag time.Duration) {
	var counts []int
	for range d / (250 * ms) {
		before := len(o.log)
		for range 25 {
			o.pass(10 * ms)
			lag = max(lag, o.hostsFreeAt-o.now)
		}
		counts = append(counts, len(o.log)-before)
	}
	o.Logf("entries in each quarter of a second: %v; the worst lag: %v", counts, lag)
	return slices.Min(counts), slices.Max(counts), lag
}

func TestALoadBeyondTheHostsSpeedIsCarriedSteadily(t *testing.T) {
	o := startHostsLoad(t, map[string]int{"flood": 1500})
	fewest, _, lag := o.watch(4 * time.Second)
	atMost(o.network, "the hosts' lag at first", lag, 800*ms)
	atMost(o.network, "entries short of the hosts' speed, at first", 250-fewest, 150)

	fewest, most, lag := o.watch(4 * time.Second)
	atMost(o.network, "the hosts' lag from then on", lag, 400*ms)
	atMost(o.network, "entries short of the hosts' speed", 250-fewest, 25)
	atMost(o.network, "entries beyond it", most-250, 25)
}

func TestTheRateFollowsTheHostsSpeedDownAndUp(t *testing.T) {
	o := startHostsLoad(t, map[string]int{"flood": 800})
	o.watch(time.Second)
	o.hostsNeed = 4 * ms
	fewest, _, _ := o.watch(5 * time.Second)
	atMost(o.network, "entries short of the slow hosts' speed", 62-fewest, 45)
	atMost(o.network, "their lag by then", o.hostsFreeAt-o.now, 400*ms)

	o.hostsNeed = ms / 4
	o.watch(4 * time.Second)
	atMost(o.network, "a new call's wait", longestOf(o.burst("flood", 20, quiet, nil)), promptly)
}

func TestClientsShareSlowHostsEqually(t *testing.T) {
	o := startHostsLoad(t, map[string]int{"large": 1200, "middling": 600, "small": 100})
	o.watch(3 * time.Second)
	first, firstSmall := len(o.log), len(o.sent["small"])
	o.watch(3 * time.Second)

	ordered := map[common.Hash]bool{}
	for _, e := range o.log[first:] {
		ordered[e.Hash] = true
	}
	count := func(client string) int {
		return len(slices.DeleteFunc(slices.Clone(o.sent[client]), func(s *submission) bool { return !ordered[s.tx.Hash] }))
	}
	large, middling := count("large"), count("middling")
	t.Logf("the large client got %d, and the middling one %d", large, middling)
	atMost(o.network, "the difference between two clients that both want more", max(large-middling, middling-large), middling/10)
	atMost(o.network, "the longest wait of one that wants less", longestOf(o.sent["small"][firstSmall:]), promptly)
}

func TestOneSlowReplicaHoldsNothingBack(t *testing.T) {
	o := startHostsLoad(t, map[string]int{"client": 800})
	o.slowReplicas = 1
	o.watch(6 * time.Second)
	atMost(o.network, "the longest wait", longestOf(o.sent["client"]), promptly)
}

func TestTwoSlowReplicasHoldNothingBack(t *testing.T) {
	o := startHostsLoad(t, map[string]int{"client": 800})
	o.slowReplicas = 2
	o.watch(6 * time.Second)
	atMost(o.network, "the longest wait", longestOf(o.sent["client"]), promptly)
}

func TestThreeSlowReplicasHoldWorkBack(t *testing.T) {
	o := startHostsLoad(t, map[string]int{"client": 800})
	o.slowReplicas = 3
	o.watch(4 * time.Second)
	_, most, _ := o.watch(2 * time.Second)
	atMost(o.network, "entries in a quarter of a second, of which the slow replicas run 125", most, 140)
}

// The other calls are the same client's. Some come from accounts of the slow group, and are their first, so that group has to run them too.
func TestCallsOfOtherGroupsPassALoadThatIsHeldBack(t *testing.T) {
	o := startHostsLoad(t, map[string]int{"client": 1500})
	o.keepsUp = func(g entry.Group) bool { return g != 0 }
	o.watch(3 * time.Second)
	var others []*submission
	for range 100 {
		others = append(others, o.gateways[0].takeFrom("client", o.newAccount().call(0, quietElsewhere, nil)))
		o.pass(20 * ms)
	}
	atMost(o.network, "the longest wait", longestOf(others), promptly)
}

// sendFirsts has a client send the first transactions of group 0's accounts, to a contract elsewhere, so many at a time.
func (n *network) sendFirsts(client string, count int) (sent []*submission) {
	for len(sent) < count {
		if a := n.newAccount(); n.gateways[0].GroupOf(a.address()) == 0 {
			sent = append(sent, n.gateways[0].takeFrom(client, a.call(0, quietElsewhere, nil)))
		}
	}
	return sent
}

// startSlowGroup has hosts that need so long for each entry, and a client with so many calls waiting at group 0's brake.
func startSlowGroup(t *testing.T, need time.Duration, waiting int) *network {
	n := startHostsLoad(t, nil).network
	n.hostsNeed, n.keepsUp = need, func(g entry.Group) bool { return g != 0 }
	g := n.gateways[0]
	for g.Status().InState["hosts"] < waiting {
		if n.now > time.Minute {
			t.Fatal("the brake holds too few")
		}
		for range 10 {
			g.takeFrom("client", n.newAccount().call(0, quiet, nil))
		}
		n.pass(5 * need)
	}
	return n
}

// P5. The slower a group is, the less the brake lets through, until a trickle of first transactions is most of the backlog.
func TestATrickleOfFirstTransactionsIsNotHeldForVerySlowHosts(t *testing.T) {
	n := startSlowGroup(t, 15*ms, 300)
	var firsts []*submission
	for range 200 {
		firsts = append(firsts, n.sendFirsts("client", 1)...)
		n.pass(20 * ms)
	}
	atMost(n, "the longest wait", longestOf(firsts), promptly)
}

// The hosts need 0.1 s for the last ones, and 6 s for the calls that were waiting before them.
func TestFirstTransactionsThatAreHeldPassTheirClientsOtherCalls(t *testing.T) {
	n := startSlowGroup(t, 2*ms, 3000)
	longestOf(n.sendFirsts("client", 400))
	before := n.gateways[0].Counts().Brakes
	longest := longestOf(n.sendFirsts("client", 50))
	if n.gateways[0].Counts().Brakes == before {
		t.Error("none was held")
	}
	atMost(n, "the longest wait", longest, time.Second)
}

func TestAFloodOfFirstTransactionsIsHeldToTheHostsPace(t *testing.T) {
	o := startHostsLoad(t, nil)
	o.keepsUp = func(g entry.Group) bool { return g != 0 }
	o.repeat(2*ms, func() { o.sendFirsts("flood", 3) })
	o.watch(3 * time.Second)
	_, _, lag := o.watch(2 * time.Second)
	atMost(o.network, "the hosts' lag", lag, 400*ms)
}
