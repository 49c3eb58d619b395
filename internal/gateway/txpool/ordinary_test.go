package txpool_test

import (
	"testing"
	"time"
)

// Bug 681.
func TestAGapInNoncesIsNoOrdinaryBacklog(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	for nonce := range uint64(5) {
		g.take(a.into(0, 1+nonce))
	}
	if n.pass(2 * time.Second); g.Status().Backlog != 5 || g.OrdinaryBacklog() != 0 {
		t.Errorf("of a backlog of %d, %d are ordinary", g.Status().Backlog, g.OrdinaryBacklog())
	}
	g.holdQuestions[submissions] = true
	g.take(n.newAccount().into(0, 0))
	if n.pass(1500 * ms); g.OrdinaryBacklog() != 1 {
		t.Errorf("one transaction waits for the log, and %d are counted", g.OrdinaryBacklog())
	}
}
