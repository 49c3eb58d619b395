package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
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

func TestARefusalCancelsAnEarlierSubmissionToo(t *testing.T) {
	known.Bug(t, 29)
	n, _, first := refusedAfterUnknown(t)
	n.gateways[0].paused = false
	if first.await(time.Second); len(first.attempts()) > 0 {
		t.Error("the transaction has run, after its client was told of a refusal")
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
