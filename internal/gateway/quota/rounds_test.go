package quota

import (
	"testing"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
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
