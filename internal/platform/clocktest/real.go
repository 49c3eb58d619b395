package clocktest

import (
	"strings"
	"testing"
)

// onTheRealClock lists the tests that run nodes in their own process and can't use the fake clock, each with its reason.
var onTheRealClock = map[string]string{}

// Require ends a test that is about to run nodes on the real clock by accident. Benchmarks need that clock.
func Require(tb testing.TB) {
	tb.Helper()
	name, _, _ := strings.Cut(tb.Name(), "/")
	if !Fake() && strings.HasPrefix(name, "Test") && onTheRealClock[name] == "" {
		tb.Fatalf("on the real clock, a busy machine can fail a test of nodes. Begin it with: if clocktest.Run(t, %s) { return }", name)
	}
}
