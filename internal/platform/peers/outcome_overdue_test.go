package peers

import (
	"testing"
	"time"
)

func TestAGroupThatWorksThroughABacklogIsNotOverdue(t *testing.T) {
	at := func(ms int) time.Time { return time.UnixMilli(int64(ms)) }
	var b backlogs
	began, served := at(1000), at(1000)
	for _, step := range []struct {
		what                  string
		asked, answered, want int
	}{
		{"an earlier request, answered before this one began", 100, 900, 1000},
		{"an earlier request", 500, 1800, 1800},
		{"another", 600, 2500, 2500},
		{"a quick one that passed", 2600, 2610, 2500},
		{"a later one, while the group is stuck on this", 1100, 3000, 2500},
	} {
		b.note(1, at(step.asked), at(step.answered))
		if served = b.served(1, began, served); !served.Equal(at(step.want)) {
			t.Fatalf("after %s the wait counts from %d ms, want %d", step.what, served.UnixMilli(), step.want)
		}
	}
	if served := b.served(2, began, began); !served.Equal(began) {
		t.Error("another group's answers count")
	}
}
