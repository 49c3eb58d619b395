package sequencer

import "testing"

func TestAConfirmationAnswersOnlyTheReadsThatCameBeforeIt(t *testing.T) {
	l := &leadership{confirmations: []confirmation{{5, make([]read, 1)}, {6, make([]read, 10)}, {7, make([]read, 100)}}}
	for _, step := range []struct {
		token uint64
		reads int
	}{{4, 0}, {6, 11}, {5, 0}, {7, 100}} {
		if got := len(l.confirmed(step.token)); got != step.reads {
			t.Errorf("token %d answers %d reads, not %d", step.token, got, step.reads)
		}
	}
}
