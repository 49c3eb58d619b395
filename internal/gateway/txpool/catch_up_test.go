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

// One client sends 40% of its quota to the first gateway, where a fault holds that up, and 20% to the second.
func TestNoKindOfBacklogGetsAnythingRefusedAtAnotherGateway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		dataBytes     int
		gatewayPauses bool
	}{"large transactions": {18_000, false}, "a paused gateway's sockets": {0, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := startAlone(t, setup{gateways: 2})
				first, second, gas := n.gateways[0], n.gateways[1], uint64(21_000+10*c.dataBytes)
				first.meter = quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
				second.meter, first.payer.GasPerSecond = first.meter, 1_000_000
				var all []*submission
				send := func(g *gateway, group entry.Group, gas uint64, data []byte) {
					sender := n.newAccount()
					for placement.ByHash(sender.address(), groups) != 0 {
						sender = n.newAccount()
					}
					all = append(all, g.takeFrom(keyless, sender.withGas(gas, new(addressIn(group, n.newName())), data)))
				}
				for step, due := 0, n.now; n.now < 35*time.Second; step++ {
					isFaulty := n.now > time.Second && n.now < 11*time.Second
					n.down[1] = isFaulty && !c.gatewayPauses
					for ; due <= n.now && !(isFaulty && c.gatewayPauses); due += time.Duration(gas) * time.Second / 400_000 {
						first.unread = n.now - due
						send(first, 1, gas, make([]byte, c.dataBytes))
					}
					if step%21 == 0 {
						send(second, 0, 21_000, nil)
					}
					n.pass(5 * ms)
					time.Sleep(5 * ms) // for the meter
				}
				for _, s := range all {
					s.runs(promptly)
				}
			})
		})
	}
}

// Wallets send 42% of the quota. What waited for the group takes seconds to get its gas, but what comes afterwards must not.
func TestANewCallDoesNotWaitForTheGasOfABacklog(t *testing.T) {
	t.Parallel()
	for _, wallets := range []int{1, 5, 500} {
		t.Run(fmt.Sprint(wallets, " wallets"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const returns = 11 * time.Second
				n := startAlone(t, setup{})
				g := n.gateways[0]
				g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
				var all []*submission
				for step := 0; n.now < 25*time.Second; step++ {
					if n.down[1] = n.now > time.Second && n.now < returns; step%10 == 0 {
						all = append(all, g.takeFrom(fmt.Sprintf("10.0.%d.%d", len(all)%wallets/256, len(all)%wallets%256), n.newAccount().withGas(21_000, new(addressIn(1, n.newName())), nil)))
					}
					n.pass(5 * ms)
					time.Sleep(5 * ms) // for the meter
				}
				longest := map[bool]time.Duration{}
				for _, s := range all {
					s.runs(promptly)
					isNew := s.sentAt > returns
					longest[isNew] = max(longest[isNew], s.sentAt+s.took-max(s.sentAt, returns))
				}
				t.Logf("after the return, the backlog waited for %v, and a new call for %v", longest[false], longest[true])
				atMost(n, "a new call's wait", longest[true], 500*ms)
			})
		})
	}
}
