//go:build slow

package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
)

// lastRelease is the commit from which a network must be upgraded without a stop.
const lastRelease = "48af630c"

func TestTheLastReleaseIsUpgradedNodeByNodeUnderLoad(t *testing.T) {
	old := buildRelease(t, lastRelease)
	this, err := devnet.Build(t.Context(), t.TempDir())
	must(t, err)
	startOn(t, old, this, present).upgradeUnderLoad(lastRelease, "-third-release")
}

// buildRelease returns the binary of an earlier commit.
func buildRelease(t *testing.T, commit string) string { return checkOut(t, commit).build() }

// A checkout is a folder with the source of an earlier commit.
type checkout struct {
	t           *testing.T
	commit, dir string
}

func checkOut(t *testing.T, commit string) checkout {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this needs the commit %s from git's history", commit)
	}
	c := checkout{t, commit, t.TempDir()}
	c.run("../..", "git", "archive", "-o", filepath.Join(c.dir, "source.tar"), commit)
	c.run(c.dir, "tar", "-xf", "source.tar")
	return c
}

// build returns a new binary.
func (c checkout) build() string {
	binary := filepath.Join(c.t.TempDir(), "weft")
	c.run(c.dir, "go", "build", "-buildvcs=false", "-ldflags", nameFlag+c.commit, "-o", binary, "./cmd/weft")
	return binary
}

func (c checkout) run(dir, program string, args ...string) {
	command := exec.CommandContext(c.t.Context(), program, args...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %v\n%s", command, err, output)
	}
}
