//go:build slow

package operator_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// docs/nodes.md: "Wait for its /readyz before the next: only then is its copy whole, checked and durable."
// Two history nodes with stores of their own get new disks in turn.
func TestReplacingEachHistoryDiskInTurnLosesNothing(t *testing.T) {
	for _, fault := range []string{"Control", "TheSourceIsDown", "TheSourceHasOneFlippedBit"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
			counter := n.deployCounter()
			time.Sleep(3 * time.Second) // the first segment has none of these receipts
			var receipts []gjson.Result
			for range 10 {
				receipts = append(receipts, n.count(counter))
				time.Sleep(300 * time.Millisecond)
			}
			n.awaitForgotten(receipts[len(receipts)-1])

			n.Do(launch.Wipe, "history-1")
			switch fault {
			case "TheSourceIsDown":
				n.Do(launch.Kill, "history-0")
			case "TheSourceHasOneFlippedBit":
				segments, _ := filepath.Glob(filepath.Join(launch.NodeFolder(n.Dir, "history-0"), "history", "segments", "*"))
				n.flipIn(segments[0], func(size int) int { return size / 2 })
			}
			n.Do(launch.Start, "history-1")
			if !testnet.Within(20*time.Second, func() bool { return n.NotReady("history-1") == "" }) {
				t.Logf("history-1 rightly says: %s", n.NotReady("history-1"))
				return
			}
			if fault == "TheSourceHasOneFlippedBit" { // this is no passing moment
				time.Sleep(10 * time.Second)
				t.Logf("10 s later history-1 says %q, and history-0 %q", n.NotReady("history-1"), n.NotReady("history-0"))
			}
			t.Logf("history-1 is ready, and has history up to block %d; the receipts reach block %d", n.sealed("history-1"), blockOf(receipts[9]))

			n.StartAfter(launch.Wipe, "history-0")
			time.Sleep(6 * time.Second)
			n.Restart("role:gateway") // it remembers its own last receipts
			t.Logf("in the end history-0 says %q", n.NotReady("history-0"))
			n.expectReceipts(receipts...)
		})
	}
}
