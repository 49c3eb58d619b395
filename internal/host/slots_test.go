package host

import (
	"testing"
	"time"
)

func TestPagesOfSlotsGetOnlyTheirShareOfAHost(t *testing.T) {
	var budget pageBudget
	var now, spent time.Duration
	for now < time.Minute {
		read := func() { now, spent = now+time.Millisecond, spent+time.Millisecond }
		if !budget.spend(func() time.Duration { return now }, read) {
			now += time.Millisecond / 10
		}
	}
	if share := time.Minute / pageShare; spent < share || spent > share+2*pageBurst {
		t.Errorf("a flood got %v of a minute", spent)
	}
}
