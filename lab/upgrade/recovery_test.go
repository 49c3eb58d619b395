//go:build slow

package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// The backup is from before the switch, and no entry follows that.
func TestARecoveryKeepsTheUpgradeOfAnIdleNetwork(t *testing.T) {
	r := start(t)
	weft := func(args ...string) {
		t.Helper()
		if output, err := exec.CommandContext(r.T.Context(), r.new, args...).CombinedOutput(); err != nil {
			t.Fatalf("weft %s: %v\n%s", args[0], err, output)
		}
	}
	backup, out := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	for _, n := range r.File.Nodes {
		r.run(r.new, n.Name)
		r.AwaitReady(n.Name)
	}
	r.AwaitReady(launch.All)
	weft("backup", "--cluster", r.ClusterFile, "--to", backup)
	r.weft(r.new, "upgrade")
	r.Until("the log has switched", func() bool { return r.head().Rules == next })
	r.Stop()

	weft("recover", "--from", backup, "--out", out, "--log", r.Dir)
	weft("restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out)
	r.Launch(devnet.Config{Dir: out}) // the link points at the new release
	r.AwaitReady(launch.All)
	if head := r.head(); head.Rules != next {
		t.Errorf("the recovered log follows rules %d, not %d", head.Rules, next)
	}
}
