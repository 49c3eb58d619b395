package txpool_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// These tests are of P4: a duplicate gets its original's answer, and what is refused never runs.

// shedWithin is when a gateway without room has turned away what has to wait.
const shedWithin = 1500 * ms

// startFull returns two gateways, with group 1 down. The first has no room left for another transaction that waits.
func startFull(t *testing.T) (n *network, full, other *gateway) {
	n = start(t, setup{gateways: 2, waiting: 1})
	n.down[1] = true
	n.gateways[0].fill()
	return n, n.gateways[0], n.gateways[1]
}

// fill sends transactions for group 1 until one is turned away.
func (g *gateway) fill() {
	g.n.Helper()
	var last *submission
	for range 4 {
		last = g.take(g.n.newAccount().into(1, 0))
	}
	last.isRefused(shedWithin, "group 1", "try again")
}

func TestAGatewayWithoutRoomRefusesNoDuplicate(t *testing.T) {
	n, full, other := startFull(t)
	a := n.newAccount()
	loser := a.into(1, 0)
	for range 2 {
		full.take(loser).isRefused(shedWithin, "group 1", "try again")
	}
	other.take(a.into(0, 0)).runs(promptly)
	full.take(loser).isRefused(shedWithin, "nonce too low")

	// The original ran while its group was up. The duplicate's prediction leads there too, and nothing tells of its nonce until it is shed.
	n.down[1], full.holdAnswers[others] = false, true
	tx := a.into(1, 1)
	original := other.take(tx).runs(promptly)
	n.down[1], full.holdAnswers[nonces] = true, true
	duplicate := full.take(tx)
	n.pass(shedWithin)
	full.holdAnswers = [topics]bool{}
	if again := duplicate.runs(promptly); again != original {
		t.Errorf("the duplicate is at %d, the original at %d", again, original)
	}
}

func TestAQuotaRefusesNoDuplicate(t *testing.T) {
	n := start(t, setup{gateways: 2})
	tx := n.newAccount().into(0, 0)
	original := n.gateways[0].take(tx).runs(promptly)
	g := n.gateways[1]
	g.quota = &protocol.Refusal{Message: "over the quota"}
	g.take(n.newAccount().into(0, 0)).isRefused(promptly, "quota")
	if again := g.take(tx).runs(promptly); again != original {
		t.Errorf("the duplicate is at %d, the original at %d", again, original)
	}
}

// A gateway that is paused with the log's answer in its socket acts on that when it wakes.
func TestADuplicateIsNotRefusedOnAnAnswerOlderThanItself(t *testing.T) {
	n := start(t, setup{gateways: 2})
	paused, other, tx := n.gateways[0], n.gateways[1], n.newAccount().into(0, 0)
	paused.quota, paused.holdAnswers[nonces] = &protocol.Refusal{Message: "over the quota"}, true
	first := paused.take(tx)
	n.pass(promptly)
	other.take(tx).runs(promptly)
	duplicate := paused.take(tx)
	paused.holdAnswers[nonces] = false
	duplicate.runs(promptly)
	if first.refusal() == nil {
		t.Errorf("the answer that came before the original ran has refused nothing: %v", first.err)
	}
}

