package backup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects/objectstest"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
)

// withBucket starts a network whose history is in a bucket. The backup has a cluster file of its own.
func withBucket(t *testing.T) (*hosttest.Rig, *backup.Backup) {
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds, objectstest.Bucket(t))
	b := newBackup(t, r)
	b.Cluster = new(*r.File)
	r.Ready("history-0")
	r.Run(100)
	return r, b
}

// lastSnapshots returns the lowest position of the groups' last snapshots, as an operator reads it in the folder.
func lastSnapshots(b *backup.Backup) entry.Position {
	var last [2]entry.Position
	names, _ := b.FS.List(b.Dir)
	for _, name := range names {
		var g, position entry.Position
		if _, err := fmt.Sscanf(name, "group-%d-%d", &g, &position); err == nil {
			last[g] = max(last[g], position)
		}
	}
	return min(last[0], last[1])
}

// dropByHand indexes and deletes the segments that end before a position, but for the last of all, in the store that the backup reads.
func dropByHand(t *testing.T, b *backup.Backup, before entry.Position) {
	t.Helper()
	segments := catalogOf(t, b).Segments(0)
	n := 0
	for ; n < len(segments)-1 && segments[n].Last < before; n++ {
		b.Cluster.History.DroppedBeforeBlock = segments[n].LastBlock + 1
	}
	for c, more := catalogOf(t, b), true; more; {
		var err error
		more, err = c.Merge(t.Context(), catalog.All)
		mustSucceed(t, err)
	}
	store, err := b.Segments()
	for _, ref := range segments[:n] {
		err = errors.Join(err, store.Delete(t.Context(), ref.Name()))
	}
	mustSucceed(t, err)
}

// sealMore adds some segments with entries to history.
func sealMore(t *testing.T, r *hosttest.Rig) {
	for range 3 {
		awaitSealed(t, r, r.Last()+50)
	}
}

func TestADropUpToTheLastSnapshotsLeavesEnoughToRecover(t *testing.T) {
	r, b := withBucket(t)
	backUp(t, r, b)
	sealMore(t, r)
	r.Stop("history-0")
	r.Run(100)
	_ = b.Keep(t.Context(), r.Operator, once) // it takes snapshots that history never passes, and may say so
	r.Check()
	wipeAll(r)
	dropByHand(t, b, lastSnapshots(b))
	recovery, err := b.Recover(t.Context(), nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, recovery.Position)
}

func TestARunningBackupsLedgerIsAsNewAsItsLastSnapshots(t *testing.T) {
	r, running := withBucket(t)
	awaitSealed(t, r, r.Last())
	r.Stop("history-0")
	stopped, err := r.Operator.Latest(t.Context())
	mustSucceed(t, err)
	r.Until("several segments are overdue", func() bool {
		head, err := r.Operator.Latest(t.Context())
		return err == nil && head.Block > stopped.Block+30
	})
	r.Run(100)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = running.Keep(t.Context(), r.Operator, backup.Schedule{Every: time.Hour}) // it ends with the test
	}()
	t.Cleanup(func() { <-done })
	r.Until("the backup has a ledger", func() bool { _, err := running.FS.Stat("/backup/ledger"); return err == nil })
	r.Start("history-0", history.Run)
	r.Until("there are snapshots", func() bool { return lastSnapshots(afterPowerLoss(running)) > 0 })
	sealMore(t, r)
	loseNetwork(t, r)

	b := afterPowerLoss(running)
	b.Cluster = new(*b.Cluster)
	dropByHand(t, b, lastSnapshots(b))
	if recovery, err := b.Recover(t.Context(), nil); err != nil || recovery.Position < r.Last() {
		t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), recovery, err)
	}
}

func TestARecoveryTakesTheNoncesFromASequencerIfHistoryDoesNotReachTheLedger(t *testing.T) {
	for _, trouble := range []string{"old", "damaged"} {
		t.Run(trouble, func(t *testing.T) {
			r, b := withBucket(t)
			backUp(t, r, b)
			mustSucceed(t, vfs.Copy(b.FS, "/backup/ledger", "/old"))
			r.Move(0, 1)
			r.Move(0, 0)
			sealMore(t, r)
			moved := r.Last()
			r.Until("the snapshots are after the moves", func() bool { backUp(t, r, b); return lastSnapshots(b) >= moved })
			r.Until("the Raft log no longer fills the gap", func() bool {
				left, err := sequencer.ReadRemains(t.Context(), &node.Env{Cluster: r.File, FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir, Log: b.Log})
				time.Sleep(time.Second) // each look derives the whole log
				return err == nil && len(left.Batches) > 0 && left.Batches[0].Seq > 1
			})
			r.Pruned(0, moved)
			r.Stop("history-0")
			r.Run(100)
			r.Check()
			logs := []backup.NodeFolder{{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}}
			wipeAll(r)
			dropByHand(t, b, lastSnapshots(b))
			if mustSucceed(t, vfs.Copy(b.FS, "/old", "/backup/ledger")); trouble == "damaged" {
				flipBit(t, b.FS, "/backup/ledger")
			}

			_, err := b.Recover(t.Context(), nil)
			mustFail(t, err, "it has the nonces only as of")
			var recovery *backup.Recovery
			for range 2 { // it may be repeated
				if recovery, err = b.RecoverWith(t.Context(), backup.RecoverOptions{Logs: logs}); err != nil || recovery.Position < r.Last() {
					t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), recovery, err)
				}
			}
			r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
			bringBack(t, r, afterPowerLoss(b))
			checkSums(t, r, recovery.Position)
		})
	}
}
