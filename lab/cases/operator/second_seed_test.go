//go:build slow

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// A copy of the backup from before the first restore can't know that the recovered log has run. The host that survives does.
func TestASecondSeedFromAFreshCopyOfTheBackupIsStopped(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 2, Replicas: 1, History: 2}, Retention: 20 * time.Second})
	backup, fresh, counter := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "copy"), n.counterIn(1)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Wipe, launch.All)
	out := t.TempDir()
	n.Weft("recover", "--from", backup, "--out", out)
	n.Must(exec.Command("cp", "-a", backup, fresh).Run())
	n.restoreAndStart(backup, out)

	n.count(counter)
	n.Until("the host has stored it", func() bool { count, _ := n.countOf(counter); return count == 1 })
	n.Stop()
	for _, lost := range n.File.Nodes {
		if dir := launch.NodeFolder(out, lost.Name); lost.Name != "host-1-0" {
			n.Must(os.RemoveAll(dir))
			n.Weft("restore", "--cluster", n.ClusterFile, "--from", fresh, "--name", lost.Name, "--dir", dir)
		}
	}
	n.launch(devnet.Config{Dir: out})
	n.Until("a sequencer has stopped, and says why", func() bool {
		return slices.ContainsFunc(n.File.WithRole(cluster.Sequencer), func(sequencer cluster.Node) bool {
			return strings.Contains(n.NotReady(sequencer.Name), "have lost saved transactions")
		})
	})
	if why := n.NotReady("host-1-0"); why == "" {
		t.Error("the surviving host follows the second log")
	}
}
