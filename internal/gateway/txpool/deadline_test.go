package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// inBlocks returns a deadline that passes in so many blocks.
func (n *network) inBlocks(blocks uint64) entry.Deadline {
	return entry.Deadline{Block: n.rules.Head().Block + blocks}
}

func (g *gateway) takeBy(deadline entry.Deadline, tx *evm.Tx) *submission {
	g.runBy = deadline
	defer func() { g.runBy = entry.Deadline{} }()
	return g.take(tx)
}

func TestATransactionThatIsNotSavedByItsDeadlineIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(*network, account) *evm.Tx{
		"while its dry run waits for a group": func(n *network, _ account) *evm.Tx { return n.stuckInDryRun().paying(0, 1, 0, 1) },
		"behind a gap":                        func(_ *network, a account) *evm.Tx { return a.into(0, 1) },
		"while its group is down": func(n *network, a account) *evm.Tx {
			n.down[1] = true
			return a.into(1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{})
			g, a := n.gateways[0], n.newAccount()
			g.takeBy(n.inBlocks(5), n.newAccount().into(0, 0)).runs(promptly)
			tx := prepare(n, a)
			late := g.takeBy(n.inBlocks(5), tx)
			if n.pass(300 * ms); late.answered {
				t.Fatalf("it is answered before its deadline: %v", late.err)
			}
			late.isRefused(1300*ms, "deadline passed")
			n.down[1] = false
			g.take(a.into(0, 0)).runs(time.Second)
			n.isLeftEmpty()
			late.isRefused(0, "deadline passed")
		})
	}
}

// Some are on their way to the log as their block ends, so only the log can tell that they are late.
func TestTheLogEnforcesADeadlineThatItsGatewayHasNotSeenPass(t *testing.T) {
	for name, to := range map[string]common.Address{"submitted": addressIn(1, "quiet"), "offered": hot} {
		t.Run(name, func(t *testing.T) {
			n := startHot(t, setup{})
			var all []*submission
			for range 150 {
				all = append(all, n.gateways[0].takeBy(n.inBlocks(1), n.newAccount().call(0, to, nil)))
				n.pass(ms)
			}
			refused := 0
			for _, s := range all {
				if s.await(time.Second); s.err != nil {
					s.isRefused(0, "deadline passed")
					refused++
				} else if s.runs(0); s.result.Place.Block >= s.request.RunBy.Block {
					t.Errorf("it ran in block %d, with the deadline %+v", s.result.Place.Block, s.request.RunBy)
				}
			}
			if refused == 0 || refused == len(all) {
				t.Errorf("%d of %d were refused", refused, len(all))
			}
			n.isLeftEmpty()
		})
	}
}

func TestACopyWithoutADeadlineStillRuns(t *testing.T) {
	n := start(t, setup{})
	g, tx := n.gateways[0], n.newAccount().into(1, 0)
	n.down[1] = true
	first, copied := g.takeBy(n.inBlocks(3), tx), g.take(tx)
	n.pass(3 * time.Second)
	n.down[1] = false
	if copied.runs(time.Second) != first.runs(0) {
		t.Error("the two have different receipts")
	}
}

func TestAResendAfterTheDeadlineGetsItsReceipt(t *testing.T) {
	n := start(t, setup{gateways: 2})
	tx, deadline := n.newAccount().into(1, 0), n.inBlocks(5)
	position := n.gateways[0].takeBy(deadline, tx).runs(promptly)
	n.pass(time.Minute)
	if n.gateways[1].takeBy(deadline, tx).runs(promptly) != position {
		t.Error("it has run again")
	}
}

// leaveVoidBy is leaveVoids for one transaction with a deadline.
func (n *network) leaveVoidBy(deadline entry.Deadline, tx *evm.Tx) {
	submission := protocol.Submission{Attempt: entry.Attempt{Hash: tx.Hash, Sender: tx.From, Nonce: tx.Nonce, Raw: tx.Raw}, Deadline: deadline}
	void := n.log[n.apply(&protocol.SubmitRequest{Gateway: n.gateways[0].name, Submissions: []protocol.Submission{submission}})[0].Admissions[0].Place.Position-1]
	n.apply(&protocol.SubmitRequest{Gateway: n.gateways[0].name, Settled: []entry.Settlement{void.outcome.Settlement(tx.From, tx.Nonce)}})
}

func TestASavedTransactionExpiresThoughItsGroupIsDown(t *testing.T) {
	for name, isResent := range map[string]bool{"adopted": false, "sent again without its deadline": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{})
			g, a := n.gateways[0], n.newAccount()
			n.pass(promptly)
			n.down[1] = true
			tx := a.into(1, 0)
			if n.leaveVoidBy(n.inBlocks(10), tx); isResent {
				g.take(tx)
			}
			g.take(a.into(0, 1)).runs(6 * time.Second)
			attempts := n.attempts(tx.Hash, n.rules.Head().Seq)
			if last := attempts[len(attempts)-1]; len(attempts) != 2 || !last.Expired || last.outcome.Verdict != entry.Reverted || last.outcome.GasUsed != 21_000 {
				t.Errorf("the last of its %d attempts is %+v, with %+v", len(attempts), last.Entry, last.outcome)
			}
			n.isLeftEmpty()
		})
	}
}

func TestAResendCannotMakeASavedTransactionExpire(t *testing.T) {
	n := start(t, setup{})
	tx := n.newAccount().into(1, 0)
	n.pass(time.Second)
	n.leaveVoids(tx)
	n.gateways[0].takeBy(entry.Deadline{Block: 1}, tx).runs(time.Second)
}

// Each of the search's reservations lasts twice as long as the one before, and stops the tally's writers.
func TestADeadlineEndsAWaitBehindAReservation(t *testing.T) {
	n, _, _ := deep.farAway().start(t)
	var all []*submission
	for range 120 {
		all = append(all, n.gateways[0].takeBy(n.inBlocks(5), n.newAccount().call(0, addressIn(0, "tally"), []byte{1})))
		n.pass(500 * ms)
	}
	refused := 0
	for _, s := range all {
		if s.await(time.Minute); s.took > 1600*ms {
			t.Fatalf("with a deadline of half a second, an answer took %v", s.took)
		} else if s.err != nil {
			s.isRefused(0, "deadline passed")
			refused++
		}
	}
	if refused == 0 {
		t.Error("none had to wait")
	}
}

func TestASavedSearchExpiresThoughItHasOrAwaitsAReservation(t *testing.T) {
	n, _, _ := deep.farAway().start(t)
	for _, blocks := range []uint64{150, 330} {
		tx := n.newAccount().call(0, addressIn(1, "walker"), nil)
		deadline := n.inBlocks(blocks)
		n.leaveVoidBy(deadline, tx)
		s := n.gateways[0].takeBy(deadline, tx)
		if s.await(time.Duration(blocks)*entry.BlockInterval + 1500*ms); !s.result.Place.Expired {
			t.Errorf("it has not expired: %+v, %v", s.result.Place, s.err)
		}
	}
}
