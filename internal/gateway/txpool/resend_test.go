package txpool_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
)

func (s *submission) isNew(want bool) {
	s.n.Helper()
	if s.runs(5 * time.Second); s.result.IsNew != want {
		s.n.Errorf("IsNew is %v", s.result.IsNew)
	}
}

// inBothWays runs a test on a transaction that its gateway submits, on one that the lane does, and on a steady one.
func inBothWays(t *testing.T, test func(n *network, tx *evm.Tx)) {
	t.Run("directly", func(t *testing.T) {
		n := start(t, setup{gateways: 2})
		test(n, n.newAccount().into(0, 0))
	})
	t.Run("through the lane", func(t *testing.T) {
		n := startHot(t, setup{gateways: 2})
		test(n, n.newAccount().call(0, hot, nil))
	})
	t.Run("as a steady call", func(t *testing.T) {
		n := startSteady(t, counting())
		before := n.skipped()
		if test(n, n.newAccount().call(0, nearPool, nil)); n.skipped() == before {
			t.Error("it was predicted")
		}
	})
}

func TestOnlyWhatComesBeforeItsTransactionRunsIsNew(t *testing.T) {
	inBothWays(t, func(n *network, tx *evm.Tx) {
		first, copied := n.gateways[0].take(tx), n.gateways[0].take(tx)
		first.isNew(true)
		copied.isNew(true)
		for _, g := range n.gateways {
			g.take(tx).isNew(false)
		}
	})
}

func TestACopyThatJoinsAJobIsNotNewIfAnotherGatewayHasGivenTheReceipt(t *testing.T) {
	inBothWays(t, func(n *network, tx *evm.Tx) {
		slow := n.gateways[0]
		n.pass(promptly)
		slow.holdAnswers[submissions], n.lane.holdAnswers[submissions] = true, true
		first := slow.take(tx)
		n.until("it is saved", time.Second, func() bool { return len(first.attempts()) > 0 })
		n.pass(promptly)
		n.gateways[1].take(tx).isNew(false)
		if first.answered {
			n.Fatal("the first gateway has ended the job")
		}
		second := slow.take(tx)
		slow.holdAnswers[submissions], n.lane.holdAnswers[submissions] = false, false
		first.isNew(true)
		second.isNew(false)
	})
}

func TestAnOfferThatIsRepeatedStillProvesItsRequestNew(t *testing.T) {
	n := startHot(t, setup{})
	g := n.gateways[0]
	n.lane.holdsAttempts = true
	offered := g.Counts().Offers
	s := g.take(n.newAccount().call(0, hot, nil))
	n.until("the offer is repeated", 3*time.Second, func() bool { return g.Counts().Offers > offered+1 })
	n.pass(4 * hop)
	n.lane.holdsAttempts = false
	if s.isNew(true); n.lane.Counts.Repeated != 1 {
		t.Errorf("the lane has taken %d offers for repeats", n.lane.Counts.Repeated)
	}
}

// resend sends to each gateway in turn, and gives each up after a while, until it has another answer or a minute has passed.
func (n *network) resend(tx *evm.Tx, patience time.Duration) (last *submission) {
	for i, began := 0, n.now; n.now-began < time.Minute; i++ {
		g := n.gateways[i%len(n.gateways)]
		last = g.take(tx)
		for !last.answered && n.now-last.sentAt < patience {
			n.step()
		}
		if last.answered {
			break
		}
		g.Abandon(&last.request, context.DeadlineExceeded)
	}
	return last
}

func TestAClientThatResendsToEachGatewayInTurnHearsOfItsGap(t *testing.T) {
	for gateways, patience := range map[int]time.Duration{2: 3 * time.Second, 3: 2 * time.Second} {
		t.Run(patience.String(), func(t *testing.T) {
			n := start(t, setup{gateways: gateways})
			n.pass(6 * time.Second)
			began := n.now
			n.resend(n.newAccount().into(0, 1), patience).isRefused(0, "nonce too high")
			if took := n.now - began; took < 5*time.Second || took > 10*time.Second {
				t.Errorf("it heard after %v", took)
			}
		})
	}
}

func TestAResendWaitsAnewIfItsGapIsAnotherOrItHasHeardOfIt(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	tx := a.into(0, 2)
	waitsForTheGap := func() {
		t.Helper()
		s := g.take(tx)
		if s.isRefused(10*time.Second, "nonce too high"); s.took < 5*time.Second {
			t.Errorf("it was refused after %v", s.took)
		}
	}
	g.Abandon(&g.take(tx).request, context.DeadlineExceeded)
	n.pass(10 * time.Second)
	g.take(a.into(0, 0)).runs(promptly)
	waitsForTheGap()
	waitsForTheGap()
}

func TestAResendOfWhatHistoryHasDroppedIsToldSo(t *testing.T) {
	n := start(t, setup{})
	g, tx := n.gateways[0], n.newAccount().into(0, 0)
	ranAt := g.take(tx).runs(promptly)
	n.pass(time.Second)
	n.pruned, n.droppedHistory = ranAt, true
	s := g.take(tx)
	if s.await(time.Second); !errors.Is(s.err, txpool.ErrForgotten) {
		t.Errorf("the answer is %v", s.err)
	}
}

// The first offer's attempt has run, and its gateway has restarted before the lane could say so.
func TestAnOfferAfterARestartIsNotProvedNewByTheOldOnesAttempt(t *testing.T) {
	for name, code := range map[string][]byte{"predicted": mint().Bytes(), "steady": counting()} {
		t.Run(name, func(t *testing.T) {
			n := startWithHot(t, map[common.Address][]byte{nearPool: code})
			n.forerunners[0].paused = true // so that a steady call is offered too
			longestOf(n.load("client", 1000, 300*ms, nearPool, firstGateway))
			g, tx, steady := n.gateways[0], n.newAccount().call(0, nearPool, nil), n.lane.Counts.Steady
			var again protocol.Offered
			g.onOffer = func(o *protocol.Offered) { again = *o }
			n.lane.holdAnswers[submissions] = true
			first := g.take(tx)
			n.until("it is saved", time.Second, func() bool { return len(first.attempts()) > 0 })
			again.Ticket = protocol.NextTicket(again.Ticket)
			g.Offer(n.lane.name, &protocol.OfferRequest{Offers: []protocol.Offered{again}}, func(error) {})
			if n.pass(4 * hop); n.lane.Counts.Repeated > 0 {
				t.Error("the lane would report the old attempt under the new ticket")
			}
			n.lane.holdAnswers[submissions] = false
			first.isNew(true)
			if isSteady := n.lane.Counts.Steady > steady; isSteady != (name == "steady") {
				t.Error("the lane took it for the other kind")
			}
		})
	}
}
