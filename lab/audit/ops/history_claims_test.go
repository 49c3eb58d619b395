//go:build slow

package ops_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// flipFirstPage changes a bit that no merge of indexes reads, in the segment with a receipt's block.
func (n *opsNet) flipFirstPage(store string, receipt gjson.Result) (path string) {
	for _, ref := range opsRefs(store, segment.Segments) {
		if ref.FirstBlock <= opsBlockOf(receipt) && opsBlockOf(receipt) <= ref.LastBlock {
			path = filepath.Join(store, ref.Name())
		}
	}
	n.flipAt(path, 20)
	return path
}

func (n *opsNet) flipAt(path string, offset int) {
	data, err := os.ReadFile(path)
	n.must(err)
	data[offset] ^= 1
	n.must(os.WriteFile(path+".new", data, 0o644))
	n.must(os.Rename(path+".new", path))
}

func TestNothingIsPrunedWhenHistoryDiesWithItsStore(t *testing.T) {
	const retention = 8 * time.Second
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: retention})
	receipt := n.count(n.deployCounter())
	n.awaitSealed(receipt)
	time.Sleep(time.Second) // the relay hears of it
	n.do(launch.Wipe, "history-0")
	n.must(os.RemoveAll(n.store()))
	if n.pruned(receipt) {
		t.Skip("this machine was too slow: the receipt was pruned before the fault")
	}
	if n.within(2*retention, func() bool { return n.pruned(receipt) }) {
		t.Fatal("the relay has pruned the last copy, on the word of a node that is dead")
	}
	n.do(launch.Start, "history-0")
	n.awaitPruned(receipt)
	n.restart("role:gateway")
	if now := n.differs(receipt); now != "" {
		t.Errorf("the receipt is now %s", now)
	}
}

func TestNothingIsPrunedOverDamageThatNobodyHasMet(t *testing.T) {
	const retention = 8 * time.Second
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: retention})
	receipt := n.count(n.deployCounter())
	n.awaitSealed(receipt)
	path := n.flipFirstPage(n.store(), receipt)
	if n.pruned(receipt) {
		t.Skip("this machine was too slow: the receipt was pruned before the fault")
	}
	if n.within(2*retention, func() bool { return n.pruned(receipt) }) {
		t.Fatal("the relay has pruned the last whole copy")
	}
	n.until("history names the damage", func() bool { return strings.Contains(n.says("history-0"), filepath.Base(path)+" is damaged") })

	n.must(os.Remove(path)) // as the node says, and no restart is needed
	n.awaitPruned(receipt)
	n.restart("role:gateway")
	if now := n.differs(receipt); now != "" {
		t.Errorf("the receipt is now %s", now)
	}
}

func TestAHistoryNodeIsRemovedOnlyForACopyThatHasBeenReadThrough(t *testing.T) {
	n := opsStart(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	receipt := n.count(n.deployCounter())
	n.awaitPruned(receipt)
	n.Stop()
	n.launch(devnet.Config{Dir: n.dir, Retention: 10 * time.Minute}) // so that no scrub comes first
	n.awaitReady(launch.All)
	n.flipFirstPage(filepath.Join(launch.NodeFolder(n.dir, "history-1"), history.OwnStore), receipt)

	n.do(launch.Kill, "history-0")
	if said, err := n.try("node", "remove", "history-0", "--dir", n.dir); err == nil || !strings.Contains(said, "damaged") {
		t.Fatalf("with the only whole copy on it, the removal of history-0 gives: %s", said)
	}
	n.do(launch.Start, "history-0")
	n.awaitReady("role:history") // the other has mended its copy
	n.weft("node", "remove", "history-0", "--dir", n.dir)
	n.restart("role:gateway")
	if now := n.differs(receipt); now != "" {
		t.Errorf("the receipt is now %s", now)
	}
}
