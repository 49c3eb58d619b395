//go:build slow

package operator_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// Each machine may restore from a copy of the backup, so the original has no record of the seeds that were used.
// A sequencer that is seeded again from it must be no worse than one with an old disk.
func TestASequencerThatIsSeededAgainFromACopyCatchesUp(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1, History: 2}, Retention: time.Hour})
	backup, copied, counter, out := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "copy"), n.deployCounter(), t.TempDir()
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Wipe, launch.All)
	n.Weft("recover", "--from", backup, "--out", out)
	n.Must(exec.Command("cp", "-a", backup, copied).Run())
	n.restoreAndStart(copied, out)

	// Only the first two have this receipt. Then the second loses its disk, while the first is down.
	n.count(counter)
	n.Do(launch.Kill, "sequencer-2")
	receipt := n.count(counter)
	n.Do(launch.Kill, "sequencer-0")
	n.Do(launch.Wipe, "sequencer-1")
	n.Weft("restore", "--cluster", n.ClusterFile, "--from", backup, "--name", "sequencer-1", "--dir", launch.NodeFolder(out, "sequencer-1"))
	n.Do(launch.Start, "sequencer-1,sequencer-2")
	if head, err := n.client.Within(5 * time.Second).Try("eth_blockNumber"); err == nil {
		t.Errorf("the two that lack a saved transaction have gone on, at block %s", head.Raw)
	}
	n.Do(launch.Start, "sequencer-0")
	n.count(counter)
	if count, err := n.countOf(counter); count != 3 || n.differs(receipt) != "" {
		t.Errorf("the count is %d, %v, and the receipt differs as %q", count, err, n.differs(receipt))
	}
}
