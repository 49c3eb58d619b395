//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

// No backup runs after the first recovery, so the second must find the store by itself.
func TestARecoveredDevNetworkOutlivesTheOldFolder(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 2 * time.Second})
	counter, backup := n.deployCounter(), n.newBackup()
	receipts := []gjson.Result{n.count(counter)}
	n.awaitSealed(receipts[0])
	for range 2 {
		n.Stop()
		old, abandoned, out := n.Dir, t.TempDir(), t.TempDir()
		n.Weft("recover", "--from", backup, "--out", abandoned)
		n.Weft("recover", "--from", backup, "--out", out)
		n.restoreAndStart(backup, out)
		receipts = append(receipts, n.count(counter))
		n.awaitPruned(receipts[len(receipts)-1])
		n.Must(os.RemoveAll(filepath.Join(old, devnet.HistoryFolder)))
		n.Must(os.RemoveAll(abandoned))
		n.Stop() // so that nothing is left in memory
		n.launch(devnet.Config{Dir: out})
		n.AwaitReady("role:history,role:gateway")
		n.expectReceipts(receipts...)
	}
}

func TestARecoveryLeavesAnotherNetworksStoreWhereItIs(t *testing.T) {
	t.Parallel()
	config := devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 2 * time.Second}
	n := start(t, config)
	backup, counter, out := filepath.Join(t.TempDir(), "backup"), n.deployCounter(), t.TempDir()
	receipt := n.count(counter)
	n.awaitSealed(receipt)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Stop()
	config.Dir = n.Dir
	n.Must(os.RemoveAll(n.Dir))
	n.launch(config)
	n.awaitSealed(n.count(n.deployCounter()))
	n.Stop()

	n.Weft("recover", "--from", backup, "--out", out)
	if info, err := os.Lstat(filepath.Join(config.Dir, devnet.HistoryFolder)); err != nil || !info.IsDir() {
		t.Fatalf("the other network's store is no longer in its folder: %v", err)
	}
	n.restoreAndStart(backup, out)
	n.AwaitReady("role:history")
	n.expectReceipts(receipt)
}

// A recovery that was killed just after its move has left a link to a folder which nobody means to keep.
func TestARecoverySaysWhereAStoreBehindALinkStays(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 2 * time.Second})
	backup, out := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	receipt := n.count(n.deployCounter())
	n.awaitSealed(receipt)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Stop()
	link, moved := filepath.Join(n.Dir, devnet.HistoryFolder), filepath.Join(t.TempDir(), "moved")
	n.Must(os.Rename(link, moved))
	n.Must(os.Symlink(moved, link))

	if said := n.Weft("recover", "--from", backup, "--out", out); !strings.Contains(said, moved+", so don't delete that") {
		t.Error("it does not say which folder must be kept")
	}
	n.Must(os.Remove(link))
	n.restoreAndStart(backup, out)
	n.AwaitReady("role:history")
	n.expectReceipts(receipt)
}
