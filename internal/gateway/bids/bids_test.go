package bids

import (
	"testing"

	"github.com/holiman/uint256"
)

func TestBothPricesMustRiseByATenth(t *testing.T) {
	price := func(feeCap, tip uint64) Price { return Price{*uint256.NewInt(feeCap), *uint256.NewInt(tip)} }
	for _, c := range []struct {
		old, newer Price
		replaces   bool
	}{
		{price(100, 100), price(110, 110), true},
		{price(100, 100), price(109, 109), false},
		{price(200, 100), price(900, 109), false},
		{price(200, 100), price(219, 200), false},
		{price(0, 0), price(1, 1), true},
		{price(0, 0), price(0, 0), false},
		{price(100, 0), price(200, 0), false},
	} {
		if got := c.newer.Replaces(c.old); got != c.replaces || c.old.Replaces(c.newer) {
			t.Errorf("%v replaces %v: %v", c.newer, c.old, got)
		}
	}
}

func TestAHeraldIsBounded(t *testing.T) {
	var h Herald[int]
	added, told := 0, 0
	for h.Add(added, 0) {
		added++
	}
	tell := func(job int) bool {
		told++
		return job%2 == 0
	}
	h.Tell(tellAfter-1, tell)
	if h.Tell(tellAfter, tell); added != mostQueued || told != 2*mostAtOnce-1 {
		t.Errorf("it took %d, and gave %d", added, told)
	}
}
