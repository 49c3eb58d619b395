//go:build slow

package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
)

// lastRelease is the commit from which a network must be upgraded without a stop.
const lastRelease = "d9dab741"

func TestTheLastReleaseIsUpgradedNodeByNodeUnderLoad(t *testing.T) {
	old := buildRelease(t, lastRelease)
	this, err := devnet.Build(t.Context(), t.TempDir())
	must(t, err)
	startOn(t, old, this, present).upgradeUnderLoad(lastRelease)
}

// buildRelease returns the binary of an earlier commit.
func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this needs the commit %s from git's history", commit)
	}
	source := t.TempDir()
	run := func(dir, program string, args ...string) {
		command := exec.CommandContext(t.Context(), program, args...)
		command.Dir = dir
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	old := filepath.Join(source, "weft")
	run("../..", "git", "archive", "-o", filepath.Join(source, "source.tar"), commit)
	run(source, "tar", "-xf", "source.tar")
	run(source, "go", "build", "-buildvcs=false", "-ldflags", nameFlag+commit, "-o", old, "./cmd/weft")
	return old
}
