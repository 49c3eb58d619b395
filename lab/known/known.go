// Package known marks tests that show a bug which is still open, and so are expected to fail:
//
//	known.Bug(t, number).FailsWith("words of the failure")
//
// That must be the test's first statement. The test then runs in a process of its own, so that neither a panic nor a hang
// reaches the others. If it ends as expected, it is reported as skipped. Any other end fails it, so a marked test still guards its set-up.
//
// Each such bug has a line in the README and a row in docs/known-issues.md, which lab/lint checks.
package known

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Unmarked names the environment variable with which marked tests run as ordinary ones, and fail.
const Unmarked = "WEFT_KNOWN_BUGS"

// patience bounds a test whose bug is a hang.
const patience = 6 * time.Minute

// A Mark ties a test to a bug. It takes effect through one of its methods.
type Mark struct {
	t      *testing.T
	number int
}

// Bug returns the mark of the bug with this number.
func Bug(t *testing.T, number int) Mark { return Mark{t, number} }

// FailsWith expects the test to fail in every run, with output that matches a regular expression.
func (m Mark) FailsWith(symptom string) {
	m.t.Helper()
	if m.passes(symptom) {
		m.t.Fatalf("bug %d: expected to fail, but did not. If it is fixed, take the mark off", m.number)
	}
}

// MayFailWith is FailsWith for a bug that shows only with some timings or machines.
func (m Mark) MayFailWith(symptom string) {
	m.t.Helper()
	if m.passes(symptom) {
		m.t.Skipf("bug %d: did not show this time", m.number)
	}
}

// passes ends the test, unless that has passed in its own process or is to run in this one.
func (m Mark) passes(symptom string) bool {
	t := m.t
	t.Helper()
	if os.Getenv(Unmarked) != "" {
		return false
	}
	if testing.Short() {
		t.Skipf("bug %d: expected to fail, and not run with -short", m.number)
	}
	output, err := runAlone(t)
	switch {
	case !bytes.Contains(output, []byte("=== RUN   "+t.Name()+"\n")):
		t.Fatalf("the test of bug %d did not start: %v\n%s", m.number, err, output)
	case err == nil && bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" (")):
		t.Skipf("bug %d: its test has skipped\n%s", m.number, output)
	case err == nil:
	case regexp.MustCompile(symptom).Match(output):
		t.Skipf("bug %d: failed as expected\n%s", m.number, output[max(0, len(output)-2000):])
	default:
		t.Fatalf("bug %d: failed in another way than with %q\n%s", m.number, symptom, output)
	}
	return true
}

func runAlone(t *testing.T) (output []byte, err error) {
	limit := patience
	if deadline, ok := t.Deadline(); ok {
		limit = max(time.Second, min(limit, time.Until(deadline)/2))
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit+10*time.Second)
	defer cancel()

	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	command := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run="+strings.Join(levels, "/"), "-test.timeout="+limit.String())
	command.Env = append(os.Environ(), Unmarked+"=1")
	command.WaitDelay = time.Second
	return command.CombinedOutput()
}
