package quota

import (
	"context"
	"strings"
	"testing"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The gateway may learn a transaction's outcome before the log has its settlement, and read the accounts at any moment.
func TestAGatewayCountsItsOwnTransactionOnce(t *testing.T) {
	n := newNetwork(1, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "a", Add: true, StateBytes: new(int64(1000))})
	m, tx := n.meters[0], &evm.Tx{Message: evm.Message{To: &dapp}}
	expect := func(when string, bytes int64) {
		t.Helper()
		if got := n.total(t, "a").StateBytes; got != bytes || n.runs("a", &dapp, storing(1001-bytes)) {
			t.Errorf("%s the gateway counts %d bytes, want %d and no room beyond the quota", when, got, bytes)
		}
	}
	charge, _ := m.admit("a", &dapp, storing(900))
	expect("before it has a position", 900)
	n.position, n.unsettled = 1, []entry.Position{1}
	o := &entry.Outcome{Position: 1, Verdict: entry.Committed, GasUsed: 1, Growth: storing(700).growth}
	charge(o)
	expect("before it is settled", 700)
	n.settle(m.Charged("a", tx), tx, o)
	n.unsettled = nil
	expect("once it is settled", 700)
	if len(m.charges) > 0 {
		t.Error("the meter keeps a charge that the account has")
	}
}

// Their group is down, so the first transactions do not end. They fill the bucket once, and not at each reading of the accounts.
func TestTransactionsThatLingerDoNotUseUpTheGas(t *testing.T) {
	const quota, gas, seconds = 1_000_000, 50_000, 30
	n := newNetwork(1, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "a", Add: true, GasPerSecond: new(int64(quota))})
	for {
		if _, refusal := n.meters[0].admit("a", &dapp, use{gas: gas}); refusal != nil {
			break
		}
	}
	taken := 0
	for ; n.ms < seconds*1000; n.tick() {
		if n.runs("a", nil, use{gas: gas}) {
			taken += gas
		}
	}
	if share := float64(taken) / (quota * seconds); share < 0.95 || share > 1.1 {
		t.Errorf("the team's other transactions took %.2f of its quota", share)
	}
}

// The credit has to come from a host. The gateway must neither refuse for good before that, nor take it for granted.
func TestATransactionWaitsForTheCreditOfWhatItsTeamHasJustCleared(t *testing.T) {
	for _, owner := range []string{"a", "b"} {
		n := newNetwork(1, cluster.NoQuota)
		n.change(t, protocol.TeamChange{Name: "a", Add: true, StateBytes: new(int64(100))})
		n.change(t, protocol.TeamChange{Name: "b", Add: true})
		n.runs("a", &dapp, storing(100))
		if owner == "b" {
			n.runs("b", &dapp, storing(100))
		}
		n.runs("a", &dapp, storing(-100))
		n.creditsFromMs = 2 * protocol.StandbyCreditsEvery.Milliseconds() // the group's first replica is down
		next := storing(100)
		next.tx = new(evm.Tx)
		answer := n.send("a", &dapp, next, next)
		for ; answer == protocol.Postponed.Message && n.ms < 10_000; answer = n.send("a", &dapp, next, next) {
			n.tick()
			n.runs("a", &dapp, use{gas: 1, growth: entry.Growth{Clearable: []entry.ContractBytes{{Bytes: -100}}}}) // of the genesis
		}
		if n.ms == 0 || owner == "a" && answer != "" || owner == "b" && !strings.Contains(answer, "no room") {
			t.Errorf("the slot was team %s's, and after %d ms the answer is %q", owner, n.ms, answer)
		}
	}
}

// One report is on its way as the gateway is stopped, and more has been refused since.
func TestAGatewayThatStopsReportsAllItsRefusals(t *testing.T) {
	n := newNetwork(1, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "a", Add: true, GasPerSecond: new(int64(0))})
	r := reporter{meter: n.meters[0], report: protocol.RefusalReport{Life: 2}}
	r.deliver = func(context.Context, *protocol.RefusalReport) error { return context.Canceled }
	n.runs("a", nil, use{gas: 1})
	if r.send(t.Context()) == nil {
		t.Fatal("the first report was answered")
	}
	n.runs("a", nil, use{gas: 1})
	r.deliver = func(_ context.Context, report *protocol.RefusalReport) error {
		n.registry.CountRefusals(report, n.ms)
		return nil
	}
	r.finish(t.Context())
	n.meters[0] = n.newMeter()
	if refused := n.total(t, "a").Refused; refused != 2 {
		t.Errorf("the account has %d refusals of 2", refused)
	}
}
