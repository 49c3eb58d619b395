package gateway

import "testing"

func TestTheOnlyGroupsReturnIsNotTakenForACut(t *testing.T) {
	var o outage
	for round, c := range []struct{ isDown, want bool }{{false, false}, {true, true}, {false, true}, {false, false}} {
		if got := o.excuses(c.isDown); got != c.want {
			t.Errorf("round %d is excused: %v", round, got)
		}
	}
}
