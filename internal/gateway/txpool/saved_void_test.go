package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// leaveVoids does what a gateway might before it dies: it has attempts placed that claim nothing, and settles the first, which makes all void.
func (n *network) leaveVoids(txs ...*evm.Tx) {
	request := &protocol.SubmitRequest{Gateway: n.gateways[0].name}
	for _, tx := range txs {
		request.Submissions = append(request.Submissions, protocol.Submission{Attempt: entry.Attempt{Hash: tx.Hash, Sender: tx.From, Nonce: tx.Nonce, Raw: tx.Raw}})
	}
	first := n.log[n.apply(request)[0].Admissions[0].Place.Position-1]
	if first.outcome.Verdict != entry.Void {
		n.Fatalf("the attempt is not void: %+v", first.outcome)
	}
	n.apply(&protocol.SubmitRequest{Gateway: n.gateways[0].name, Settled: []entry.Settlement{first.outcome.Settlement(first.Sender, first.Nonce)}})
}

func (n *network) hasRun(hash common.Hash) bool {
	attempts := n.attempts(hash, n.rules.Head().Seq)
	return attempts[len(attempts)-1].outcome.Verdict == entry.Committed
}

// Hosts and relays prune a void attempt once it is settled, and history may be down.
func TestAnOrphanThatIsVoidNeedsNobodyToHaveKeptItsOutcome(t *testing.T) {
	for _, c := range []struct {
		name          string
		before, voids uint64
	}{{"a first transaction", 0, 1}, {"a chain of later ones", 2, 3}} {
		t.Run(c.name, func(t *testing.T) {
			n := start(t, setup{gateways: 2})
			a := n.newAccount()
			for nonce := range c.before {
				n.gateways[0].take(a.into(0, nonce)).runs(promptly)
			}
			n.pass(promptly)
			var txs []*evm.Tx
			for i := range c.voids {
				txs = append(txs, a.into(1, c.before+i))
			}
			n.leaveVoids(txs...)
			n.pruned = entry.Position(len(n.log))
			n.until("all have run", 10*time.Second, func() bool { return n.hasRun(txs[len(txs)-1].Hash) })
			n.gateways[1].take(a.into(0, c.before+c.voids)).runs(promptly)
			n.isLeftEmpty()
		})
	}
}

// Its client sends it again before it is an orphan. That job finds its nonce taken, and looks for its original, which only history has.
func TestAResendDoesNotKeepAVoidOrphanWaitingForHistory(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1] = true
	tx := a.into(1, 0)
	n.leaveVoids(tx)
	n.pruned, n.historyHangs = entry.Position(len(n.log)), true
	resend := g.take(tx)
	n.pass(10 * time.Second)
	n.down[1] = false
	resend.runs(time.Second)
	n.isLeftEmpty()
}

// The saved one's retry needs a group that is down. Of so many gateways, some are not its adopter for a long time.
func TestTheNonceAfterASavedOneIsNotRefusedForAGap(t *testing.T) {
	n := start(t, setup{gateways: 4})
	a := n.newAccount()
	n.down[1] = true
	n.leaveVoids(a.into(1, 0))
	next := a.into(0, 1)
	var all []*submission
	for _, g := range n.gateways {
		all = append(all, g.take(next))
	}
	n.pass(70 * time.Second)
	n.down[1] = false
	for _, s := range all {
		s.runs(time.Second)
	}
	n.gateways[0].take(a.into(0, 3)).isRefused(70*time.Second, "nonce too high")
}
