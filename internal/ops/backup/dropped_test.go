package backup_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/internal/sequencer/raftstore"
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

// awaitCompaction waits until the sequencer's folder no longer has the log's start, from which a recovery would seal dropped blocks again.
func awaitCompaction(t *testing.T, r *hosttest.Rig, b *backup.Backup) {
	r.Until("the Raft log has a snapshot", func() bool {
		left, err := raftstore.ReadRemains(t.Context(), &node.Env{Cluster: r.File, FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir, Log: b.Log})
		time.Sleep(time.Second) // each look derives the whole log
		return err == nil && len(left.Batches) > 0 && left.Batches[0].Seq > 1
	})
	r.Pruned(0, 1)
}

func TestADropUpToTheLastSnapshotsLeavesEnoughToRecover(t *testing.T) {
	if clocktest.Run(t, TestADropUpToTheLastSnapshotsLeavesEnoughToRecover) {
		return
	}
	r, b := withBucket(t)
	backUp(t, r, b)
	sealMore(t, r)
	r.Stop("history-0")
	r.Run(100)
	_ = b.Keep(t.Context(), r.Operator, once) // it takes snapshots that history never passes, and may say so
	r.Check()
	wipeAll(r)
	dropByHand(t, b, lastSnapshots(b))
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

func TestARunningBackupsLedgerIsAsNewAsItsLastSnapshots(t *testing.T) {
	if clocktest.Run(t, TestARunningBackupsLedgerIsAsNewAsItsLastSnapshots) {
		return
	}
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
	if result, err := recovery.FromStores(t.Context(), b, nil); err != nil || result.Position < r.Last() {
		t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
	}
}

func TestARecoveryTakesTheNoncesFromASequencerIfHistoryDoesNotReachTheLedger(t *testing.T) {
	if clocktest.Run(t, TestARecoveryTakesTheNoncesFromASequencerIfHistoryDoesNotReachTheLedger) {
		return
	}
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
			awaitCompaction(t, r, b)
			r.Stop("history-0")
			r.Run(100)
			r.Check()
			logs := []backup.NodeFolder{{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}}
			wipeAll(r)
			dropByHand(t, b, lastSnapshots(b))
			if mustSucceed(t, vfs.Copy(b.FS, "/old", "/backup/ledger")); trouble == "damaged" {
				flipBit(t, b.FS, "/backup/ledger")
				flipBit(t, b.FS, "/backup/ledger.spare")
			}

			_, err := recovery.FromStores(t.Context(), b, nil)
			mustFail(t, err, "it has the nonces only as of")
			var result *recovery.Result
			for range 2 { // it may be repeated
				if result, err = recovery.Run(t.Context(), b, recovery.Options{Logs: logs}); err != nil || result.Position < r.Last() {
					t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
				}
			}
			r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
			bringBack(t, r, afterPowerLoss(b))
			checkSums(t, r, result.Position)
		})
	}
}

func TestARecoveryGivesUpAndVouchesForNoBlockOfTheNewLog(t *testing.T) {
	if clocktest.Run(t, TestARecoveryGivesUpAndVouchesForNoBlockOfTheNewLog) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	b.Cluster = new(*r.File)
	b.Cluster.History.DroppedBeforeBlock, b.Cluster.History.VouchedBeforeBlock = 1_000_000, 1_000_000
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	saved, err := b.FS.Open("/backup/" + cluster.FileName)
	mustSucceed(t, err)
	defer saved.Close()
	var file cluster.File
	mustSucceed(t, json.NewDecoder(saved).Decode(&file))
	for _, got := range []cluster.HistorySettings{b.Cluster.History, file.History} {
		if got.DroppedBeforeBlock != result.Block+1 || got.VouchedBeforeBlock != result.Block+1 {
			t.Errorf("the new log begins after block %d, with the settings %+v", result.Block, got)
		}
	}
}

// restoredHistory returns what a restore gives a history node.
func restoredHistory(t *testing.T, b *backup.Backup, disk vfs.FS) *catalog.Catalog {
	_, err := restore.Node(t.Context(), b, b.Cluster.WithRole(cluster.History)[0], disk, nodetest.Dir)
	mustSucceed(t, err)
	c := catalog.New(objects.Folder(disk, nodetest.Dir+"/"+history.OwnStore), b.Cluster)
	mustSucceed(t, c.Refresh(t.Context(), true))
	return c
}

func TestARestoreBringsDroppedSegmentsBackOnlyForArchiveHostsAndIfTheyFit(t *testing.T) {
	if clocktest.Run(t, TestARestoreBringsDroppedSegmentsBackOnlyForArchiveHostsAndIfTheyFit) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	sealMore(t, r)
	backUp(t, r, b)
	wipeAll(r)
	segments := catalogOf(t, b).Segments(0)
	last := segments[len(segments)-1]
	b.Cluster = new(*r.File)
	b.Cluster.History.DroppedBeforeBlock = last.FirstBlock
	expect := func(when string, c *catalog.Catalog, want []segment.Ref) {
		if !slices.Equal(c.Segments(0), want) || c.Unindexed() != nil {
			t.Errorf("%s, the node has %d of %d segments, and no index of %v", when, len(c.Segments(0)), len(segments), c.Unindexed())
		}
	}
	expect("without archive hosts", restoredHistory(t, b, vfs.NewMem()), []segment.Ref{last})

	b.Cluster.Nodes = append(slices.Clone(b.Cluster.Nodes), cluster.Node{Name: "archive", Role: cluster.Host, Archive: true})
	expect("with an archive host", restoredHistory(t, b, vfs.NewMem()), segments)
	disk := vfs.NewMem()
	small := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpCreate || !strings.Contains(op.Path, "unfinished") {
			return nil
		}
		if held, _ := disk.List(nodetest.Dir + "/history/segments"); len(held) >= 2 {
			return syscall.ENOSPC
		}
		return nil
	}))
	expect("on a small disk", restoredHistory(t, b, small), []segment.Ref{last})
}

func TestARepeatedRecoveryKeepsTheIndexOfDroppedBlocks(t *testing.T) {
	if clocktest.Run(t, TestARepeatedRecoveryKeepsTheIndexOfDroppedBlocks) {
		return
	}
	r, b := withBucket(t)
	awaitCompaction(t, r, b)
	backUp(t, r, b)
	logs := outrunHistory(t, r, b)
	dropByHand(t, b, lastSnapshots(b))
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)

	// As if a history node of that try had merged the indexes, and so given them its log's name.
	store, err := b.Segments()
	mustSucceed(t, err)
	labels, err := history.Labels(t.Context(), store)
	mustSucceed(t, err)
	dropped := b.Cluster.History.DroppedBeforeBlock
	indexes, err := store.List(t.Context(), segment.Indexes, "")
	mustSucceed(t, err)
	for _, index := range indexes {
		data, err := store.Read(t.Context(), index.Name, 0, int(index.Bytes))
		ref, _ := segment.ParseRef(index.Name, index.Bytes)
		ref.Log = labels[0]
		mustSucceed(t, errors.Join(err, store.Put(t.Context(), ref.Name(), bytes.NewReader(data), ref.Bytes), store.Delete(t.Context(), index.Name)))
	}

	_, err = recovery.Run(t.Context(), b, recovery.Options{Logs: logs})
	mustSucceed(t, err)
	if attempts, err := catalogOf(t, b).Linked().Attempts(t.Context(), common.Hash{1}, dropped); attempts != nil || err != nil || dropped == 0 {
		t.Errorf("with history dropped before block %d, an unknown hash has %v, %v", dropped, attempts, err)
	}
}
