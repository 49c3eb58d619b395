//go:build slow

package upgrade

import (
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// lastRelease is the commit whose real binary these tests begin with. Its nodes run beside this release's.
const lastRelease = "cb4b4296"

func TestTheLastReleaseIsUpgradedNodeByNodeUnderLoad(t *testing.T) {
	r := startOnLastRelease(t)
	r.rollUnderLoad(lastRelease, present-1, present)
	if head := r.head(); head.Rules != present || head.RulesFrom <= 1 {
		t.Errorf("the log follows rules %d from position %d", head.Rules, head.RulesFrom)
	}
}

// Until the switch, the last release must read all that this one writes: nodes' folders, history and backups.
func TestEverythingGoesBackToTheLastReleaseBeforeTheSwitch(t *testing.T) {
	r := startOnLastRelease(t)
	backup, out := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	backUp := func(binary string) { r.with(binary, "backup", "--cluster", r.ClusterFile, "--to", backup) } // and history seals a segment
	r.UnderLoad(func() {
		backUp(r.old)
		for _, binary := range []string{r.new, r.old} {
			for _, n := range r.File.Nodes {
				r.restart(binary, n.Name)
			}
			backUp(binary)
		}
	}, loadFlags...)
	r.weft(r.old, "verify")

	last := r.deploy()
	backUp(r.new)
	r.Stop()
	r.with(r.old, "recover", "--from", backup, "--out", out)
	r.with(r.old, "restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out)
	r.Launch(devnet.Config{Dir: out})
	r.AwaitReady(launch.All)
	if !r.isKept(last) || !r.isKept(r.deploy()) {
		t.Errorf("the last release must have %s, and go on", last)
	}
}

func startOnLastRelease(t *testing.T) *rehearsal {
	old := buildRelease(t, lastRelease)
	this, err := devnet.Build(t.Context(), t.TempDir())
	must(t, err)
	return startOn(t, old, this, unknownRules(present))
}
