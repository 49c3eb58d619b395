//go:build slow

package operator_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/objects"
)

// The only history node loses its whole store, so it must have the tenures from a relay, and that from the recovery.
// A store from before the recovery can then be compared with the new one, across all that is lost.
func TestTenuresOutlastARecoveryAndTheLossOfAllHistory(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: 4 * time.Second})
	backup, older, counter := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "store"), n.deployCounter()
	early := n.count(counter)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Must(exec.Command("cp", "-a", filepath.Join(backup, "history"), older).Run())
	end := lastBlockIn(older)
	n.StartAfter(launch.Kill, "sequencer-0") // for another tenure
	n.awaitSealed(n.count(counter))
	n.Stop()
	n.recoverFrom(backup, "--log", n.Dir)
	for range 3 { // each within the time that one wait may take
		from := n.sealed("history-0")
		n.Until("more is sealed", func() bool { return n.sealed("history-0") > max(from, end)+entry.AncestryDepth/2 })
	}
	n.Do(launch.Kill, "history-0")
	store := n.store()
	n.remove(store, slices.Concat(refsIn(store, segment.Segments), refsIn(store, segment.Indexes)))
	n.Do(launch.Start, "history-0")
	late := n.count(counter)
	n.awaitSealed(late)
	if first := refsIn(store, segment.Segments)[0].FirstBlock; first <= end+entry.AncestryDepth+1 {
		t.Fatalf("the gap is short: from block %d to %d", end, first)
	}
	second := n.newBackup()
	n.Stop()
	before, after := n.lastTenures(older), n.lastTenures(filepath.Join(second, "history"))
	if len(before) == 0 || len(after) < len(before)+2 || !slices.Equal(after[:len(before)], before) {
		t.Errorf("the older store has the tenures %v, and the new one %v", before, after)
	}
	n.recoverFrom(second, "--history", older, "--join-gaps") // no hashes link the two
	n.Until("the receipts are back", func() bool { return n.differs(early) == "" && n.differs(late) == "" })
}

// lastTenures returns those that a store's last segment lists.
func (n *network) lastTenures(store string) entry.Tenures {
	sealed := catalog.New(objects.Folder(vfs.Default, store), n.File)
	n.Must(sealed.Refresh(n.T.Context(), true))
	end, err := sealed.EndOf(n.T.Context(), sealed.End())
	n.Must(err)
	return end.Tenures
}
