package relay

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
)

func TestAGroupRestartsWhereItsSlowestLiveHostWould(t *testing.T) {
	a, b := newRecent(), newRecent()
	for now := uint64(100); now <= 200; now++ {
		at := entry.Position(now * 1000)
		a.reports.note(0, at, now)
		if now <= 150 { // group 1 stops, one host behind the other
			a.reports.note(1, at, now)
			b.reports.note(1, 120_000, now)
		}
		if now == 100 || now == 200 { // a host of group 0 asks another relay now and then
			b.reports.note(0, at, now)
		}
		if a.reports.note(2, at, now); now <= 150 { // one host of group 2 dies
			b.reports.note(2, at, now)
		}
	}
	got, want := lowest(slices.Concat(a.restarts(), b.restarts()), 4), []entry.Position{195_000, 120_000, 195_000, 0}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
