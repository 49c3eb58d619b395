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

// The team sponsors the factory, so it pays for both calls.
func TestARecoveryTellsATeamsOwnCreationsFromThoseThatItHasSponsored(t *testing.T) {
	file, factory := &cluster.File{Groups: 1}, common.Address{9}
	m := order.New(file)
	m.Apply(&protocol.Proposal{Requests: []*protocol.SubmitRequest{{Team: &protocol.TeamChange{Name: "a", Add: true}}}})
	before := m.ExportTeams()()
	m.Apply(&protocol.Proposal{Requests: []*protocol.SubmitRequest{{Team: &protocol.TeamChange{Name: "a", Sponsor: []common.Address{factory}}}}})
	recount, err := order.NewRecount(m.ExportTeams()(), before)
	if err != nil {
		t.Fatal(err)
	}
	own, strangers := common.Address{1}, common.Address{2}
	for _, created := range []common.Address{own, strangers} {
		submission := protocol.Submission{Attempt: entry.Attempt{Hash: common.Hash{created[0]}, Sender: created}, Payer: protocol.Payer{Team: "a", HasKey: created == own}}
		batch, _ := m.Apply(&protocol.Proposal{Requests: []*protocol.SubmitRequest{{Submissions: []protocol.Submission{submission}}}})
		recount.Remember(batch.Entries[0], []common.Address{created}, &factory, false)
	}
	l := ledger.New(file)
	l.EndBlock(m.Head())
	if m, err = order.Resume(file, l, recount.Export(l.Head.Position)); err != nil {
		t.Fatal(err)
	}
	for _, created := range []common.Address{own, strangers} {
		change := &protocol.TeamChange{Name: "a", Sponsor: []common.Address{created}, ByTeam: true}
		_, replies := m.Apply(&protocol.Proposal{Requests: []*protocol.SubmitRequest{{Team: change}}})
		if refusal := replies[0].Team.Refusal; (refusal == "") != (created == own) {
			t.Errorf("to sponsor %v is answered with %q", created, refusal)
		}
	}
}
