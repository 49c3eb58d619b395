package quota

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
)

// wallet returns one of many IP addresses.
func wallet(i int) string { return fmt.Sprintf("10.%d.%d.%d", i>>16, byte(i>>8), byte(i)) }

// sharedQuotas runs a test on each kind of quota that keyless clients of dapp may share.
func sharedQuotas(t *testing.T, gateways int, quota cluster.Quota, test func(*testing.T, *network)) {
	t.Run("anonymous", func(t *testing.T) { test(t, newNetwork(gateways, quota)) })
	t.Run("sponsored", func(t *testing.T) {
		n := newNetwork(gateways, cluster.Quota{})
		n.change(t, protocol.TeamChange{Name: "a", Add: true, GasPerSecond: &quota.GasPerSecond, StateBytes: &quota.StateBytes, Sponsor: []common.Address{dapp}})
		test(t, n)
	})
}

func TestGreedyAddressesShareTheGasThatOthersLeave(t *testing.T) {
	t.Parallel()
	const quota, seconds, transfer = 10_000_000, 200, 50_000
	for _, c := range []struct {
		gateways int
		gas      []int64 // of each stranger's transactions
	}{
		{1, []int64{100_000}},
		{1, []int64{limits.TxGas}},
		{3, []int64{limits.TxGas}},
		{3, []int64{50_000, 100_000, 500_000, 2_000_000}},
		{1, slices.Repeat([]int64{100_000}, 10)},
	} {
		sharedQuotas(t, c.gateways, cluster.Quota{GasPerSecond: quota, StateBytes: cluster.Unlimited}, func(t *testing.T, n *network) {
			taken, total := make([]int64, len(c.gas)), int64(0)
			for ; n.ms < seconds*1000; n.tick() {
				// Each stranger tries each gateway a hundred times a second. Twenty wallets a second use a tenth of the quota.
				for i := int(n.ms % 10); i < len(c.gas); i += 10 {
					for range c.gateways {
						if n.runs(fmt.Sprint("192.0.2.", i), &dapp, use{gas: c.gas[i]}) {
							taken[i] += c.gas[i]
							total += c.gas[i]
						}
					}
				}
				if n.ms%50 == 0 {
					total += transfer
					if refusal := n.send(wallet(int(n.ms%7)), &dapp, use{gas: transfer}, use{gas: transfer}); refusal != "" {
						t.Fatalf("%+v: after %d ms a wallet got %q", c, n.ms, refusal)
					}
				}
			}
			if used := float64(total) / (quota * seconds); used < 0.95 || used > 1.05 {
				t.Errorf("%+v: all together took %.3f of the quota", c, used)
			}
			if float64(slices.Max(taken)) > 1.2*float64(slices.Min(taken)) {
				t.Errorf("%+v: the strangers got %v", c, taken)
			}
		})
	}
}

func TestManyAddressesAreHeldToTheQuotaOfGas(t *testing.T) {
	t.Parallel()
	const quota, seconds, gas = 10_000_000, 60, 100_000
	sharedQuotas(t, 2, cluster.Quota{GasPerSecond: quota, StateBytes: cluster.Unlimited}, func(t *testing.T, n *network) {
		taken := 0
		for ; n.ms < seconds*1000; n.tick() {
			if n.runs(wallet(int(n.ms)), &dapp, use{gas: gas}) {
				taken += gas
			}
		}
		if used := float64(taken) / (quota * seconds); used < 0.95 || used > 1.1 {
			t.Errorf("they took %.3f of the quota", used)
		}
	})
}

