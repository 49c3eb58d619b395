package order_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// Each transaction is charged once, wherever it was when the teams were exported and when the log ended.
func TestARecoveryChargesForWhatWasUnderWay(t *testing.T) {
	file := &cluster.File{Groups: 1}
	m, l, wallMs := order.New(file), ledger.New(file), int64(0)
	apply := func(request *protocol.SubmitRequest) *entry.Batch {
		wallMs += 100
		batch, _ := m.Apply(&protocol.Proposal{WallMs: wallMs, Requests: []*protocol.SubmitRequest{request}})
		return batch
	}
	growth := entry.Growth{Permanent: 1, Clearable: []entry.ContractBytes{{Contract: common.Address{9}, Bytes: 100}}}
	place := func(sender byte, team string) *entry.Entry {
		attempt := entry.Attempt{Hash: common.Hash{sender}, Sender: common.Address{sender}}
		return apply(&protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: attempt, Payer: protocol.Payer{Team: team}}}}).Entries[0]
	}
	settle := func(e *entry.Entry, verdict entry.Verdict) {
		apply(&protocol.SubmitRequest{Settled: []entry.Settlement{{Position: e.Position, Sender: e.Sender, Verdict: verdict, GasUsed: 1000}}, Grown: []entry.Growth{growth}})
	}
	expect := func(transactions int64) {
		t.Helper()
		want := protocol.Usage{Transactions: transactions, Gas: 1000 * transactions, StateBytes: 101 * transactions}
		if got := m.Teams(&protocol.TeamsRequest{}).Accounts[1].Total; got != want {
			t.Errorf("the account has %+v, want %+v", got, want)
		}
	}
	apply(&protocol.SubmitRequest{Team: &protocol.TeamChange{Name: "a", Add: true}})
	settled, unsettled, void := place(1, "a"), place(2, "a"), place(3, "a")
	settle(settled, entry.Committed)
	settle(void, entry.Void)
	export := m.ExportTeams()()
	adopted, later, unfinished := place(3, ""), place(4, "a"), place(5, "a")

	recount, err := order.NewRecount(export, export)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range []*entry.Entry{settled, unsettled, void, adopted, later, unfinished} {
		verdict := entry.Committed
		if e == void || e == unfinished {
			verdict = entry.Void
		}
		if l.Add(e, verdict); e.Position > export.Position || slices.Contains(export.Unsettled, e.Position) {
			recount.Charge(e, verdict, 1000, &growth)
		}
	}
	l.EndBlock(m.Head())
	if m, err = order.Resume(file, l, recount.Export(l.Head.Position)); err != nil {
		t.Fatal(err)
	}
	expect(4)
	settle(place(5, ""), entry.Committed)
	expect(5)
}
