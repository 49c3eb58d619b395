package txpool_test

import "testing"

// Behind a void attempt, the log has taken nonces beyond its sender's next.
func TestAJobWakesOnceTheLogHasTakenItsNonce(t *testing.T) {
	n := start(t, setup{})
	g, tx := n.gateways[0], n.newAccount().into(0, 1)
	g.take(tx)
	n.pass(promptly)
	if g.Status().InState["nonce"] != 1 {
		t.Fatal("it does not wait for its nonce")
	}
	g.HearOfTakenNonce(tx.Hash)
	g.flush()
	n.check()
}
