package verify

import (
	"testing"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// The hosts have pruned a position that the relays still have.
func TestASettlementIsComparedWithAReasonThatHistoryLeavesOut(t *testing.T) {
	e := &entry.Entry{Place: entry.Place{Position: 1}}
	whole := &entry.Outcome{Position: 1, Verdict: entry.Reverted, GasUsed: 50_000, Output: make([]byte, 64<<10)}
	record, given := segment.RecordOf(&entry.Work{Entry: e}, whole), whole.Settlement(e.Sender, e.Nonce)
	a := &auditor{unsettled: map[entry.Position]expectation{}}
	a.expectSettlement(e, nil, record.Receipt(), record)
	if want := a.unsettled[1]; record.Output != nil || want.Receipt != given.Receipt || !want.sums.Match(&given) {
		t.Errorf("it expects %+v, and not %+v", want.Settlement, given)
	}
}
