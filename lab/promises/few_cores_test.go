//go:build slow

package main

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/known"
)

// For 25 s the whole network and its clients share one core with a busy loop. Then they get their cores back, or the backlog would take minutes.
func TestTheBoundsOnWaitsHoldOnOneCore(t *testing.T) {
	known.Bug(t, 302).MayFailWith("broken: ")
	allowed := regexp.MustCompile(`Cpus_allowed_list:\s*((\d+)\S*)`).FindStringSubmatch(string(must(os.ReadFile("/proc/self/status"))))
	all, one := allowed[1], allowed[2]
	confine := func(s *stage, cores string) {
		for _, p := range append(s.do(launch.Status, launch.All), launch.Process{PID: os.Getpid()}) {
			_ = exec.Command("taskset", "-acp", cores, strconv.Itoa(p.PID)).Run() // it fails if a thread ends meanwhile
		}
	}
	sc := scenario{name: "one-core", shape: shaped(3, 1, 1), retention: long, script: func(s *stage) {
		confine(s, one)
		for began := time.Now(); time.Since(began) < 25*time.Second; {
		}
		confine(s, all)
	}}
	r, err := perform(t.Context(), sc, 5, options{clients: clients{scale: 1}}, t.TempDir(), t.Output())
	if err != nil {
		t.Fatal("setting up:", err)
	}
	v := judgeRecord(r, 1)
	for _, id := range []string{"P1", "P2", "P3", "P4", "P6", "R1", "B1", "E1"} { // which the mark must not excuse
		if v.of[id].broken > 0 {
			t.Fatalf("an answer was wrong, against %s: %q", id, v.of[id].examples)
		}
	}
	if broken := v.broken(true); len(broken) > 0 {
		v.print(t.Output(), false)
		t.Errorf("broken: %v", broken)
	}
}
