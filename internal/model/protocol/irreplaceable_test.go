package protocol

import (
	"testing"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/version1"
)

func TestOnlyTransactionsMovesAndTeamsAreIrreplaceable(t *testing.T) {
	others := &SubmitRequest{
		Gateway: "gateway-0", Code: [][]byte{{1}}, Settled: []entry.Settlement{{}}, Grown: []entry.Growth{{}}, Misleading: []entry.Key{{}}, Reserved: []entry.Key{{}}, Recalled: []entry.Key{{}},
		Delayed: []entry.Position{1}, Refusals: new(RefusalReport), Credits: new(CreditReport), Cursor: new(CursorChange),
	}
	for name, c := range map[string]struct {
		last *SubmitRequest
		want bool
	}{
		"a heartbeat":   {&SubmitRequest{Gateway: "gateway-1"}, false},
		"a transaction": {&SubmitRequest{Submissions: []Submission{{}}}, true},
		"a move":        {&SubmitRequest{Move: new(MoveRequest)}, true},
		"a team":        {&SubmitRequest{Team: new(TeamChange)}, true},
	} {
		for _, requests := range [][]*SubmitRequest{{c.last}, {others, c.last}, {c.last, others}} {
			record, err := (&Proposal{Requests: requests}).MarshalMsg(nil)
			if got := IsIrreplaceable(record); err != nil || got != c.want {
				t.Errorf("%s among %d requests: got %v, %v", name, len(requests), got, err)
			}
			if got := IsIrreplaceable(new(ProposalEncoder).Encode(&Proposal{Rules: compat.Written, Requests: requests})); got != c.want {
				t.Errorf("%s among %d packed requests: got %v", name, len(requests), got)
			}
			if !IsIrreplaceable(record[:len(record)-1]) {
				t.Errorf("%s: a record that is cut short passes for replaceable", name)
			}
		}
	}
	old, _ := (&version1.Proposal{Rules: 1, Requests: []*version1.SubmitRequest{{Submissions: []version1.Submission{{}}}}}).MarshalMsg(nil)
	if !IsIrreplaceable(old) {
		t.Error("a transaction of the first release passes for replaceable")
	}
}
