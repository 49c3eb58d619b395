package txpool_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// These tests are of credit and queues: who goes first when there is too much work, and what waiting costs.

// counting is code that counts its calls in slot 0, with about 26,000 gas.
func counting() []byte {
	return program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()
}

var nearPool, farPool = addressIn(0, "pool"), addressIn(1, "pool")

// startPools returns a network with a hot pool in each group. The lane can predict about 3,800 of their calls a second.
func startPools(t *testing.T, s setup) *network {
	s.contracts = map[common.Address]cluster.Account{nearPool: {Code: counting()}, farPool: {Code: counting()}}
	n := start(t, s)
	n.perGas = 10 * time.Nanosecond
	for _, pool := range []common.Address{nearPool, farPool} {
		for _, g := range n.gateways {
			g.take(n.newAccount().call(0, pool, nil)).runs(promptly)
		}
		n.heat(entry.Key{Address: pool})
	}
	return n
}

// startPredicting is startPools with a lane that finds no call steady.
func startPredicting(t *testing.T, s setup) *network {
	n := startPools(t, s)
	n.lane.penalty = 1 << 30
	n.lane.restartWith(3)
	n.pass(200 * ms)
	return n
}

// startSteadyPools is startPools once the calls of nearPool are steady.
func startSteadyPools(t *testing.T, s setup) *network {
	n := startPools(t, s)
	longestOf(n.load("client", 1000, 200*ms, nearPool, func(call int) int { return call % len(n.gateways) }))
	if n.lane.Counts.Steady == 0 {
		t.Fatal("no call was steady")
	}
	return n
}

// inTheLane runs a test twice without forerunners: with a lane that finds no call steady, and with one that does.
func inTheLane(t *testing.T, name string, s setup, test func(*testing.T, *network)) {
	t.Run(name+", predicted", func(t *testing.T) { test(t, startPredicting(t, s)) })
	t.Run(name+", steady", func(t *testing.T) { test(t, startSteadyPools(t, s)) })
}

// onEachPath is inTheLane, and runs the test on calls that skip the lane too.
func onEachPath(t *testing.T, name string, s setup, test func(*testing.T, *network)) {
	inTheLane(t, name, s, test)
	s.forerunners = true
	t.Run(name+", skipping the lane", func(t *testing.T) { test(t, startSteadyPools(t, s)) })
}

// load sends so many calls a second for a time, each from a new account, through the gateway that via chooses for it.
func (n *network) load(client string, perSecond int, lasts time.Duration, to common.Address, via func(call int) int) (all []*submission) {
	for passed := hop; passed <= lasts; passed += hop {
		for len(all) < int(time.Duration(perSecond)*passed/time.Second) {
			all = append(all, n.gateways[via(len(all))].takeFrom(client, n.newAccount().call(0, to, nil)))
		}
		n.step()
	}
	return all
}

func firstGateway(int) int { return 0 }

// overtaking returns the most that any call was sent later than another, and is still before it in the log.
func overtaking(all []*submission) (most time.Duration) {
	byPosition := slices.SortedFunc(slices.Values(all), func(a, b *submission) int { return int(a.result.Place.Position) - int(b.result.Place.Position) })
	var latest time.Duration
	for _, s := range byPosition {
		latest = max(latest, s.sentAt)
		most = max(most, latest-s.sentAt)
	}
	return most
}

// isServedInOrder has calls come twice as fast as they can be run, so the last wait for a second.
func (n *network) isServedInOrder(via func(int) int, within time.Duration) {
	all := n.load("client", 7600, time.Second, nearPool, via)
	if longestOf(all) < 500*ms {
		n.Fatal("there was no backlog")
	}
	atMost(n, "a call was overtaken by one that was later by", overtaking(all), within)
	n.isLeftEmpty()
}

func TestAFlowIsFirstComeFirstServed(t *testing.T) {
	for name, c := range map[string]struct {
		via    func(int) int
		within time.Duration
	}{
		"at one gateway":          {firstGateway, 2 * ms},
		"across gateways":         {func(call int) int { return call % 3 }, promptly},
		"if one has most of them": {func(call int) int { return max(call%10-7, 0) }, promptly},
	} {
		inTheLane(t, name, setup{gateways: 3}, func(_ *testing.T, n *network) { n.isServedInOrder(c.via, c.within) })
	}
}

// With forerunners, no queue is common to the gateways. A sample's way through the lane is longer than the others'.
func TestSteadyCallsAreFirstComeFirstServedAtEachGateway(t *testing.T) {
	startSteadyPools(t, setup{gateways: 3, forerunners: true}).isServedInOrder(firstGateway, 10*ms)
}