// The lane's report tells that the nonce is used, before the log has.
func TestADuplicateIsNotRefusedByARelayThatIsBehind(t *testing.T) {
	n := startHot(t, setup{})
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

// The lane freezes with the transaction, and may run it when it wakes.
func TestWhatWasOfferedWithoutAReportIsNeverRefused(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	g, tx := n.gateways[0], n.newAccount().call(2, hot, nil)
	first := g.take(tx)
	n.until("the lane has it", promptly, func() bool { return n.lane.Counts.Offers > 0 })
	n.lane.paused = true
	n.pass(time.Second)
	second := g.take(tx)
	for _, s := range []*submission{first, second} {
		if s.await(2 * time.Minute); s.err == nil || s.refusal() != nil {
			t.Errorf("the answer is %v, though the lane still has the transaction", s.err)
		}
	}
}

func TestWhatTheLogMayHaveTakenIsNeverRefused(t *testing.T) {
	n := start(t, setup{})
	g := n.gateways[0]
	g.take(n.newAccount().into(0, 1)).isRefused(10*time.Second, "nonce too high")
	g.repeats = true
	s := g.take(n.newAccount().into(0, 1))
	if s.await(10 * time.Second); s.err == nil || s.refusal() != nil {
		t.Errorf("the answer is %v, though a copy of the submission may yet be applied", s.err)
	}
	n.isLeftEmpty()
}

// The lane's submission is turned down, since the log lacks its code. But a copy of it went unanswered.
func TestWhatALaneMayHaveSubmittedIsNeverRefused(t *testing.T) {
	proxy := addressIn(0, "proxy")
	for name, repeats := range map[string]bool{"a copy went unanswered": true, "but it is if none did": false} {
		t.Run(name, func(t *testing.T) {
			n := startHot(t, setup{contracts: map[common.Address]cluster.Account{proxy: {Code: program.New().Call(nil, hot, 0, 0, 0, 0, 0).Bytes()}}})
			g := n.gateways[0]
			n.lane.repeats = repeats
			s := g.take(n.newAccount().call(0, proxy, nil))
			n.until("the lane has it", promptly, func() bool { return n.lane.Counts.Offers > 0 })
			g.quota = &protocol.Refusal{Message: "over the quota"}
			if !repeats {
				s.isRefused(promptly, "quota")
			} else if s.await(promptly); s.refusal() != nil {
				t.Errorf("the answer is %v, though the lane's submission may yet be applied", s.err)
			}
			n.isLeftEmpty()
		})
	}
}

func TestAForgedSignatureTakesNoNonce(t *testing.T) {
	n := start(t, setup{})
	g, tx := n.gateways[0], n.newAccount().into(0, 0)
	forged := &evm.Tx{Message: tx.Message, Raw: slices.Concat(tx.Raw[:len(tx.Raw)-32], bytes.Repeat([]byte{0xff}, 32))}
	s := g.take(forged)
	if s.await(promptly); !errors.As(s.err, new(txpool.Invalid)) {
		t.Errorf("a bad signature: %v", s.err)
	}
	g.take(tx).runs(promptly)
	n.isLeftEmpty()
}

// Clients that have given up no longer count against any limit of the server.
func TestWhatWaitsForASilentLogIsBounded(t *testing.T) {
	const bound = 300 << 20
	n := start(t, setup{waiting: 100})
	g, a := n.gateways[0], n.newAccount()
	ran := a.into(0, 0)
	g.take(ran).runs(promptly)
	g.holdQuestions[submissions], g.holdQuestions[nonces] = true, true

	large, turnedAway := a.call(1, addressIn(0, "large"), make([]byte, evm.MaxTxBytes-200)), 0
	for i := range 2 * bound / evm.MaxTxBytes {
		tx, _ := evm.Decode(large.Raw, large.From) // all share their bytes, which spares the test's memory
		tx.Hash[0], tx.Hash[1], tx.Nonce = byte(i), byte(i>>8), uint64(i+1)
		s := &submission{}
		s.request = txpool.Request{Tx: tx, Checked: true, Client: "client", Done: func(_ txpool.Result, err error) { s.answered, s.err = true, err }}
		if g.Receive(&s.request); s.answered {
			turnedAway++
		}
		if g.Abandon(&s.request, errors.New("it gave up")); s.refusal() != nil {
			t.Fatalf("a refusal without the log's word: %v", s.err)
		}
		if n.step(); g.Status().Bytes > bound {
			t.Fatalf("the gateway holds %d MiB", g.Status().Bytes>>20)
		}
	}
	if turnedAway == 0 {
		t.Fatal("the gateway was never full")
	}
	duplicate := g.take(ran)
	if duplicate.await(promptly); duplicate.refusal() != nil {
		t.Errorf("with no room at all, a duplicate is refused: %v", duplicate.err)
	}
	if s := g.takeFrom("another", n.newAccount().into(0, 0)); s.answered {
		t.Errorf("another client has no share: %v", s.err)
	}
}

// The sequencers still hear the lane, so they name no other.
func TestALaneThatCannotBeReachedIsPassedAndNothingRunsTwice(t *testing.T) {
	n := startHot(t, setup{gateways: 2})
	g := n.gateways[0]
	g.holdQuestions[offers] = true
	s := g.take(n.newAccount().call(0, hot, nil))
	s.runs(2*time.Second - n.now)
	g.holdQuestions[offers] = false
	n.pass(promptly)
	if n.isLeftEmpty(); n.lane.Counts.Offers == 0 || len(s.attempts()) != 1 {
		t.Errorf("the lane got %d offers, and there were %d attempts", n.lane.Counts.Offers, len(s.attempts()))
	}
}

// Some of them wait in the lane. That is no sign of trouble in the network.
func TestNonceGapsDoNotKeepEachOtherWaiting(t *testing.T) {
	n := start(t, setup{gateways: 2})
	var all []*submission
	for i := range 4 {
		sender := n.newAccount()
		for nonce := range uint64(4) {
			all = append(all, n.gateways[(i+int(nonce)/3)%2].take(sender.into(0, 1+nonce)))
			n.pass(100 * ms)
		}
	}
	n.pass(8 * time.Second)
	for _, s := range all {
		s.isRefused(promptly, "nonce too high")
	}
}

// Each newcomer has the lowest nonce here, so it is submitted, and turned down.
func TestAttemptsThatAreTurnedDownDoNotProlongTheWaitAtANonceGap(t *testing.T) {
	n := start(t, setup{})
	g, sender := n.gateways[0], n.newAccount()
	oldest := g.take(sender.into(0, 100))
	for nonce := range uint64(7) {
		n.pass(time.Second)
		g.take(sender.into(0, 99-nonce))
	}
	oldest.isRefused(0, "nonce too high")
}

// Another gateway may have asked the log just before this copy was saved.
func TestAPoolOwnsUpToACopyThatHasJustRunWithoutItsClient(t *testing.T) {
	n := start(t, setup{})
	g, tx := n.gateways[0], n.newAccount().into(0, 0)
	s := g.take(tx)
	n.step()
	g.Abandon(&s.request, context.DeadlineExceeded)
	if n.pass(time.Second); len(s.attempts()) != 1 || g.Status().Jobs > 0 || !g.mayRun(tx.Hash) {
		t.Errorf("after %d attempts, the pool knows of it: %v", len(s.attempts()), g.mayRun(tx.Hash))
	}
}
