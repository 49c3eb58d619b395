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
	if exec.Command("git", "cat-file", "-e", lastRelease).Run() != nil {
		t.Skipf("this needs the commit %s from git's history", lastRelease)
	}
	source, binaries := t.TempDir(), t.TempDir()
	run := func(dir, program string, args ...string) {
		command := exec.CommandContext(t.Context(), program, args...)
		command.Dir = dir
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	old := filepath.Join(source, "weft")
	run("../..", "git", "archive", "-o", filepath.Join(source, "source.tar"), lastRelease)
	run(source, "tar", "-xf", "source.tar")
	run(source, "go", "build", "-buildvcs=false", "-ldflags", nameFlag+lastRelease, "-o", old, "./cmd/weft")
	this, err := devnet.Build(t.Context(), binaries)
	must(t, err)
	startOn(t, old, this, present).upgradeUnderLoad(lastRelease)
}
