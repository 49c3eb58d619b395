package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

func TestATransactionWhoseFirstAttemptIsVoidRunsOnceAtItsReceiptsPosition(t *testing.T) {
	n, g, spring := startSnare(t, cluster.NoQuota)
	n.perGas, g.holdQuestions[submissions] = time.Nanosecond, true
	n.lane.holdAnswers[updates] = true // or it would wait for the write, and predict rightly
	s := g.takeFrom(keyless, n.newAccount().withGas(3_000_000, &snare, nil))
	n.pass(promptly)
	spring()
	g.holdQuestions[submissions] = false
	ranAt, attempts := s.runs(10*time.Second), s.attempts()
	if len(attempts) < 2 {
		t.Fatal("no attempt was void")
	}
	for i, a := range attempts {
		if isLast := i == len(attempts)-1; isLast != (a.Position == ranAt) || isLast == (a.outcome.Verdict == entry.Void) {
			t.Errorf("its receipt says %d, and its attempt at %d is %v", ranAt, a.Position, a.outcome.Verdict)
		}
	}
	if again := g.takeFrom(keyless, s.request.Tx).runs(time.Second); again != ranAt || len(s.attempts()) != len(attempts) {
		t.Errorf("it ran at %d, and a resend says %d", ranAt, again)
	}
}

// The marked tests read the promises as strictly as their words allow. Each has a page in the journal that says why it fails.

func TestNoCopyOfARefusedTransactionRuns(t *testing.T) {
	known.Bug(t, 29).FailsWith("the earlier copy has run")
	n, _, first := refusedAfterUnknown(t)
	n.gateways[0].paused = false
	if n.pass(time.Second); len(first.attempts()) > 0 {
		t.Error("the earlier copy has run")
	}
}

func TestWhatNeedsAGroupThatIsDownIsOnlyDelayed(t *testing.T) {
	known.Bug(t, 148).FailsWith("too many transactions wait for it")
	n, full, _ := startFull(t)
	s := full.take(n.newAccount().into(1, 0))
	n.pass(shedWithin)
	n.down[1] = false
	s.runs(time.Second)
}

func TestAPausedGatewayHoldsUpNoLaterNonce(t *testing.T) {
	known.Bug(t, 150).FailsWith("in vain until a transaction is answered")
	n := start(t, setup{gateways: 2})
	a := n.newAccount()
	n.gateways[0].paused = true
	n.gateways[0].take(a.into(0, 0))
	n.gateways[1].take(a.into(0, 1)).runs(2 * time.Second)
}

func TestAGapIsRefusedAsSoonWhileAGroupIsDown(t *testing.T) {
	known.Bug(t, 150).FailsWith("in vain until a transaction is answered")
	n := start(t, setup{})
	g := n.gateways[0]
	n.down[1] = true
	g.take(n.newAccount().into(1, 0))
	g.take(n.newAccount().into(0, 1)).isRefused(10*time.Second, "nonce too high")
}

// This is the way out that the README gives.
func TestALaterNonceGoesOnOnceTheMissingOneIsSentElsewhere(t *testing.T) {
	n := start(t, setup{gateways: 2})
	a := n.newAccount()
	missing := a.into(0, 0)
	n.gateways[0].paused = true
	n.gateways[0].take(missing)
	later := n.gateways[1].take(a.into(0, 1))
	n.pass(2 * time.Second)
	n.gateways[1].take(missing).runs(promptly)
	later.runs(promptly)
	n.gateways[0].paused = false
	n.isLeftEmpty()
}
