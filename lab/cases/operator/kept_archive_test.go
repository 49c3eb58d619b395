//go:build slow

package operator_test

import (
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// The archive host stopped long ago. History and the group's other host then lose their disks, so only the backup leads on from the archive.
func TestARestoredArchiveKeepsItsPastAndNeedsNoHistoryNode(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	backup, counter := filepath.Join(t.TempDir(), "backup"), n.deployCounter()
	n.Weft("node", "add", "archive-0", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
	n.AwaitReady("archive-0")
	n.count(counter)
	n.Until("the archive has something on its disk", func() bool { return n.Metric("archive-0", "weft_host_durable") > 0 })
	n.Do(launch.Kill, "archive-0")
	calls := uint64(1)
	n.Until("the host has pruned", func() bool { n.count(counter); calls++; return n.Metric("host-0-0", "weft_host_oldest") > 5 })
	n.awaitPruned(n.count(counter))
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Wipe, "role:history,host-0-0")
	n.Restart("role:sequencer") // its relay also has the log in memory

	n.Weft("restore", "--cluster", n.ClusterFile, "--from", backup, "--name", "archive-0", "--dir", launch.NodeFolder(n.Dir, "archive-0"))
	n.Do(launch.Start, "archive-0")
	n.AwaitReady("archive-0")
	n.expectCount(counter, calls+1)
	if oldest := n.Metric("archive-0", "weft_host_oldest"); oldest != 0 {
		t.Errorf("its past begins at position %v", oldest)
	}
}
