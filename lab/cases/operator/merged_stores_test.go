//go:build slow

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// An early copy of a backup is recovered twice, as in a rehearsal, and then the backup itself is. All the stores are merged into the last network's.
// Its nodes know their log's past from nothing but the log: their disks are new, and their store has kept only its label and its objects.
func TestNoStoreThatIsMergedInChangesAReceipt(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 2 * time.Second})
	backup, rehearsal, counter := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "copy"), n.deployCounter()
	var others []string
	run := func(count int) (receipts []gjson.Result) {
		for range count {
			receipts = append(receipts, n.count(counter))
			time.Sleep(100 * time.Millisecond)
		}
		n.awaitSealed(receipts[count-1])
		return receipts
	}
	backUp := func(to string) { n.Weft("backup", "--cluster", n.ClusterFile, "--to", to) }
	recoverFrom := func(from string) {
		n.Stop()
		others = append(others, n.ownStore("history-0"))
		n.recoverFrom(from)
	}

	kept := run(5)
	backUp(backup)
	n.Must(exec.Command("cp", "-a", backup, rehearsal).Run())
	kept = append(kept, run(5)...)
	backUp(backup)
	lost := run(20)
	recoverFrom(rehearsal)
	lost = append(lost, run(60)...)
	backUp(rehearsal)
	recoverFrom(rehearsal)
	lost = append(lost, run(5)...)
	recoverFrom(backup)
	kept = append(kept, run(20)...)

	check := func(when string) {
		n.AwaitReady("role:history")
		kept = append(kept, run(1)...)
		n.awaitPruned(kept[len(kept)-1])
		n.expectReceipts(kept...)
		for _, receipt := range lost {
			if now := n.differs(receipt); now != "null" {
				t.Fatalf("%s, another log's transaction gets %q", when, now)
			}
		}
	}
	n.StartAfter(launch.Wipe, "history-0")
	check("after a store was refilled")
	n.Do(launch.Kill, "role:history")
	n.Do(launch.Wipe, "history-1")
	directories := func(store string, except ...string) []string {
		all, err := filepath.Glob(store + "/*")
		n.Must(err)
		return slices.DeleteFunc(all, func(path string) bool { return slices.Contains(except, filepath.Base(path)) })
	}
	for _, directory := range directories(n.ownStore("history-0"), "network", "unfinished", segment.Segments, segment.Indexes) {
		n.Must(os.RemoveAll(directory))
	}
	for _, other := range others {
		for _, directory := range directories(other, "network") {
			n.Must(exec.Command("cp", "-a", directory, n.ownStore("history-0")).Run())
		}
	}
	n.Do(launch.Start, "role:history")
	check("after the merge")

	// A backup that has seen none of those recoveries has the past from the log too.
	fresh := n.newBackup()
	n.Stop()
	n.recoverFrom(fresh, "--history", n.ownStore("history-0"))
	check("after a recovery with the merged store")
	n.Weft("verify", "--cluster", n.ClusterFile)
}
