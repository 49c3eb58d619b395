package quota

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The sequencers compare a round's reports with its submissions, once they hear no more of it.
func TestARoundIsReportedUntilItsLastAdmissionHasEnded(t *testing.T) {
	const client = "192.0.2.1"
	m, tx := NewMeter(cluster.NoQuota), new(evm.Tx)
	charge, _ := m.admit(client, nil, use{gas: 1000, tx: tx})
	payer := m.Charged(client, tx)
	for i := range 3 {
		if i == 2 {
			charge(&entry.Outcome{Verdict: entry.Committed, GasUsed: 1000})
		}
		m.listAdmitted()
		if report := m.takeUnsent(); len(report) != 1 || report[0].Team != payer.Team || report[0].Round != payer.Round {
			t.Fatalf("report %d is %+v, and the payer %+v", i, report, payer)
		}
	}
	if m.listAdmitted(); m.takeUnsent() != nil || m.Charged(client, tx) == payer {
		t.Error("the round goes on")
	}
}

// runOn admits a transaction, and returns the function that ends it. own says whether this gateway's attempt is the log's first.
func (n *network) runOn(t *testing.T, m *Meter, client string, u use, own bool) (end func()) {
	u.tx = new(evm.Tx)
	charge, refusal := m.admit(client, nil, u)
	if refusal != nil {
		t.Fatal(refusal.Message)
	}
	payer := m.Charged(client, u.tx)
	if own {
		n.registry.Placed(payer, n.ms)
	}
	return func() {
		if own {
			n.registry.Settled(payer, uint64(u.gas), &u.growth, n.ms)
		}
		charge(&entry.Outcome{Verdict: entry.Committed, GasUsed: uint64(u.gas), Growth: u.growth})
	}
}

// report lets the time between two reports pass, and makes one as Run does. It returns how many parts that had.
func (n *network) report(m *Meter) int {
	n.ms, n.reports = n.ms+syncInterval.Milliseconds(), n.reports+1
	m.listAdmitted()
	parts := m.takeUnsent()
	n.registry.Report(&protocol.UsageReport{Gateway: fmt.Sprint(m.life), Life: m.life, Number: n.reports, Teams: parts}, n.ms)
	n.registry.Correct(n.ms, func(gateway string) bool { return gateway != "" })
	m.update(n.registry.Read(&protocol.TeamsRequest{After: m.knownVersion()}, n.ms))
	return len(parts)
}

func TestATeamThatNeverPausesIsCorrected(t *testing.T) {
	for _, lingering := range []int{1, 3, 4 * maxRounds} { // how many reports each transaction outlasts
		n := newNetwork(1, cluster.NoQuota)
		m := n.meters[0]
		n.runOn(t, m, stranger, storing(100), false)() // another gateway's attempt was the first
		var underWay []func()
		const count = 200
		for range count {
			if underWay = append(underWay, n.runOn(t, m, stranger, storing(100), true)); len(underWay) > lingering {
				underWay[0]()
				underWay = underWay[1:]
			}
			if parts := n.report(m); parts > maxRounds {
				t.Fatalf("a report has %d parts", parts)
			}
		}
		want := protocol.Usage{Transactions: int64(count - lingering), Gas: count, StateBytes: 100 * count}
		if got := m.teams[cluster.Anonymous].total; got != want {
			t.Errorf("with %d under way the account has %+v, want %+v", lingering, got, want)
		}
	}
}

func TestATransactionThatIsAdmittedAgainKeepsItsPayer(t *testing.T) {
	n, tx := newNetwork(1, cluster.NoQuota), new(evm.Tx)
	m := n.meters[0]
	earlier, _ := m.admit(stranger, nil, use{gas: 1000, tx: tx})
	payer := m.Charged(stranger, tx)
	for range 3 {
		n.report(m)
		charge, _ := m.admit(stranger, nil, use{gas: 1000, tx: tx})
		if earlier(nil); m.Charged(stranger, tx) != payer {
			t.Fatalf("the payer went from %+v to %+v", payer, m.Charged(stranger, tx))
		}
		earlier = charge
	}
	earlier(nil)
	if n.report(m); len(m.teams[cluster.Anonymous].open)+len(m.teams[cluster.Anonymous].seats) > 0 {
		t.Errorf("this is left: %+v", m.teams[cluster.Anonymous].rounds)
	}
}

// An IP address's debt of gas and its state must be what they would have been without the fault.
func TestDebtsAndSharesAreCorrected(t *testing.T) {
	const other = "192.0.2.2"
	dear := storing(3000)
	dear.gas = 100_000
	after := func(fault string) protocol.Account {
		n := newNetwork(2, cluster.Quota{GasPerSecond: 1000, StateBytes: 10_000})
		first, second := n.meters[0], n.meters[1]
		n.runOn(t, first, stranger, dear, true)()
		n.runOn(t, second, other, storing(1000), true)()
		if fault == "charged twice" {
			n.runOn(t, second, other, dear, false)()
		}
		for i := range 20 {
			if n.report(second); fault == "killed" || fault == "paused" && i < 10 {
				n.ms += syncInterval.Milliseconds()
			} else {
				n.report(first)
			}
		}
		return n.registry.Read(&protocol.TeamsRequest{}, n.ms).Accounts[0]
	}
	want := after("")
	for _, fault := range []string{"charged twice", "killed", "paused"} {
		got := after(fault)
		// A debt that is posted late has had less time to drain.
		late := got.GasDebt.ByIP[stranger] - want.GasDebt.ByIP[stranger]
		if got.Total != want.Total || !maps.Equal(got.StateByIP, want.StateByIP) || got.GasDebt.Total() != got.GasDebt.ByIP[stranger] || late < 0 || late > 3000 {
			t.Errorf("%s: the account is %+v, want %+v", fault, got, want)
		}
	}
}

// Two teams each fill and clear slots of their own in one contract, through any gateways. Reports come in another order than the transactions ran.
func TestACreditThatIsReportedBeforeItsChargeDoesNotGoAstray(t *testing.T) {
	for seed := range uint64(50) {
		n, random := newNetwork(3, cluster.NoQuota), rand.New(rand.NewPCG(seed, 0))
		held := map[string]int64{}
		for _, team := range []string{"a", "b"} {
			n.change(t, protocol.TeamChange{Name: team, Add: true})
		}
		for range 300 {
			m, team, bytes := n.meters[random.IntN(3)], []string{"a", "b"}[random.IntN(2)], int64(100)
			if held[team] > 0 && random.IntN(5) < 3 {
				bytes = -100
			}
			held[team] += bytes
			if n.runOn(t, m, team, storing(bytes), true)(); random.IntN(4) == 0 {
				n.report(n.meters[random.IntN(3)])
			}
		}
		for i := range 12 {
			n.report(n.meters[i%3])
		}
		for team, want := range held {
			if got := n.total(t, team).StateBytes; got != want {
				t.Fatalf("seed %d: team %s has %d bytes, want %d", seed, team, got, want)
			}
		}
	}
}
