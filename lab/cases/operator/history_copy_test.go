//go:build slow

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/health"
)

// The first history node still lists its segments, but no read of one returns. The second is well.
func TestABackupLeavesAHistoryNodeWhoseReadsHang(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: time.Hour})
	var segments []string
	n.Until("there are many segments", func() bool {
		if head, err := n.Operator.Latest(t.Context()); err == nil {
			health.AskAll(n.Operator.History(), protocol.SealThrough, &protocol.BlockRequest{Number: head.Block})
		}
		time.Sleep(600 * time.Millisecond)
		segments, _ = filepath.Glob(filepath.Join(launch.NodeFolder(n.Dir, "history-0"), "history", "segments", "0*"))
		return len(segments) > 12
	})
	end := n.sealed("history-0")
	n.Until("the second has them too", func() bool { return n.sealed("history-1") >= end })
	for _, name := range segments[:12] { // to open a pipe waits for a writer
		n.Must(syscall.Mkfifo(name+".pipe", 0o644))
		n.Must(os.Rename(name+".pipe", name))
	}
	backup := exec.CommandContext(t.Context(), n.Binary(), "backup", "--cluster", n.ClusterFile, "--to", t.TempDir())
	defer time.AfterFunc(100*time.Second, func() { _ = backup.Process.Kill() }).Stop()
	if output, err := backup.CombinedOutput(); err != nil {
		t.Errorf("the backup ended with %v:\n%s", err, output)
	}
}
