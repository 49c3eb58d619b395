package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// refusedAfterUnknown leaves a transaction with a paused gateway, and has another refuse it.
func refusedAfterUnknown(t *testing.T) (n *network, a account, first *submission) {
	n = start(t, setup{gateways: 2})
	paused, other := n.gateways[0], n.gateways[1]
	a = n.newAccount()
	tx := a.into(0, 0)
	paused.paused, other.quota = true, &protocol.Refusal{Message: "over the quota", Retry: true}
	first = paused.take(tx)
	n.pass(time.Second)
	other.take(tx).isRefused(promptly, "quota")
	other.quota = nil
	return n, a, first
}

// No node can tell a copy that was held up from one that is sent again after the refusal, and that must run.
func TestARefusalIsOfOneSubmissionAndAnEarlierCopyRunsOnce(t *testing.T) {
	n, _, first := refusedAfterUnknown(t)
	if n.pass(10 * time.Second); len(first.attempts()) > 0 {
		t.Fatal("the refused submission has run")
	}
	n.gateways[0].paused = false
	ranAt := first.runs(time.Second)
	if again := n.gateways[1].take(first.request.Tx).runs(time.Second); again != ranAt || len(first.attempts()) != 1 {
		t.Errorf("it ran at %d, a resend says %d, and it has %d attempts", ranAt, again, len(first.attempts()))
	}
}

// The lane freezes with the transaction. Its gateway gives up on it, and is sent the same bytes again.
func TestAGatewayRemembersWhatALaneMayStillRun(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	g, a := n.gateways[0], n.newAccount()
	tx := a.call(1, hot, nil)
	first := g.take(tx)
	n.until("the lane has it", promptly, func() bool { return n.lane.Counts.Offers > 0 })
	n.lane.paused = true
	if first.await(2 * time.Minute); first.err == nil || first.refusal() != nil {
		t.Fatalf("the first answer is %v", first.err)
	}

	n.gateways[1].take(a.into(0, 0)).runs(time.Second)
	g.quota = &protocol.Refusal{Message: "over the quota", Retry: true}
	for range 2 {
		again := g.take(tx)
		if again.await(time.Second); again.err == nil || again.refusal() != nil {
			t.Errorf("the answer is %v, though the lane still has the transaction", again.err)
		}
	}
	g.take(n.newAccount().into(0, 0)).isRefused(promptly, "quota")

	g.quota, n.lane.paused = nil, false
	g.take(tx).runs(time.Second)
	n.isLeftEmpty()
}

// This is the way out that docs/developers.md gives.
func TestAnotherTransactionWithItsNonceCancelsAnUnknownOne(t *testing.T) {
	n, a, first := refusedAfterUnknown(t)
	n.gateways[1].take(a.into(0, 0)).runs(promptly)
	n.gateways[0].paused = false
	first.isRefused(time.Second, "nonce too low")
}
