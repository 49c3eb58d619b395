package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// The gateway dies, and another takes the transaction to its end.
func TestATransactionIsChargedThoughItsGatewayIsKilled(t *testing.T) {
	n := start(t, setup{gateways: 2})
	g, survivor := n.gateways[0], n.gateways[1]
	g.payer, g.holdAnswers[submissions] = protocol.Payer{Team: cluster.Anonymous}, true
	s := g.take(n.newAccount().into(0, 0))
	n.until("it is saved", time.Second, func() bool { return len(s.attempts()) > 0 })
	g.killed = true
	n.until("it is adopted", 10*time.Second, func() bool { return survivor.Counts().Adopted > 0 })
	n.pass(3 * time.Second)
	ran := n.log[len(n.log)-1].outcome
	want := protocol.Usage{Transactions: 1, Gas: int64(ran.GasUsed), StateBytes: ran.Growth.Added()}
	if got := n.rules.Teams(&protocol.TeamsRequest{}).Accounts[0].Total; got != want || len(survivor.charged) > 0 {
		t.Errorf("the account has %+v, and the survivor has made %d charges; want %+v, and none", got, len(survivor.charged), want)
	}
}
