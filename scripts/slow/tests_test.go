//go:build linux

package main

import (
	"errors"
	"strings"
	"testing"
)

func TestOnlyATestThatIsKnownToWaitGetsFewCores(t *testing.T) {
	for _, c := range []struct {
		name     string
		recorded cost
		want     int
	}{
		{"TestNew", cost{}, usualCores},
		{"TestWaits", cost{30, 3}, fewCores},
		{"TestIsBusy", cost{5, 10}, usualCores},
		{"TestWaitsAfterALongBurst", cost{100, 50}, usualCores},
		{"TestASlowLeader", cost{30, 3}, usualCores},
		{"TestIndexers", cost{30, 3}, manyCores},
	} {
		if j := (&suite{tests: []string{c.name}}).job("", c.recorded); j.cores != c.want || j.mostlyWaits != (c.want == fewCores) {
			t.Errorf("%s gets %+v", c.name, j)
		}
	}
}

func TestATestPassesOnlyIfItSaysSoAndItsProcessEndsWell(t *testing.T) {
	const a = "=== RUN   TestA\n--- PASS: TestA (0.1s)\n=== RUN   TestAB\n"
	exit := errors.New("exit status 1")
	for _, c := range []struct {
		output string
		err    error
		want   string
	}{
		{a + "--- PASS: TestAB (1s)\n", nil, "passed passed"},
		{a + "--- PASS: TestAB (1s)\n", exit, "failed: exit status 1 passed"},
		{a + "    --- PASS: TestAB (1s)\n--- FAIL: TestAB (1s)\n", exit, "passed failed"},
		{a + "panic: test timed out\n", exit, "passed failed"},
		{a + "    a_test.go:1: no npm\n--- SKIP: TestAB (1s)\n", nil, "passed skipped: no npm"},
		{"testing: warning: no tests to run\nPASS\n", nil, "failed failed"},
	} {
		var got []string
		for _, r := range (&suite{tests: []string{"TestA", "TestAB"}}).judge(c.output, c.err) {
			got = append(got, r.verdict+r.note)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%q and %v give %q", c.output, c.err, got)
		}
	}
}
