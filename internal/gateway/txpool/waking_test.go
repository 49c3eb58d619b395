package txpool_test

import (
	"errors"
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
)

// refuseInPause has the second gateway refuse a copy of what the first holds, while that is paused.
func (n *network) refuseInPause(s *submission) {
	n.gateways[0].paused, n.gateways[1].quota = true, &protocol.Refusal{Message: "over the quota", Retry: true}
	n.pass(time.Second)
	n.gateways[1].take(s.request.Tx).isRefused(time.Second, "quota")
	n.gateways[0].paused, n.toldRefused = false, append(n.toldRefused, s.request.Tx.Hash)
}

func TestAGatewayThatWakesSubmitsNothingThatAnotherHasRefused(t *testing.T) {
	for name, awaited := range map[string]topic{"a core": coreWork, "a witness": others} {
		t.Run("it waited for "+name, func(t *testing.T) {
			n := start(t, setup{gateways: 2})
			g := n.gateways[0]
			g.holdAnswers[awaited] = true
			refused, other := g.take(n.newAccount().into(0, 0)), g.take(n.newAccount().into(0, 0))
			n.pass(promptly)
			n.refuseInPause(refused)
			g.holdAnswers[awaited] = false
			other.runs(time.Second)
			if refused.await(time.Second); !errors.Is(refused.err, txpool.ErrRefusedElsewhere) || len(refused.attempts()) > 0 {
				t.Fatalf("the earlier copy got %v, and has %d attempts", refused.err, len(refused.attempts()))
			}
			g.take(refused.request.Tx).runs(promptly)
			n.isLeftEmpty()
		})
	}
}

func TestAResendAfterARefusalRunsAtTheGatewayThatHasWoken(t *testing.T) {
	n := start(t, setup{gateways: 2})
	g := n.gateways[0]
	g.holdAnswers[others] = true
	first := g.take(n.newAccount().into(0, 0))
	n.pass(promptly)
	n.refuseInPause(first)
	n.pass(promptly)
	again := g.take(first.request.Tx)
	g.holdAnswers[others] = false
	again.runs(time.Second)
}

func TestAResendAfterARefusalRunsThoughItsGatewayThenPauses(t *testing.T) {
	n := start(t, setup{gateways: 2})
	g, tx := n.gateways[0], n.newAccount().into(0, 0)
	n.gateways[1].quota = &protocol.Refusal{Message: "over the quota", Retry: true}
	n.gateways[1].take(tx).isRefused(time.Second, "quota")
	n.toldRefused, g.holdAnswers[others] = append(n.toldRefused, tx.Hash), true
	again := g.take(tx)
	n.pass(promptly)
	g.paused = true
	n.pass(time.Second)
	g.paused, g.holdAnswers[others] = false, false
	again.runs(time.Second)
}

// fillQueue holds the cores, and has a client's next transactions go to its inbox.
func (g *gateway) fillQueue() {
	g.holdAnswers[coreWork] = true
	for range txpool.ShortQueue + 100*cores {
		g.take(g.n.newAccount().into(0, 0))
		g.flush()
	}
}

func TestAGatewayThatWakesSubmitsNothingFromItsInboxThatAnotherHasRefused(t *testing.T) {
	for name, isSentAgain := range map[string]bool{"it is dropped": false, "unless its client sends it again": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{gateways: 2})
			g := n.gateways[0]
			g.fillQueue()
			s := g.take(n.newAccount().into(0, 0))
			if isHeld := g.mayRun(s.tx.Hash); !g.IsInInbox(s.tx.Hash) || !isHeld {
				t.Fatalf("it is in the inbox: %v, and the gateway owns up to it: %v", g.IsInInbox(s.tx.Hash), isHeld)
			}
			n.refuseInPause(s)
			n.pass(promptly)
			if g.holdAnswers[coreWork] = false; isSentAgain {
				g.take(s.tx).runs(time.Second)
			} else if s.await(time.Second); !errors.Is(s.err, txpool.ErrRefusedElsewhere) || len(s.attempts()) > 0 {
				t.Fatalf("it got %v, and has %d attempts", s.err, len(s.attempts()))
			}
		})
	}
}

// startHandOver returns a transaction that has left its home, and the shard that has yet to take it.
func startHandOver(t *testing.T) (n *network, s *submission, owner *gateway) {
	n = start(t, setup{gateways: 2, areShards: true})
	a := n.newAccount()
	owner, home := n.gateways[n.shards.Owner(a.address())], n.gateways[1-n.shards.Owner(a.address())]
	owner.paused = true
	s = home.take(a.into(0, 0))
	if n.pass(promptly); home.Status().Jobs+owner.Status().Jobs > 0 {
		t.Fatal("it is not between the shards")
	}
	return n, s, owner
}

func TestAGatewayThatWakesSubmitsNothingFromAHandOverThatAnotherHasRefused(t *testing.T) {
	n, s, owner := startHandOver(t)
	n.pass(time.Second)
	n.toldRefused, n.lastRefusals[s.tx.Hash] = append(n.toldRefused, s.tx.Hash), n.now
	owner.clock.Advance(n.now)
	owner.Flush() // it finds that it was paused before it takes the job
	owner.paused = false
	if s.await(time.Second); !errors.Is(s.err, txpool.ErrRefusedElsewhere) || len(s.attempts()) > 0 {
		t.Fatalf("it got %v, and has %d attempts", s.err, len(s.attempts()))
	}
}

// Each shard is asked at the worst moment: the owner before the transaction has come, and its home after it has left.
func TestAGatewayOwnsUpToACopyThatIsBetweenItsShards(t *testing.T) {
	n := start(t, setup{gateways: 2, areShards: true})
	a := n.newAccount()
	home := n.gateways[1-n.shards.Owner(a.address())]
	home.holdAnswers[coreWork], n.stalled = true, true
	n.send(promptly+4*hop, nil, func() { home.paused = false }) // first of all that waits for it
	s := home.take(a.into(0, 0))
	n.pass(promptly)
	home.paused, home.holdAnswers[coreWork] = true, false
	if !home.mayRun(s.tx.Hash) {
		t.Error("no shard knows of it")
	}
}

func TestAGatewayOwnsUpToAResendThatWaitsForItsOriginal(t *testing.T) {
	n, _, last := startBacklogs(t)
	second := n.gateways[1]
	resend := second.take(last.tx)
	if !second.mayRun(last.tx.Hash) || resend.answered || second.Pending(last.tx.Hash) != nil {
		t.Error("the resend has no job, but would get one if its original were refused")
	}
}
