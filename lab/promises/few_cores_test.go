//go:build slow

package main

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"weft.dev/weft/lab/known"
)

// The whole network and its clients share one core.
func TestTheBoundsOnWaitsHoldOnOneCore(t *testing.T) {
	known.Bug(t, 302)
	core := regexp.MustCompile(`Cpus_allowed_list:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
	must(exec.Command("taskset", "-acp", string(core), strconv.Itoa(os.Getpid())).Output())
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == "three-sequencers" })
	r, err := perform(ctx, scenarios[i], 5, options{scale: 1}, t.TempDir(), t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if broken := judgeRecord(r, 3).broken(true); len(broken) > 0 {
		t.Errorf("broken: %v", broken)
	}
}
