package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

func TestACopyThatIsWithdrawnForLoadIsRefusedAtOnce(t *testing.T) {
	n := startDear(t, 1)
	g := n.gateways[0]
	last := n.burst("client", 100, dearMint, nil)[99]
	n.pass(500 * ms)
	if g.withdraws(last.tx, "another", true) {
		t.Fatal("another client has withdrawn it")
	} else if !g.withdraws(last.tx, "client", true) {
		t.Fatal("it was not withdrawn")
	}
	last.isRefused(promptly, protocol.Withdrawn.Message)
	g.take(last.tx).runs(10 * time.Second)
}

func TestAnotherGatewaysLoadWithdrawsNoCopyThatOnlyWaits(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	n.down[1] = true
	all := []*submission{g.take(a.into(1, 0)), g.take(a.into(0, 1))}
	for range 2 { // before and after they are given room
		n.pass(700 * ms)
		for _, s := range all {
			if g.withdraws(s.tx, "client", true) {
				t.Errorf("nonce %d was withdrawn", s.tx.Nonce)
			}
		}
	}
	n.down[1] = false
	longestOf(all)
}

func TestNoCopyIsWithdrawnThatTheLaneOrTheLogMayHave(t *testing.T) {
	n := startHot(t, setup{})
	g := n.gateways[0]
	g.holdQuestions[offers], g.holdsAttempts = true, true
	all := []*submission{g.take(n.newAccount().call(0, hot, nil)), g.take(n.newAccount().into(0, 0))}
	n.pass(20 * ms)
	for _, s := range all {
		if g.withdraws(s.tx, "client", true) || g.withdraws(s.tx, "client", false) {
			t.Errorf("the call of %v was withdrawn", s.tx.To)
		}
	}
	g.holdQuestions[offers], g.holdsAttempts = false, false
	longestOf(all)
}

func TestAWithdrawnCopyRunsOnlyIfItIsSentAgain(t *testing.T) {
	n := start(t, setup{})
	g, a, b := n.gateways[0], n.newAccount(), n.newAccount()
	dropped, resent := g.take(a.into(0, 1)), g.take(b.into(0, 1))
	n.pass(time.Second)
	if !g.withdraws(dropped.tx, "client", false) || !g.withdraws(resent.tx, "client", false) {
		t.Fatal("they were not withdrawn")
	}
	n.step()
	g.take(resent.tx)
	longestOf([]*submission{g.take(a.into(0, 0)), g.take(b.into(0, 0)), resent})
	dropped.isRefused(promptly, protocol.Withdrawn.Message)
	n.isLeftEmpty()
}

func TestAWithdrawnCopyStillGetsItsOwnRefusal(t *testing.T) {
	n := start(t, setup{})
	g := n.gateways[0]
	g.holdAnswers[coreWork] = true
	s := g.take(n.newAccount().paying(0, 0, 0, 1))
	if !g.withdraws(s.tx, "client", false) {
		t.Fatal("it was not withdrawn")
	}
	g.holdAnswers[coreWork] = false
	s.isRefused(time.Second, "insufficient funds")
}

func TestAResendThatWaitsForItsOriginalIsWithdrawnToo(t *testing.T) {
	n, _, last := startBacklogs(t)
	second := n.gateways[1]
	resent := second.take(last.tx)
	n.gateways[0].paused = true
	if n.pass(promptly); second.Pending(last.tx.Hash) != nil || !second.withdraws(last.tx, "client", true) {
		t.Fatal("it has a job, or was not withdrawn")
	}
	resent.isRefused(10*time.Second, protocol.Withdrawn.Message)
}
