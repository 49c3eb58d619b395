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