func TestOverloadOfOneFlowLeavesOthersPrompt(t *testing.T) {
	for name, c := range map[string]struct {
		client string
		to     common.Address
	}{
		"another client on the same pool": {"other", nearPool},
		"the same client on another pool": {"flood", farPool},
		"the same client on a cold key":   {"flood", idle},
	} {
		onEachPath(t, name, setup{gateways: 2, waiting: 500}, func(t *testing.T, n *network) {
			var flood, others []*submission
			for i := range 300 {
				flood = append(flood, n.load("flood", 10_000, 10*ms, nearPool, func(call int) int { return call % 2 })...)
				others = append(others, n.gateways[i%2].takeFrom(c.client, n.newAccount().call(0, c.to, nil)))
			}
			atMost(n, "the others' longest wait", longestOf(others), promptly)

			carried, refused := len(flood)-unanswered(flood), 0
			for _, s := range flood {
				if s.answered && s.err != nil {
					carried--
				}
			}
			for _, s := range flood {
				if s.await(2 * time.Second); s.err != nil {
					refused++
					if s.refusal() == nil || !s.refusal().Retry {
						t.Fatalf("the excess is told: %v", s.err)
					}
				}
			}
			if carried < 3*3800*9/10 || refused == 0 {
				t.Errorf("of the flood %d were carried in three seconds, and %d refused", carried, refused)
			}
			n.isLeftEmpty()
		})
	}
}

func TestATransactionThatWaitsForCreditCostsNoRun(t *testing.T) {
	const calls = 3000
	n := startPools(t, setup{})
	g := n.gateways[0]
	n.lane.freeAt = n.now + 1900*ms // its loop is busy
	all := n.burst("client", calls, nearPool, nil)
	n.pass(time.Second)
	before := g.Counts()
	for _, s := range all[calls-500:] { // as clients that have timed out do
		all = append(all, g.take(s.request.Tx))
	}
	n.pass(900 * ms)
	if waiting := g.Status().InState["credit"]; waiting < calls*3/4 || g.Status().Jobs != calls {
		t.Fatalf("%+v", g.Status())
	}
	atMost(n, "runs while they waited", g.Counts().Runs-before.Runs, 0)
	atMost(n, "round trips while they waited", g.Counts().RoundTrips-before.RoundTrips, 0)

	longestOf(all)
	atMost(n, "runs of each", float64(n.runs())/calls, 3.2) // one to find its flow, one when it has credit, and one in the lane
	n.isLeftEmpty()
}

// The load is two thirds of what the lane can carry, so the backlog of three seconds should take six to drain.
func TestABacklogAfterAPauseDrainsWhileTheLoadGoesOn(t *testing.T) {
	const rate = 2400
	n := startPools(t, setup{gateways: 2})
	stop := n.stream(20*ms, nearPool, nil)
	all := n.load("client", rate, 500*ms, farPool, inTurn)
	n.down[1] = true
	all = append(all, n.load("client", rate, 4600*ms, farPool, inTurn)...) // witnesses last for the first 1.6 s of it
	if unanswered(all) < rate*5/2 {
		t.Fatalf("the backlog is only %d", unanswered(all))
	}
	n.down[1] = false
	all = append(all, n.load("client", rate, 7*time.Second, farPool, inTurn)...)
	later := n.load("client", rate, 500*ms, farPool, inTurn)
	atMost(n, "left of the backlog", unanswered(all), 0)
	atMost(n, "a later call's wait", longestOf(later), promptly)
	_, longest := stop()
	atMost(n, "the others' longest wait", longest, promptly)
	longestOf(all)
	atMost(n, "runs of each", float64(n.runs())/float64(len(n.log)), 4)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

// One round trip for each would take 300 ms, at the least.
func TestABusySendersChainTakesNoRoundTripForALink(t *testing.T) {
	const links = 300
	// Like a Safe, it counts its calls, and reverts unless it is given the count. Then it fills the slot that the count leads to.
	safe := addressIn(0, "safe")
	code := program.New().Op(vm.PUSH0, vm.SLOAD, vm.DUP1, vm.PUSH0, vm.CALLDATALOAD, vm.EQ).Push(12).Op(vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT, vm.JUMPDEST)
	code.Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.CALLER, vm.SWAP1, vm.SSTORE)
	for _, gateways := range []int{1, 3} {
		for name, link := range map[string]func(n *network, nonce int) (common.Address, []byte){
			"to new addresses": func(n *network, _ int) (common.Address, []byte) { return addressIn(1, n.newName()), nil },
			"through a Safe":   func(_ *network, nonce int) (common.Address, []byte) { return safe, word(nonce).Bytes() },
		} {
			t.Run(fmt.Sprint(name, ", by ", gateways), func(t *testing.T) {
				n := start(t, setup{gateways: gateways, contracts: map[common.Address]cluster.Account{safe: {Code: code.Bytes()}}})
				n.perGas, n.noPages = time.Nanosecond, true
				n.pass(time.Second) // in its first 100 ms, a lane takes back no credit from early nonces
				a := n.newAccount()
				var all []*submission
				for nonce := range links {
					to, data := link(n, nonce)
					all = append(all, n.gateways[nonce%gateways].take(a.call(uint64(nonce), to, data)))
				}
				atMost(n, "the longest wait", longestOf(all), 2*promptly)
				n.isLeftEmpty()
			})
		}
	}
}

