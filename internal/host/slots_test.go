package host

import (
	"testing"
	"time"
)

func TestPagesOfSlotsGetOnlyTheirShareOfAHost(t *testing.T) {
	var budget pageBudget
	var spent time.Duration
	start := time.Now()
	now := start
	for now.Sub(start) < time.Minute {
		read := func() { now, spent = now.Add(time.Millisecond), spent+time.Millisecond }
		if !budget.spend(func() time.Time { return now }, read) {
			now = now.Add(time.Millisecond / 10)
		}
	}
	if share := time.Minute / pageShare; spent < share || spent > share+2*pageBurst {
		t.Errorf("a flood got %v of a minute", spent)
	}
}
