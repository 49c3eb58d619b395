package txpool_test

import (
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