// It stops at each moment of a round trip in turn, with offers on their way, attempts unanswered and outcomes unreported.
func TestALaneThatStopsWithWorkInFlightLosesNone(t *testing.T) {
	for _, how := range []string{"killed", "paused", "a gateway's is killed"} {
		for after := time.Duration(0); after < 2*ms; after += hop {
			t.Run(fmt.Sprint(how, " ", after), func(t *testing.T) {
				n := startHot(t, setup{gateways: 3, noLaneNode: how == "a gateway's is killed"})
				victim := n.lanes[slices.IndexFunc(n.lanes, func(l *lane) bool { return l.name == n.gateways[0].Status().Lane.Node })]
				n.perGas = 2 * time.Nanosecond
				busy, nonce := n.newAccount(), uint64(0)
				var all []*submission
				load := func(lasts time.Duration) (sent []*submission) {
					for range lasts / hop {
						if n.now%ms == 0 {
							sent = append(sent, n.gateways[1+nonce%2].take(busy.call(nonce, hot, nil)))
							nonce++
						} else {
							sent = append(sent, n.gateways[1+nonce%2].take(n.newAccount().call(0, hot, nil)))
						}
						n.step()
					}
					all = append(all, sent...)
					return sent
				}
				load(100 * ms)
				for victim.Status().Unfinished == 0 {
					load(hop)
					if n.now > time.Second {
						t.Fatal("the lane never has anything in flight")
					}
				}
				load(after)
				victim.paused, victim.killed = how == "paused", how != "paused"
				load(time.Second)
				inSecondSecond := load(300 * ms)
				victim.paused = false
				onceItWakes := load(300 * ms)

				atMost(n, "the longest wait after a second", longestOf(slices.Concat(inSecondSecond, onceItWakes)), 250*ms)
				atMost(n, "the longest wait", longestOf(all), time.Second)
				atMost(n, "attempts that ran", len(n.log)-n.voids(), len(all)+len(n.gateways))
				n.isLeftEmpty()
			})
		}
	}
}

// The lane gives receipts without the hosts, and could get ever further ahead of them. Only they can renew its witnesses.
func TestHostsThatLagHoldNewWorkBack(t *testing.T) {
	n := startPools(t, setup{})
	n.hostsNeed = ms // so they can run half of the load
	all := n.load("client", 2000, 8*time.Second, nearPool, firstGateway)
	n.hostsNeed = 0
	longestOf(all)

	var lag time.Duration
	oldest := 0 // of the entries that the hosts had yet to run
	for _, e := range n.log {
		for n.log[oldest].doneAt < e.placedAt {
			oldest++
		}
		lag = max(lag, e.placedAt-n.log[oldest].placedAt)
	}
	atMost(n, "an entry was placed while the hosts lagged by", lag, 2*time.Second)
	n.isLeftEmpty()
}

// One key can't use a second worker, so shares can be equal only with one.
func TestAClientWithManyFlowsGetsNoMoreOfTheLane(t *testing.T) {
	n, flood := shareLane(t, 1)
	one, many := flood(4000, 3)
	atMost(n, "receipts of the client with many flows", many, one*11/10)
}

func TestAClientWithManyFlowsGetsOnlyTheWorkersThatAnotherCannotUse(t *testing.T) {
	n, flood := shareLane(t, 3)
	alone, _ := flood(1000, 0)
	one, _ := flood(1000, 8)
	atMost(n, "the receipts that the client with one flow would have had alone", alone, one*11/10)
}

