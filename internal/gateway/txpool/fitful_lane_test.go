package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// stutter has nodes run only for a moment after each pause, for some time.
func (n *network) stutter(pause, lasts time.Duration, nodes ...*node) {
	for end := n.now + lasts; n.now < end; n.pass(4 * hop) {
		for _, d := range nodes {
			d.paused = true
		}
		n.pass(pause)
		for _, d := range nodes {
			d.paused = false
		}
	}
}

func TestALaneThatKeepsStoppingIsReplacedUntilItIsSteady(t *testing.T) {
	for _, pause := range []time.Duration{160 * ms, 280 * ms, 400 * ms} {
		t.Run(pause.String(), func(t *testing.T) {
			n := startHot(t, setup{gateways: 2})
			named := func() string { return n.gateways[0].Status().Lane.Node }
			stop := n.stream(20*ms, hot, nil)
			n.stutter(pause, 3*time.Second, n.lane.node)
			stop()
			term := n.gateways[0].Status().Lane.Term
			stop = n.stream(20*ms, hot, nil)
			n.stutter(pause, 2*time.Second, n.lane.node)
			if _, longest := stop(); longest > promptly {
				t.Errorf("a transaction waited for %v", longest)
			}
			if lane := n.gateways[0].Status().Lane; lane.Node == n.lane.name || lane.Term != term {
				t.Errorf("the lane is %+v, after term %d", lane, term)
			}
			n.until("the lane node is named again", 2500*ms, func() bool { return named() == n.lane.name })
			n.isLeftEmpty()
		})
	}
}

// Its gaps are hardly longer than those of a lane that is idle.
func TestALaneThatKeepsStoppingBrieflyIsReplacedToo(t *testing.T) {
	known.Bug(t, 244).FailsWith("it is still named")
	n := startHot(t, setup{gateways: 2})
	stop := n.stream(20*ms, hot, nil)
	n.stutter(130*ms, 5*time.Second, n.lane.node)
	if _, longest := stop(); n.gateways[0].Status().Lane.Node == n.lane.name {
		t.Errorf("it is still named, and a transaction waited for %v", longest)
	}
}

// To change the lane would only cost time.
func TestTheLaneStaysIfEveryNodeKeepsStopping(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	before := n.gateways[0].Status().Lane
	n.stutter(180*ms, 5*time.Second, n.lane.node, n.gateways[0].node, n.gateways[1].node)
	if after := n.gateways[0].Status().Lane; after != before {
		t.Errorf("the lane was %+v, and is %+v", before, after)
	}
}

// The lane answers everybody, but never gets the code that it asks for.
func TestALaneThatTakesOffersAndNeverEndsThemIsPassedOver(t *testing.T) {
	known.Bug(t, 475).FailsWith("has no answer after a minute")
	busy := addressIn(0, "busy")
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{busy: {Code: common.FromHex("5f546001015f55")}}})
	n.heat(entry.Key{Address: busy})
	n.lane.holdAnswers[others] = true
	s := n.gateways[0].take(n.newAccount().light(0, busy, nil))
	if n.pass(time.Minute); !s.answered {
		t.Errorf("the transaction has no answer after a minute, and the lane is %q", n.gateways[0].Status().Lane.Node)
	}
	n.lane.holdAnswers[others] = false
	s.runs(time.Minute)
}
