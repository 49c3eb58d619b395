//go:build linux

package main

import (
	"slices"
	"testing"
)

func TestEverySlowTestIsInExactlyOnePart(t *testing.T) {
	t.Chdir("../..")
	all, errFind := find("")
	costs, errCosts := readCosts()
	if errFind != nil || errCosts != nil {
		t.Fatal(errFind, errCosts)
	}
	inSmall, leftToLarge := divide(all, costs, small)
	inLarge, _ := divide(all, costs, large)
	for _, s := range all {
		if slices.Contains(inSmall, s) == slices.Contains(inLarge, s) {
			t.Errorf("%v is in both parts, or in neither", s)
		}
	}
	for _, s := range inLarge {
		leftToLarge -= len(s.tests)
	}
	if leftToLarge != 0 {
		t.Errorf("the number of tests that are left to the large part is off by %d", leftToLarge)
	}
	if both, left := divide(all, costs, ""); len(both) != len(all) || left != 0 {
		t.Errorf("without a part, %d of %d suites run", len(both), len(all))
	}
	for _, name := range alwaysSmall {
		if !slices.ContainsFunc(inSmall, func(s *suite) bool { return s.String() == name }) {
			t.Errorf("there is no test %s", name)
		}
	}
}

func TestABusyTestIsLargeUnlessItNeedsDownloads(t *testing.T) {
	for _, c := range []struct {
		folder   string
		recorded cost
		want     part
	}{
		{"./lab/cases/log", cost{30, 3}, small},
		{"./lab/cases/log", cost{30, 60}, large},
		{"./lab/cases/log", cost{}, large},
		{"./e2e", cost{30, 60}, small},
		{drivesABrowser, cost{}, small},
	} {
		if got := (&suite{c.folder, []string{"TestA"}}).part(c.recorded); got != c.want {
			t.Errorf("a test in %s that takes %v is %s", c.folder, c.recorded, got)
		}
	}
}
