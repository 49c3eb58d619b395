package txpool_test

import (
	"testing"
	"time"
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
	for _, pause := range []time.Duration{70 * ms, 95 * ms, 130 * ms} {
		t.Run(pause.String(), func(t *testing.T) {
			n := startHot(t, setup{gateways: 2})
			stop := n.stream(20*ms, hot, nil)
			n.stutter(pause, 1500*ms, n.lane.node)
			if _, longest := stop(); n.gateways[0].Status().Lane.Node == n.lane.name {
				t.Errorf("it is still named, and a transaction waited for %v", longest)
			}
		})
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
