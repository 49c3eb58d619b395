package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

func TestAGatewayIsNotSentTheOrphansThatItHasAlready(t *testing.T) {
	n := start(t, setup{})
	g := n.gateways[0]
	n.down[1] = true
	for range 5 {
		n.makeVoids(n.newAccount().into(1, 0), 1)
	}
	n.pass(5 * time.Second)
	g.awaitWaiting(1, 5)
	listed := func() int {
		return len(n.rules.Orphans(&protocol.OrphansRequest{Known: g.KnownOrphans()}).Entries)
	}
	if n.makeVoids(n.newAccount().into(1, 0), 1); listed() != 1 {
		t.Errorf("%d are listed, and only one is new to the gateway", listed())
	}
	n.down[1] = false
	n.pass(5 * time.Second)
	if n.isLeftEmpty(); listed()+len(g.KnownOrphans()) > 0 {
		t.Errorf("%d are left, and the gateway names %v", listed(), g.KnownOrphans())
	}
}

// The line has 12 Mbit/s, and takes 32 s for all the calls. Each may be sent twice.
func TestABacklogThatOutlastsItsWitnessesOnANarrowLineDrains(t *testing.T) {
	n := start(t, setup{gateways: 2})
	n.perGas, n.gateways[0].perSubmittedByte = time.Nanosecond, time.Second/1_500_000
	n.repeat(100*ms, func() { n.gateways[1].take(n.newAccount().into(0, 0)) })
	var backlog []*submission
	for i := range 400 {
		backlog = append(backlog, n.gateways[0].takeFrom(fmt.Sprint("client ", i), n.newAccount().call(0, addressIn(1, i), make([]byte, 120_000))))
	}
	for _, s := range backlog {
		s.runs(80*time.Second - n.now)
	}
}
