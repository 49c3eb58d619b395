package history_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
)

// An operator who sees the node ready goes on to the next one's disk, which has the last copy.
func TestANodeOnAnEmptyDiskIsReadyOnlyWithACopy(t *testing.T) {
	n := start(t, 2, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	n.Stop("history-0")
	n.Stop("history-1")
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	n.SetFS("history-1", vfs.NewMem())
	n.run("history-1")
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(time.Millisecond) {
		if n.envs["history-1"].NotReady() == "" {
			t.Fatalf("it is ready after %v, with no copy of what is pruned", time.Since(began))
		}
	}

	n.run("history-0")
	n.awaitState("history-1", "")
	n.Stop("history-0")
	n.askAgain()
}
