package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

func TestAGapIsRefusedAsSoonBesideOtherSendersBacklog(t *testing.T) {
	for _, flooder := range []string{"another", "client"} {
		t.Run("of "+flooder, func(t *testing.T) {
			n := startDear(t, 2)
			flood := n.burst(flooder, 500, dearMint, nil)
			n.pass(2 * time.Second)
			n.gateways[0].take(n.newAccount().into(0, 1)).isRefused(6*time.Second, "nonce too high")
			if unanswered(flood) == 0 {
				t.Fatal("the backlog had ended")
			}
		})
	}
}

// The gateway with the later nonce has no trouble of its own.
func TestALaterNonceWaitsWhileAnotherGatewayMayHaveTheMissingOne(t *testing.T) {
	for name, holdUp := range map[string]func(g *gateway, isOn bool){
		"it waits for its quota": func(g *gateway, isOn bool) {
			if g.quota = nil; isOn {
				g.quota = protocol.Postponed
			}
		},
		"it is unchecked": func(g *gateway, isOn bool) { g.holdAnswers[coreWork] = isOn },
		"it is told to try again": func(g *gateway, isOn bool) {
			if g.quota = nil; isOn {
				g.quota = &protocol.Refusal{Message: "over the quota", Retry: true}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{gateways: 2})
			a := n.newAccount()
			holdUp(n.gateways[0], true)
			missing, later := a.into(0, 0), n.gateways[1].take(a.into(0, 1))
			for range 4 {
				n.gateways[0].take(missing)
				n.pass(3 * time.Second)
			}
			holdUp(n.gateways[0], false)
			n.gateways[0].take(missing)
			later.runs(time.Second)
		})
	}
}
