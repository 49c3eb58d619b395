package feed

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestABorrowersSettlementHidesNoOtherReceipt(t *testing.T) {
	note := func(verdict entry.Verdict, gas, receipt uint64) entry.Settlement {
		return entry.Settlement{Verdict: verdict, GasUsed: gas, Receipt: receipt}
	}
	right, bareVoid := note(entry.Committed, 30_000, 7), note(entry.Void, 0, 0)
	for name, c := range map[string]struct {
		first, second entry.Settlement
		differs       bool
	}{
		"the same":                  {right, right, false},
		"other logs":                {right, note(entry.Committed, 30_000, 8), true},
		"other gas":                 {right, note(entry.Committed, 30_001, 7), true},
		"another verdict":           {right, note(entry.Void, 30_000, 7), true},
		"a void after a bare one":   {bareVoid, note(entry.Void, 0, 9), false},
		"a receipt of a void entry": {bareVoid, right, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t)
			e := l.apply(attempt("finisher", 1, slot(1))).Entries[0]
			settle := func(node string, s entry.Settlement) []Conflict {
				s.Position, s.Sender = e.Position, e.Sender
				requests := []*protocol.SubmitRequest{{Gateway: node, Settled: []entry.Settlement{s}, Grown: make([]entry.Growth, 1)}}
				batch, _ := l.rules.Apply(&protocol.Proposal{WallMs: l.wallMs, Requests: requests})
				return l.feed.Add(requests, batch.Pack())
			}
			var want []Conflict
			if c.differs {
				want = []Conflict{{e.Position, "finisher"}}
			}
			if got := append(settle("borrower", c.first), settle("finisher", c.second)...); !slices.Equal(got, want) {
				t.Errorf("got %+v, want %+v", got, want)
			}
		})
	}
}