func TestOneAddressCannotUseUpTheState(t *testing.T) {
	t.Parallel()
	const quota, seconds = 64 << 20, 30
	newWallet := use{gas: 1, growth: entry.Growth{Permanent: 100}}
	for name, c := range map[string]struct {
		expected use
		most     float64 // of the quota
	}{
		"openly":            {storing(10_000), 0.55},
		"past a prediction": {use{gas: 1}, 0.65},
	} {
		sharedQuotas(t, 3, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: quota}, func(t *testing.T, n *network) {
			taken, last := 0, ""
			for ; n.ms < seconds*1000; n.tick() {
				if last = n.send(stranger, &dapp, c.expected, storing(10_000)); last == "" {
					taken += 10_000
				}
				// There are far more wallets than the sequencers keep counts for.
				if n.ms%3 == 0 && !n.runs(wallet(int(n.ms)), &dapp, newWallet) {
					t.Fatalf("%s: after %d ms a new wallet was refused", name, n.ms)
				}
				if n.ms == seconds*1000/2 { // the gateways restart
					n.syncAll()
					for i := range n.meters {
						n.meters[i] = n.newMeter()
					}
				}
			}
			if share := float64(taken) / quota; share < 0.45 || share > c.most || !strings.Contains(last, "has had its share of the state") {
				t.Errorf("%s: the stranger took %.3f of the quota, and then got %q", name, share, last)
			}
		})
	}
}

func TestAnAddressGetsItsShareBackWhenItsStateIsCleared(t *testing.T) {
	sharedQuotas(t, 2, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 10_000}, func(t *testing.T, n *network) {
		n.change(t, protocol.TeamChange{Name: "keeper", Add: true})
		for _, clearer := range []string{stranger, "keeper", wallet(1), "keeper"} {
			for i := range 6 {
				if got := n.runs(stranger, &dapp, storing(1000)); got != (i < 5) {
					t.Fatalf("before %s clears: transaction %d was admitted: %v", clearer, i, got)
				}
				n.syncAll()
			}
			if !n.runs(clearer, &dapp, storing(-5000)) {
				t.Fatalf("%s may not clear", clearer)
			}
			n.syncAll()
		}
	})
}

// The stranger fills a sponsored contract, and empties it by way of another, which the anonymous team pays for.
func TestClearingOnAnotherQuotaEarnsAnAddressNothing(t *testing.T) {
	const quota = 64 << 20
	n := newNetwork(1, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: quota})
	n.change(t, protocol.TeamChange{Name: "a", Add: true, Sponsor: []common.Address{dapp}})
	other := common.Address{1}
	exchange := storing(-100_000)
	exchange.growth.Clearable = append(exchange.growth.Clearable, entry.ContractBytes{Contract: other, Bytes: 100_000})
	for range 1000 {
		n.runs(stranger, &dapp, storing(100_000))
		n.runs(stranger, &other, exchange)
		n.syncAll()
	}
	if !n.runs(wallet(1), &other, use{gas: 1, growth: entry.Growth{Permanent: quota / 10}}) {
		t.Errorf("the stranger has left no room: the account is %+v", n.total(t, cluster.Anonymous))
	}
}

func TestAnAddressWhoseShareOthersHaveShrunkMayStillUseAndClearItsState(t *testing.T) {
	sharedQuotas(t, 1, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 20}, func(t *testing.T, n *network) {
		for i, bytes := range []int64{500_000, 250_000, 100_000} {
			if n.syncAll(); !n.runs(wallet(i), &dapp, storing(bytes)) {
				t.Fatalf("wallet %d is refused its share", i)
			}
		}
		n.syncAll()
		for _, bytes := range []int64{100, 0, -10_000} {
			if got := n.runs(wallet(0), &dapp, storing(bytes)); got != (bytes <= 0) {
				t.Errorf("a transaction that adds %d bytes was admitted: %v", bytes, got)
			}
		}
	})
}

func TestAnAddressGetsItsShareBackBesideItsSponsorsOwnState(t *testing.T) {
	known.Bug(t, 466).FailsWith("has had its share of the state")
	n := newNetwork(1, cluster.Quota{})
	n.change(t, protocol.TeamChange{Name: "a", Add: true, StateBytes: new(int64(100_000)), Sponsor: []common.Address{dapp}})
	n.runs("a", &dapp, storing(55_000))
	for round := range 100 {
		if refusal := n.send(stranger, &dapp, storing(1000), storing(1000)); refusal != "" {
			t.Fatalf("in round %d, a wallet that holds nothing got %q", round, refusal)
		}
		n.runs("a", &dapp, storing(-1000))
		n.syncAll()
	}
}

