package txpool_test

import (
	"testing"

	"weft.dev/weft/internal/model/protocol"
)

// The lane's report tells that the nonce is used before the log has, so the first search for the original misses it.
func TestADuplicateOfANewTransactionNeedsNoHistory(t *testing.T) {
	n := startHot(t, setup{})
	n.noHistory = true
	g, tx := n.gateways[0], n.newAccount().call(0, hot, nil)
	g.holdQuestions[offers] = true
	first := g.take(tx)
	n.until("it is offered", promptly, func() bool { return g.Counts().Offers > 0 })
	n.relaySeq, g.holdQuestions[offers], g.holdAnswers[submissions] = n.rules.Head().Seq, false, true
	first.runs(promptly)

	duplicate := g.take(tx)
	n.pass(promptly)
	n.relaySeq = 0
	duplicate.runs(promptly)
}

func TestWhatWaitsForAGroupIsHeldUpButNotWhatWaitsForItsSender(t *testing.T) {
	n := start(t, setup{})
	g := n.gateways[0]
	for group := range n.down {
		n.down[group] = true
	}
	g.take(n.newAccount().call(0, hot, nil))
	g.take(n.newAccount().call(3, hot, nil))
	if n.pass(protocol.HeldUpAfter - promptly); len(g.HeldUp()) != 0 {
		t.Fatalf("too early, %v are held up", g.HeldUp())
	}
	n.pass(2 * promptly)
	total := 0
	for _, count := range g.HeldUp() {
		total += count
	}
	if total != 1 {
		t.Errorf("of %v, %v are held up", g.Status().InState, g.HeldUp())
	}
}

func TestAllThatAreHeldUpAreSeenAmongManyThatWaitForTheirSenders(t *testing.T) {
	n := start(t, setup{})
	n.down[1], n.perGas = true, 0
	g := n.gateways[0]
	for range 60 {
		a := n.newAccount()
		for nonce := range uint64(100) { // the others wait for the first
			g.take(a.call(nonce, addressIn(1, "idle"), nil))
		}
	}
	n.pass(2 * protocol.HeldUpAfter)
	status := g.Status()
	for range 10 {
		if held := g.HeldUp(); status.Jobs < 6000 || held["group"] != status.InState["group"] {
			t.Fatalf("of %v, %v are held up", status.InState, held)
		}
	}
}
