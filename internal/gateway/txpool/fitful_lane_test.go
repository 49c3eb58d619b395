package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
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

// Its gaps are no longer than those of a lane that is idle. It has a twentieth of a core, or less.
func TestALaneThatKeepsStoppingBrieflyIsReplacedToo(t *testing.T) {
	for _, pause := range []time.Duration{60 * ms, 70 * ms, 95 * ms, 100 * ms, 130 * ms} {
		t.Run(pause.String(), func(t *testing.T) {
			n := startHot(t, setup{gateways: 2})
			stop := n.stream(20*ms, hot, nil)
			n.stutter(pause, 1500*ms, n.lane.node)
			if _, longest := stop(); n.gateways[0].Status().Lane.Node == n.lane.name {
				t.Fatalf("it is still named, and a transaction waited for %v", longest)
			}
			replaced := n.gateways[0].Status().Lane
			if n.stutter(pause, 5*time.Second, n.lane.node); n.gateways[0].Status().Lane != replaced {
				t.Errorf("with no work it seemed well, and the lane went from %+v to %+v", replaced, n.gateways[0].Status().Lane)
			}
			n.until("the lane node is named again", 4*time.Second, func() bool { return n.gateways[0].Status().Lane.Node == n.lane.name })
		})
	}
}

func TestALaneThatFreezesNowAndThenIsReplacedOnce(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	freezeFor := func(lasts time.Duration) protocol.Lane {
		for end := n.now + lasts; n.now < end; n.pass(240 * ms) {
			n.stutter(60*ms, ms, n.lane.node)
		}
		return n.gateways[0].Status().Lane
	}
	replaced := freezeFor(1800 * ms)
	if later := freezeFor(10 * time.Second); replaced.Node == n.lane.name || later != replaced {
		t.Errorf("the lane was %+v after 2 s, and later %+v", replaced, later)
	}
	n.until("the lane node is named again", 2500*ms, func() bool { return n.gateways[0].Status().Lane.Node == n.lane.name })
}

func TestALaneStaysIfItOnlySharesItsCoreOrAllAreStarved(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	before := n.gateways[0].Status().Lane
	for range 200 {
		n.stutter(30*ms, ms, n.lane.node)
		n.pass(20 * ms)
	}
	for range 100 {
		n.stutter(60*ms, ms, n.lane.node, n.gateways[0].node, n.gateways[1].node)
		n.pass(40 * ms)
	}
	n.stutter(70*ms, 5*time.Second, n.lane.node, n.gateways[0].node, n.gateways[1].node)
	if after := n.gateways[0].Status().Lane; after != before {
		t.Errorf("the lane was %+v, and is %+v", before, after)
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
	busy := addressIn(0, "busy")
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{busy: {Code: common.FromHex("5f546001015f55")}}})
	n.heat(entry.Key{Address: busy})
	n.lane.holdAnswers[others] = true
	s := n.gateways[0].take(n.newAccount().light(0, busy, nil))
	if n.pass(5 * time.Second); !s.answered {
		t.Errorf("the transaction has no answer after 5 s, and the lane is %q", n.gateways[0].Status().Lane.Node)
	}
	n.lane.holdAnswers[others] = false
	s.runs(time.Minute)
}