// A wallet overwrites a slot that a keeper has just cleared, and so adds what nobody expected.
func TestAnAddressPastItsShareIsStoppedOnlyForAddingMuchMore(t *testing.T) {
	sharedQuotas(t, 1, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 20}, func(t *testing.T, n *network) {
		for i, bytes := range []int64{500_000, 250_000, 100_000} {
			n.runs(wallet(i), &dapp, storing(bytes))
			n.syncAll()
		}
		races := 0
		for ; races < 1000 && n.send(wallet(0), &dapp, storing(0), storing(100)) == ""; races++ {
			n.syncAll()
		}
		if races < 30 || races > 50 {
			t.Errorf("it was stopped after %d unexpected slots", races)
		}
	})
}

func TestOneAddressGetsOneShareThroughAllGateways(t *testing.T) {
	const quota, gateways = 1 << 20, 4
	sharedQuotas(t, gateways, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: quota}, func(t *testing.T, n *network) {
		for _, m := range n.meters {
			m.countGateways(gateways)
		}
		taken := 0
		for ; n.ms < 10_000; n.tick() {
			for range 20 {
				if n.runs(stranger, &dapp, storing(5000)) {
					taken += 5000
				}
			}
		}
		if share := float64(taken) / quota; share < 0.45 || share > 0.65 {
			t.Errorf("it took %.2f of the quota", share)
		}
	})
}

// The first never ends, as behind a group that is down, so the accounts never get it.
func TestStateThatLingersHoldsUpNoOtherTransactionOfItsAddress(t *testing.T) {
	sharedQuotas(t, 1, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 60_000}, func(t *testing.T, n *network) {
		n.meters[0].countGateways(3)
		if _, refusal := n.meters[0].admit(stranger, &dapp, storing(5500)); refusal != nil {
			t.Fatal(refusal)
		}
		for range 3 {
			n.ms += stakeAge.Milliseconds()
			n.syncAll()
			if refusal := n.send(stranger, &dapp, storing(100), storing(100)); refusal != "" {
				t.Fatalf("one slot got %q", refusal)
			}
			if n.runs(stranger, &dapp, storing(5000)) {
				t.Fatal("it got further ahead of the accounts than its gateway's part")
			}
		}
	})
}

func TestAnAddressThatHasLostManyRacesMayStillClearItsState(t *testing.T) {
	known.Bug(t, 465).FailsWith("has had its share of the state")
	n := newNetwork(1, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 20})
	for i, bytes := range []int64{500_000, 250_000, 100_000} {
		n.runs(wallet(i), &dapp, storing(bytes))
		n.syncAll()
	}
	for range 50 {
		n.send(wallet(0), &dapp, storing(0), storing(100))
		n.syncAll()
	}
	if refusal := n.send(wallet(0), &dapp, storing(-10_000), storing(-10_000)); refusal != "" {
		t.Error(refusal)
	}
}

// Each takes the spare gas that it sees, before it has heard of the others'.
func TestBacklogsAtFourGatewaysGetNothingRefusedAtAFifth(t *testing.T) {
	known.Bug(t, 463).FailsWith("is over its quota")
	n, call := newNetwork(5, cluster.Quota{}), use{gas: 21_000, tx: &evm.Tx{Message: evm.Message{To: &dapp}}}
	n.change(t, protocol.TeamChange{Name: "a", Add: true, GasPerSecond: new(int64(1_000_000))})
	all := n.meters
	for i, m := range all[:4] {
		for n.meters = all[i : i+1]; m.HasSpareGas("a", call.tx) && n.runs("a", &dapp, call); {
		}
	}
	n.meters = all[4:]
	n.syncAll()
	if refusal := n.send("a", &dapp, call, call); refusal != "" {
		t.Error(refusal)
	}
}

func TestAGreedyKeyLeavesItsTeamsWalletsSomeGas(t *testing.T) {
	known.Bug(t, 518).FailsWith("no wallet got any gas")
	n := newNetwork(2, cluster.Quota{})
	n.change(t, protocol.TeamChange{Name: "a", Add: true, GasPerSecond: new(int64(1_000_000)), Sponsor: []common.Address{dapp}})
	for ; n.ms < 60_000; n.tick() {
		n.runs("a", &dapp, use{gas: 100_000})
		if n.ms > 0 && n.ms%103 == 0 && n.runs(wallet(int(n.ms)), &dapp, use{gas: 21_000}) {
			return
		}
	}
	t.Error("no wallet got any gas")
}
