package entry

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

// A settlement of earlier rules has no digest, so its checksums must do.
func TestASettlementWithoutADigestCoversOnlyItsOwnOutcome(t *testing.T) {
	outcome := func() *Outcome {
		return &Outcome{Verdict: Reverted, GasUsed: 5, Output: []byte{1}, Logs: []Log{{Data: []byte{2}}}, Outputs: []byte{3}, Code: [][]byte{{4}}}
	}
	note := outcome().Settlement(common.Address{}, 0)
	if !note.Covers(outcome()) || note.Contradicts(outcome()) {
		t.Error("it is not true of its own outcome")
	}
	for name, spoil := range map[string]func(*Outcome){
		"verdict": func(o *Outcome) { o.Verdict = Committed },
		"gas":     func(o *Outcome) { o.GasUsed++ },
		"reason":  func(o *Outcome) { o.Output[0]++ },
		"event":   func(o *Outcome) { o.Logs[0].Data[0]++ },
		"write":   func(o *Outcome) { o.Outputs[0]++ },
		"code":    func(o *Outcome) { o.Code[0][0]++ },
	} {
		other := outcome()
		if spoil(other); note.Covers(other) || !note.Contradicts(other) {
			t.Errorf("it passes for an outcome with another %s", name)
		}
	}
	for name, omit := range map[string]func(*Outcome){"writes": func(o *Outcome) { o.Outputs = nil }, "code": func(o *Outcome) { o.Code = nil }} {
		part := outcome()
		omit(part)
		if partial := part.Settlement(common.Address{}, 0); partial.Covers(outcome()) || partial.Contradicts(outcome()) {
			t.Errorf("one that leaves out the %s says something of them", name)
		}
	}
}
