package txpool_test

import (
	"testing"
	"time"
)

func TestALaterNonceWaitsAtAGatewayThatHasNotNeededTheGroup(t *testing.T) {
	for name, c := range map[string]struct{ outage, release time.Duration }{
		"a long outage":                                      {50 * time.Second, 0},
		"the other gateway is slow to go on":                 {10 * time.Second, 2 * time.Second},
		"the outage ends just before a gap would be refused": {4500 * ms, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{gateways: 2})
			a := n.newAccount()
			n.down[1] = true
			n.gateways[0].take(a.into(1, 0))
			later := n.gateways[1].take(a.into(0, 1))
			n.pass(c.outage)
			n.down[1], n.gateways[0].paused = false, true
			n.pass(c.release)
			n.gateways[0].paused = false
			later.runs(time.Second)
			n.isLeftEmpty()
		})
	}
}

func TestAGatewayThatWasPausedAsksTheGroupsBeforeItRefusesAGap(t *testing.T) {
	n := start(t, setup{gateways: 2})
	a := n.newAccount()
	n.down[1] = true
	n.gateways[0].take(a.into(1, 0))
	later := n.gateways[1].take(a.into(0, 1))
	n.pass(500 * ms)
	n.gateways[1].paused = true
	n.pass(6 * time.Second)
	n.gateways[1].paused = false
	n.pass(6 * time.Second)
	n.down[1] = false
	later.runs(time.Second)
}

func TestAGapIsRefusedSoonAfterTheGroupHasReturned(t *testing.T) {
	n := start(t, setup{})
	n.down[1] = true
	later := n.gateways[0].take(n.newAccount().into(0, 1))
	n.pass(10 * time.Second)
	n.down[1] = false
	later.isRefused(6*time.Second, "nonce too high")
}
