//go:build slow

package upgrade

import (
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// The backup is from before the switch, and no entry follows that.
func TestARecoveryKeepsTheUpgradeOfAnIdleNetwork(t *testing.T) {
	r := start(t)
	r.Binary = func() string { return r.new }
	backup, out := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	for _, n := range r.File.Nodes {
		r.run(r.new, n.Name)
		r.AwaitReady(n.Name)
	}
	r.AwaitReady(launch.All)
	r.Weft("backup", "--cluster", r.ClusterFile, "--to", backup)
	r.weft(r.new, "upgrade")
	r.Until("the log has switched", func() bool { return r.head().Rules == next })
	r.Stop()

	r.Weft("recover", "--from", backup, "--out", out, "--log", r.Dir)
	r.Weft("restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out)
	r.Launch(devnet.Config{Dir: out}) // the link points at the new release
	r.AwaitReady(launch.All)
	if head := r.head(); head.Rules != next {
		t.Errorf("the recovered log follows rules %d, not %d", head.Rules, next)
	}
}
