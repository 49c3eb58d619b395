package txpool_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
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

func TestAResendOfAWithdrawnCopyHasItsOwnDeadline(t *testing.T) {
	for name, isAbandoned := range map[string]bool{"the copy's request is open": false, "it has timed out": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{})
			g, a := n.gateways[0], n.newAccount()
			first := g.take(a.into(0, 1))
			if n.pass(promptly); isAbandoned {
				g.Abandon(&first.request, context.DeadlineExceeded)
			}
			if !g.withdraws(first.tx, "client", false) {
				t.Fatal("it was not withdrawn")
			}
			n.step()
			resent := g.takeBy(n.inBlocks(5), first.tx)
			n.pass(2500 * ms)
			g.take(a.into(0, 0)).runs(promptly)
			resent.isRefused(promptly, "deadline passed")
			if !first.answered || first.err == nil {
				t.Errorf("the withdrawn request got %v", first.err)
			}
			n.isLeftEmpty()
		})
	}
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

// A hedger sends one transaction as the flooder of lab/promises does. It tries one more gateway after 1.5 s without an
// answer, soon after an "unknown", and a little later after every other refusal. At the rest it gives up.
type hedger struct {
	n      *network
	clock  *step.Clock
	tx     *evm.Tx
	random *rand.Rand
	open   map[*gateway]bool
	timer  int // only the last that was set counts
	isDone bool
}

func (h *hedger) tryAfter(d time.Duration) {
	h.timer++
	timer := h.timer
	h.clock.After(d, func() {
		if h.isDone || h.timer != timer {
			return
		}
		if free := slices.DeleteFunc(slices.Clone(h.n.gateways), func(g *gateway) bool { return h.open[g] }); len(free) > 0 {
			h.try(free[h.random.IntN(len(free))])
		}
		h.tryAfter(1500 * ms)
	})
}

// try asks the other gateways before it believes a refusal, as package submit does.
func (h *hedger) try(g *gateway) {
	h.open[g] = true
	g.Receive(&txpool.Request{Tx: h.tx, Client: "flooder", Done: func(_ txpool.Result, err error) {
		refusal, isRefused := errors.AsType[*protocol.Refusal](err)
		for _, other := range h.n.gateways {
			if isRefused && other != g {
				withdrawal := protocol.Withdrawal{IsSet: refusal.Withdraws(), Client: "flooder", Retry: refusal.Retry}
				other.Shards().MayRun([]common.Hash{h.tx.Hash}, []protocol.Withdrawal{withdrawal}, func(mayRun []bool) { isRefused = isRefused && !mayRun[0] })
			}
		}
		h.n.send(4*hop, nil, func() {
			switch delete(h.open, g); {
			case err == nil, isRefused && h.random.IntN(2) == 0:
				h.isDone = true
			case isRefused:
				h.tryAfter(500 * ms)
			default:
				h.tryAfter(200 * ms)
			}
		})
	}})
}

// The contract runs about 15 calls a second.
func TestAFloodOfHedgedCallsEndsIn45Seconds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes many seconds")
	}
	for name, waiting := range map[string]int{"with room to wait": 0, "with little": 150} {
		t.Run(name, func(t *testing.T) {
			n := startDearWith(t, setup{gateways: 3, waiting: waiting})
			n.perGas = 55 * time.Nanosecond
			var clock step.Clock
			clock.Advance(n.now)
			n.repeat(hop, func() { clock.Advance(n.now) })
			random := rand.New(rand.NewPCG(1, 1))
			var all []*hedger
			for range 2000 {
				h := &hedger{n: n, clock: &clock, tx: n.newAccount().call(0, dearMint, nil), random: random, open: map[*gateway]bool{}}
				h.tryAfter(0)
				all = append(all, h)
				n.pass(10 * ms)
			}
			began := n.now
			for ; len(all) > 0 && n.now-began < 45*time.Second; n.pass(time.Second) {
				all = slices.DeleteFunc(all, func(h *hedger) bool { return h.isDone })
			}
			t.Logf("after %v: %+v", n.now-began, n.counts())
			atMost(n, "transactions that are still open", len(all), 0)
		})
	}
}
