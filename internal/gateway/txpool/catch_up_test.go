package txpool_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

func TestABacklogWaitsForTheQuotaOfGasThatWentUnused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := startAlone(t, setup{})
		g := n.gateways[0]
		g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
		pass := func(d time.Duration) {
			n.pass(d)
			time.Sleep(d) // for the meter
		}
		send := func() *submission {
			return g.takeFrom(keyless, n.newAccount().withGas(21_000, new(addressIn(1, n.newName())), nil))
		}
		var all []*submission
		for n.now < 70*time.Second { // at 42% of the quota
			n.down[1] = n.now > time.Second && n.now < 11*time.Second
			all = append(all, send())
			pass(50 * ms)
		}
		for _, s := range all {
			s.runs(promptly)
		}

		for range 200 {
			all = append(all, send())
		}
		if pass(time.Second); !slices.ContainsFunc(all, func(s *submission) bool { return s.refusal() != nil }) {
			t.Error("a burst of four times the quota got no refusal afterwards")
		}
	})
}

// The one meter stands for the team's account, which all gateways read.
func TestABacklogAtOneGatewayGetsNothingRefusedAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startAlone(t, setup{gateways: 2})
		meter := quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
		var all []*submission
		for n.now < 35*time.Second { // at 40% of the quota
			n.down[1] = n.now > time.Second && n.now < 21*time.Second
			for i, g := range n.gateways { // each calls another group
				g.meter = meter
				sender := n.newAccount()
				for placement.ByHash(sender.address(), groups) != 0 {
					sender = n.newAccount()
				}
				all = append(all, g.takeFrom(keyless, sender.withGas(21_000, new(addressIn(entry.Group(i), n.newName())), nil)))
			}
			for range 21 { // out of step with the retries
				n.pass(5 * ms)
				time.Sleep(5 * ms) // for the meter
			}
		}
		for _, s := range all {
			s.runs(promptly)
		}
	})
}

func TestOtherPausesGetNoSteadyClientRefusedForGas(t *testing.T) {
	t.Parallel()
	const from, to = time.Second, 11 * time.Second
	for name, gatewayPauses := range map[string]bool{"one sender's first nonce is held up": false, "the gateway pauses": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := startAlone(t, setup{})
				g, sender := n.gateways[0], n.newAccount()
				g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
				var all []*submission
				for due := n.now; n.now < 30*time.Second; n.pass(5 * ms) {
					time.Sleep(5 * ms) // for the meter
					isFaulty := n.now > from && n.now < to
					if isFaulty && gatewayPauses {
						continue
					}
					g.holdQuestions[submissions] = isFaulty
					for ; due <= n.now; due += 50 * ms { // at 42% of the quota
						g.unread = n.now - due
						all = append(all, g.takeFrom(keyless, sender.light(uint64(len(all)), addressIn(1, n.newName()), nil)))
					}
				}
				for _, s := range all {
					s.runs(promptly)
				}
			})
		})
	}
}

// The first is held up after its admission, and leaves its client with a debt but no job.
func TestAClientStillWaitsForGasWhenItsBacklogHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := startAlone(t, setup{})
		g := n.gateways[0]
		g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: 10_000, StateBytes: cluster.Unlimited})
		send := func() *submission {
			return g.takeFrom(keyless, n.newAccount().withGas(21_000, new(addressIn(1, n.newName())), nil))
		}
		g.holdQuestions[submissions] = true
		first := send()
		n.pass(3 * time.Second)
		g.holdQuestions[submissions] = false
		first.runs(5 * time.Second)
		second := send()
		n.pass(time.Second)
		time.Sleep(5 * time.Second) // for the meter
		second.runs(5 * time.Second)
	})
}

// Each call comes from another address, and all draw on one quota. Only the first gateway's calls need the group.
func TestTheBacklogOfAPayersOtherClientsGetsNoWalletRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := startAlone(t, setup{gateways: 2})
		meter := quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
		var all []*submission
		for n.now < 35*time.Second { // at 40% of the quota
			n.down[1] = n.now > time.Second && n.now < 21*time.Second
			for i, g := range n.gateways {
				g.meter = meter
				sender := n.newAccount()
				for placement.ByHash(sender.address(), groups) != 0 {
					sender = n.newAccount()
				}
				wallet := fmt.Sprintf("10.0.%d.%d", len(all)/256, len(all)%256)
				all = append(all, g.takeFrom(wallet, sender.withGas(21_000, new(addressIn(entry.Group(1-i), n.newName())), nil)))
			}
			for range 21 {
				n.pass(5 * ms)
				time.Sleep(5 * ms) // for the meter
			}
		}
		for _, s := range all {
			s.runs(promptly)
		}
	})
}

func TestAClientThatIsCatchingUpGetsGasWhileOthersKeepTheBucketFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // the meter's clock stands still, so nothing drains
		n := startAlone(t, setup{})
		g := n.gateways[0]
		g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
		send := func(client string) *submission {
			return g.takeFrom(client, n.newAccount().withGas(21_000, new(addressIn(1, n.newName())), nil))
		}
		for i := range 60 {
			send(fmt.Sprint("10.0.0.", i)).runs(promptly)
		}
		n.down[1] = true
		heldUp := send(keyless)
		n.pass(6 * time.Second)
		n.down[1] = false
		heldUp.runs(time.Second)
		send(keyless).runs(promptly)
	})
}
