package order

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The hosts report the clearing before its settlement comes, as when its gateway has died.
func TestAnAddressGetsACreditThatCameBeforeItsSettlement(t *testing.T) {
	m, senders := New(&cluster.File{Groups: 1, Anonymous: &cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 10_000}}), byte(0)
	apply := func(request protocol.SubmitRequest) {
		m.Apply(&protocol.Proposal{Rules: compat.Rules.Newest, WallMs: 1000, Requests: []*protocol.SubmitRequest{&request}})
	}
	place := func(ip string, bytes int64) (settle func()) {
		senders++
		apply(protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: entry.Attempt{Sender: common.Address{senders}}, Payer: protocol.Payer{Team: cluster.Anonymous, IP: ip}}}})
		s := entry.Settlement{Position: m.head.Position, Sender: common.Address{senders}, Verdict: entry.Committed, GasUsed: 1}
		return func() {
			apply(protocol.SubmitRequest{Settled: []entry.Settlement{s}, Grown: []entry.Growth{{Clearable: []entry.ContractBytes{{Bytes: bytes}}}}})
		}
	}
	holds := func(want int64) {
		t.Helper()
		if got := m.teams.Read(new(protocol.TeamsRequest), 0).Accounts[0].StateByIP["wallet"]; got != want {
			t.Fatalf("the wallet holds %d bytes, want %d", got, want)
		}
	}
	place("", 6000)()
	place("wallet", 3000)()
	place("", -500)()
	settle := place("wallet", -1000)
	apply(protocol.SubmitRequest{Credits: &protocol.CreditReport{Through: m.head.Position, Teams: []protocol.TeamBytes{{Team: m.teams.NumberOf(cluster.Anonymous), Bytes: 1500}}}})
	holds(3000)
	settle()
	holds(2000)
	place("wallet", -1000)() // that may be another team's state, and the report has no part in it
	holds(2000)
}