// shareLane's flood returns the new receipts of a client with one flow, and of a client that spreads so many calls in each step over many flows.
func shareLane(t *testing.T, workers int) (_ *network, flood func(steps, calls int) (ofOne, ofMany int)) {
	const flows = 512
	contracts, addresses := map[common.Address]cluster.Account{}, []common.Address{}
	for i := range flows + 1 {
		address := addressIn(0, fmt.Sprint("pool ", i))
		contracts[address], addresses = cluster.Account{Code: counting()}, append(addresses, address)
	}
	n := start(t, setup{contracts: contracts})
	n.lane.restartWith(workers)
	n.perGas = 10 * time.Nanosecond
	for _, address := range addresses {
		n.gateways[0].take(n.newAccount().call(0, address, nil)).runs(promptly)
	}
	for _, address := range addresses {
		n.heat(entry.Key{Address: address})
	}
	var one, many []*submission
	served := func(all []*submission) int {
		return len(slices.DeleteFunc(slices.Clone(all), func(s *submission) bool { return !s.answered || s.err != nil }))
	}
	return n, func(steps, calls int) (int, int) {
		hadOne, hadMany := served(one), served(many)
		for step := range steps { // each client alone could fill the lane
			one = append(one, n.burst("one", 2, addresses[0], nil)...)
			for i := range calls {
				many = append(many, n.burst("many", 1, addresses[1+(calls*step+i)%flows], nil)...)
			}
			n.step()
		}
		return served(one) - hadOne, served(many) - hadMany
	}
}

// A call that needs no hot slot could still write one that a chain is about to use.
func TestAllCallsOfAContractWithAStructureGoToTheLane(t *testing.T) {
	for name, c := range map[string]struct {
		busy   []byte
		offers uint64
	}{"slots that follow a counter": {mint().Bytes(), 1}, "only a counter": {counting(), 0}} {
		t.Run(name, func(t *testing.T) {
			const own = 64 // with data, a call jumps here and writes only its caller's slot
			code := program.New().Op(vm.CALLDATASIZE).Push(own).Op(vm.JUMPI).Append(c.busy)
			code.Append(make([]byte, own-code.Size())).Op(vm.JUMPDEST, vm.CALLER, vm.CALLER, vm.SSTORE)
			address := addressIn(0, "drop")
			n := start(t, setup{contracts: map[common.Address]cluster.Account{address: {Code: code.Bytes()}}})
			for range 3 {
				longestOf(n.burst("client", 50, address, nil))
			}
			n.pass(promptly)
			before := n.gateways[0].Counts().Offers
			longestOf(n.burst("client", 1, address, []byte{1}))
			if got := n.gateways[0].Counts().Offers - before; got != c.offers {
				t.Errorf("the quiet call made %d offers, not %d", got, c.offers)
			}
		})
	}
}

// Like a proxy's implementation, slot 0 is read by every call, and written only by one with data.
func TestAKeyThatWasBlamedSendsOnlyItsWritersToTheLaneOnceItIsQuiet(t *testing.T) {
	const write = 16
	code := program.New().Op(vm.CALLDATASIZE).Push(write).Op(vm.JUMPI, vm.PUSH0, vm.SLOAD, vm.CALLER, vm.SSTORE, vm.STOP)
	code.Append(make([]byte, write-code.Size())).Op(vm.JUMPDEST).Append(counting())
	n := startWithHot(t, map[common.Address][]byte{nearPool: code.Bytes()})
	for _, c := range []struct {
		what      string
		after     time.Duration
		data      []byte
		isOffered bool
	}{
		{"a reader just after the blame", 0, nil, true},
		{"a later reader", 2 * time.Second, nil, false},
		{"a writer", 0, []byte{1}, true},
		{"a reader just after the write", 100 * ms, nil, true},
		{"the last reader", 2 * time.Second, nil, false},
	} {
		n.pass(c.after)
		before := n.gateways[0].Counts().Offers
		longestOf(n.burst("client", 1, nearPool, c.data))
		if got := n.gateways[0].Counts().Offers > before; got != c.isOffered {
			t.Errorf("that %s is offered is %v", c.what, got)
		}
	}
}

// Neither gateway has two nonces in a row, so only the sender's progress tells them how far ahead to go.
func TestOneSendersBacklogAtTwoGatewaysDrainsAtTheLanesRate(t *testing.T) {
	const calls = 8000
	n := startPools(t, setup{gateways: 2})
	n.logTakes = 10 * ms
	sender := n.newAccount()
	var all []*submission
	for nonce := range uint64(calls) {
		all = append(all, n.gateways[nonce%2].take(sender.call(nonce, nearPool, nil)))
	}
	atMost(n, "the longest wait", longestOf(all), calls*time.Second/3000)
}
