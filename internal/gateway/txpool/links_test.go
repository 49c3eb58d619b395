package txpool_test

import (
	"fmt"
	"math/rand"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// In these tests no node fails, but a link is slow or lost.

// The lane's estimates are its own, so it is tried as well as the gateway.
func TestCallsThatReadTheBlockGoOnWhateverTheLogsDelayBecomes(t *testing.T) {
	for _, c := range []struct{ first, then time.Duration }{{250 * ms, 250 * ms}, {0, 250 * ms}, {0, 600 * ms}, {400 * ms, 0}} {
		for _, isHot := range []bool{false, true} {
			t.Run(fmt.Sprintf("from %v to %v, hot: %t", c.first, c.then, isHot), func(t *testing.T) {
				diary := addressIn(0, "diary")
				n := start(t, setup{logTakes: c.first, contracts: map[common.Address]cluster.Account{diary: {Code: mint().Op(vm.NUMBER).Bytes()}}})
				n.pass(2 * time.Second)
				n.logTakes = c.then
				n.pass(4 * time.Second)
				if isHot {
					n.heat(entry.Key{Address: diary})
				}
				for range 5 {
					n.gateways[0].take(n.newAccount().call(0, diary, nil)).runs(time.Second + 6*c.then)
				}
			})
		}
	}
}

func TestALaneThatHasLostSomeLinksIsPassed(t *testing.T) {
	for name, c := range map[string]struct {
		cut     func(n *network, cut bool)
		longest time.Duration
	}{
		"it gets no witnesses": {func(n *network, cut bool) { n.lane.holdQuestions[others] = cut }, 2 * time.Second},
		"its reports are lost": {func(n *network, cut bool) { n.lane.losesReports = cut }, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := startHot(t, setup{gateways: 2})
			stop := n.stream(10*ms, hot, nil)
			stopRival := n.stream(10*ms, hot, nil) // so that the lane meets slots that no gateway has fetched
			n.pass(time.Second)
			c.cut(n, true)
			n.pass(15 * time.Second)
			median, longest := stop()
			stopRival()
			atMost(n, "a mint's usual wait", median, 200*ms)
			atMost(n, "the longest", longest, c.longest)

			c.cut(n, false)
			n.pass(10 * time.Second)
			before := n.lane.Counts.Finished
			if n.gateways[0].take(n.newAccount().call(0, hot, nil)).runs(promptly); n.lane.Counts.Finished == before {
				t.Error("the gateway has not gone back to the lane")
			}
			n.isLeftEmpty()
		})
	}
}

// The heavy mint's run is left to its hosts, and the lane can't ask them. All later mints follow it in the chain.
func TestAnOutcomeThatTheLaneCannotGetComesThroughTheGateway(t *testing.T) {
	heavy := addressIn(0, "heavy")
	n := startHot(t, setup{contracts: map[common.Address]cluster.Account{heavy: {Code: burn(program.New().Call(nil, hot, 0, 0, 0, 0, 0)).Bytes()}}})
	stop := n.stream(5*ms, hot, nil)
	n.pass(time.Second)
	n.lane.holdQuestions[outcomes] = true
	n.gateways[0].take(n.newAccount().call(0, heavy, nil)).runs(6 * time.Second)
	if n.lane.Status().Unfinished == 0 {
		t.Error("the lane has finished it")
	}
	n.pass(5 * time.Second)
	_, longest := stop()
	atMost(n, "a mint's wait", longest, 6*time.Second)
}

// Two lanes would only spoil each other's chains.
func TestALaneIsNotPassedForAGroupThatIsDown(t *testing.T) {
	n := startHot(t, setup{})
	defer n.stream(10*ms, hot, nil)()
	n.pass(time.Second)
	n.down[0] = true
	n.pass(5 * time.Second)
	n.down[0] = false
	n.pass(3 * time.Second)
	if offers := n.gateways[0].ownLane.Counts.Offers; offers > 0 {
		t.Errorf("the gateway's own lane has had %d offers", offers)
	}
}

// Most submissions miss their block by chance. Neither a longer aim nor a refusal is the answer to that.
func TestCallsThatReadTheBlockGoOnWhileTheLogsDelayVaries(t *testing.T) {
	for _, c := range []struct{ upTo, every time.Duration }{{300 * ms, 10 * ms}, {600 * ms, 700 * ms}} {
		for _, isHot := range []bool{false, true} {
			t.Run(fmt.Sprintf("up to %v, hot: %t", c.upTo, isHot), func(t *testing.T) {
				diary, code := addressIn(0, "diary"), program.New().Op(vm.NUMBER, vm.CALLER, vm.SSTORE)
				if isHot {
					code = mint().Op(vm.NUMBER)
				}
				n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{diary: {Code: code.Bytes()}}})
				if isHot {
					n.heat(entry.Key{Address: diary})
				}
				random := rand.New(rand.NewSource(1))
				n.repeat(c.every, func() { n.logTakes = time.Duration(random.Int63n(int64(c.upTo))) })
				stop := n.stream(100*ms, diary, nil)
				n.pass(20 * time.Second)
				_, longest := stop()
				atMost(n, "the longest wait", longest, 30*time.Second)
			})
		}
	}
}

