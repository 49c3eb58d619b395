package txpool_test

import (
	"fmt"
	"math/rand"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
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
