package main

import "testing"

func TestOnlyOpeningLogsArePutOffWithTheTransactionAfterThem(t *testing.T) {
	event := func(position uint64) feedItem { return feedItem{possible: position, sure: position} }
	opening := func(position uint64) feedItem { return feedItem{possible: position, sure: position + 1} }
	f := &feed{items: []feedItem{event(1), opening(1), opening(1), event(2), event(3), opening(3)}}
	for i, want := range []uint64{1, 2, 2, 2, 3, 3} {
		if got := f.afterOpenings(i).possible; got != want {
			t.Errorf("item %d goes with position %d, not %d", i, got, want)
		}
	}
}
