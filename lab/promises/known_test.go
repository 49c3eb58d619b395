//go:build slow

package main

import (
	"slices"
	"testing"

	"weft.dev/weft/lab/known"
)

// The bug does not show in every run.
func TestOnlyTheFloodWaitsAfterAGroupHasReturned(t *testing.T) {
	known.Bug(t, 216)
	overload := scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == "overload" })]
	r, err := perform(t.Context(), overload, 5, options{scale: 1}, t.TempDir(), t.Output())
	if err != nil {
		t.Fatal(err)
	}
	v := judgeRecord(r, 3)
	if v.print(t.Output(), false); len(v.broken(true)) > 0 {
		t.Errorf("broken: %v", v.broken(true))
	}
}
