//go:build slow

package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/tidwall/gjson"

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
	var receipts []gjson.Result
	deployAndBackUp := func(binary string) { // a backup has history seal a segment
		receipts = append(receipts, r.deploy())
		r.with(binary, "backup", "--cluster", r.ClusterFile, "--to", backup)
	}
	expectAll := func() {
		for _, receipt := range receipts {
			if !r.isKept(receipt) {
				t.Errorf("the last release lacks %s", receipt)
			}
		}
	}

	deployAndBackUp(r.old)
	r.UnderLoad(func() {
		for _, binary := range []string{r.new, r.old} {
			for _, n := range r.File.Nodes {
				r.restart(binary, n.Name)
			}
			deployAndBackUp(binary)
		}
	}, loadFlags...)
	expectAll()
	r.weft(r.old, "verify")

	deployAndBackUp(r.new)
	r.Stop()
	r.with(r.old, "recover", "--from", backup, "--out", out)
	r.with(r.old, "restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out)
	r.Launch(devnet.Config{Dir: out})
	r.AwaitReady(launch.All)
	expectAll()
}

func startOnLastRelease(t *testing.T) *rehearsal {
	old := buildRelease(t, lastRelease)
	this, err := devnet.Build(t.Context(), t.TempDir())
	must(t, err)
	return startOn(t, old, this, unknownRules(present))
}
