// Package known marks tests that show a bug which is still open, and so are expected to fail.
//
// Each such bug has a row in docs/known-issues.md, which lab/lint checks.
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

// Bug marks a test as expected to fail because of the bug with this number. It must be the test's first statement.
//
// The test runs in a process of its own, so that neither a panic nor a hang reaches the others. Here it is then
// reported as skipped, with the way that it ended. A pass is no failure, since some bugs do not show in every run.
func Bug(t *testing.T, number int) {
	t.Helper()
	if os.Getenv(Unmarked) != "" {
		return
	}
	if testing.Short() {
		t.Skipf("bug %d: expected to fail, and not run with -short", number)
	}
	output, err := runAlone(t)
	switch {
	case !bytes.Contains(output, []byte("=== RUN   "+t.Name()+"\n")):
		t.Fatalf("the test of bug %d did not start: %v\n%s", number, err, output)
	case err == nil:
		t.Skipf("bug %d: expected to fail, but did not this time. If it is fixed, take the mark off", number)
	default:
		t.Skipf("bug %d: failed as expected\n%s", number, output[max(0, len(output)-2000):])
	}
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