// A gateway hears that a nonce has a position, but not that this attempt was void. Here the updates just say so, and the lane's
// retries are a delay. The gateway asks the hosts after 4 s, and they have the outcome at once.
func TestALaneIsPassedForAnOldAttemptButNotForARecentRetry(t *testing.T) {
	for placedAfter, isPassed := range map[time.Duration]bool{100 * ms: true, 3900 * ms: false} {
		t.Run(fmt.Sprint("placed after ", placedAfter), func(t *testing.T) {
			n := startHot(t, setup{})
			g := n.gateways[0]
			n.lane.takesOffersAfter, n.lane.losesReports = placedAfter, true
			n.repeat(100*ms, func() { g.Report(&protocol.ReportRequest{Lane: n.lane.name}) }) // as on other transactions
			var all []*submission
			for range 2 {
				a := n.newAccount()
				all = append(all, g.take(a.call(0, hot, nil)))
				n.pass(promptly)
				key := protocol.SenderKey(a.address())
				g.Hear(txpool.NewsOf((&entry.Update{Tag: g.cache.Tag(&key), News: entry.Written, Value: word(1)}).Append(nil)))
				n.pass(time.Second)
			}
			for _, s := range all {
				s.runs(5 * time.Second)
			}
			n.lane.takesOffersAfter, n.lane.losesReports = 0, false
			n.pass(promptly)
			g.take(n.newAccount().call(0, hot, nil)).runs(time.Second)
			if offers := g.ownLane.Counts.Offers; offers > 0 != isPassed {
				t.Errorf("the gateway's own lane has had %d offers", offers)
			}
		})
	}
}

// On a busy machine a lane suspects a group now and then, for under a second, while a gateway has its witness at once.
func TestALaneIsNotPassedForSuspectingAGroupNowAndThen(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	defer n.stream(10*ms, hot, nil)()
	defer n.stream(10*ms, hot, nil)() // so that the lane meets slots that no gateway has fetched
	for range 3 {
		n.pass(2 * time.Second)
		n.lane.holdQuestions[others] = true
		n.pass(500 * ms)
		n.lane.holdQuestions[others] = false
	}
	for _, g := range n.gateways {
		if offers := g.ownLane.Counts.Offers; offers > 0 {
			t.Errorf("the own lane of %s has had %d offers", g.name, offers)
		}
	}
}

// The gateway has passed the lane, and its own then loses the reports of what it takes last.
func TestALaneIsNotPassedAgainForWhatTheGatewaysOwnHasFailedAt(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	g := n.gateways[0]
	stop, stopRival := n.stream(10*ms, hot, nil), n.stream(10*ms, hot, nil)
	n.pass(time.Second)
	n.lane.holdQuestions[others] = true
	n.until("the lane is passed", 3*time.Second, func() bool { return g.ownLane.Counts.Offers > 0 })
	returnsAt := n.now + 8*time.Second
	stop()
	stopRival()
	n.lane.holdQuestions[others] = false

	n.pass(returnsAt - 3700*ms - n.now)
	g.losesReports = true
	n.repeat(100*ms, func() { g.Report(&protocol.ReportRequest{Lane: g.name}) }) // as on other transactions
	first := g.take(n.newAccount().call(0, hot, nil))
	n.pass(time.Second)
	g.take(n.newAccount().call(0, hot, nil)).runs(5 * time.Second)
	first.runs(0)

	g.losesReports = false
	n.pass(promptly)
	before := n.lane.Counts.Finished
	if g.take(n.newAccount().call(0, hot, nil)).runs(time.Second); n.lane.Counts.Finished == before {
		t.Error("the gateway has left the lane again")
	}
}

// Of hundreds of busy groups, nearly always some group is late for a moment.
func TestALaneIsNotPassedForSuspectingOneGroupAfterAnother(t *testing.T) {
	n := startPools(t, setup{})
	g := n.gateways[0]
	n.lane.takesOffersAfter = time.Hour // the test answers in its place
	g.onOffer = func(o *protocol.Offered) {
		absent := [...]common.Address{nearPool, farPool}[min(n.now/(1200*ms), 1)]
		report := &protocol.ReportRequest{Lane: n.lane.name, Returned: []protocol.Returned{{Ticket: o.Ticket, Reason: protocol.GroupAbsent, Absent: absent}}}
		g.answer(reports, func() { g.Report(report) })
	}
	n.pass(200*ms - n.now)
	n.load("client", 100, 2*time.Second, nearPool, firstGateway)
	if offers := g.ownLane.Counts.Offers; offers > 0 || g.Counts().Returned < 200 {
		t.Errorf("the gateway's own lane has had %d offers, after %d were returned", offers, g.Counts().Returned)
	}
}

// The lane reports nothing on one pool's calls, as if its finisher were far behind with them. It ends the other pool's calls at once.
func TestALaneThatEndsOtherAttemptsIsNotPassedForLateOnes(t *testing.T) {
	n := startPools(t, setup{})
	g := n.gateways[0]
	stop := n.stream(100*ms, farPool, nil)
	var late []*submission
	g.onOffer = func(o *protocol.Offered) {
		if slices.ContainsFunc(late, func(s *submission) bool { return s.tx.Hash == o.Hash }) {
			o.Ticket += 1 << 32 // so no report on it counts
		}
	}
	for range 10 {
		late = append(late, g.take(n.newAccount().call(0, nearPool, nil)))
		n.pass(200 * ms)
	}
	n.pass(5 * time.Second)
	longestOf(late)
	stop()
	if offers, asked := g.ownLane.Counts.Offers, g.Counts().Finisher.FromHosts; offers > 0 || asked < 10 {
		t.Errorf("the gateway's own lane has had %d offers, after hosts gave %d outcomes", offers, asked)
	}
}
