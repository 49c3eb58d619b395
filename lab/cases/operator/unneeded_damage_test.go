//go:build slow

package operator_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/objects/objectstest"
)

// The network is idle from before its snapshot on, so a restore needs none of the segments up to the block of that snapshot's proof.
func TestDamageInABucketThatNoRestoreNeedsDoesNotStopARecovery(t *testing.T) {
	store := objectstest.Bucket(t)
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: 4 * time.Second, HistoryStore: store})
	backup, counter := n.backUpACall()
	sealMore := func() uint64 {
		end := n.sealed("history-0")
		n.Until("more is sealed", func() bool { return n.sealed("history-0") > end+20 })
		return n.sealed("history-0")
	}
	unneeded := sealMore()
	sealMore()
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup) // the nonces move on, and the snapshot stays
	n.Do(launch.Kill, launch.All)
	n.Stop()

	listed, zero := n.segmentsIn(store)
	for _, o := range listed {
		if ref, ok := segment.ParseRef(o.Name, o.Bytes); ok && ref.LastBlock <= unneeded {
			zero(o)
		}
	}
	n.recoverFrom(backup)
	n.count(counter)
	n.expectCount(counter, 2)
}

// The network has been idle since the backup, so the damaged segment has no position that a restore needs.
// But unless an index covers it, no hash links the snapshot and the ledger to history's end.
func TestADamagedSegmentOfEmptyBlocksInABucketTakesAtMostTheOperatorsWord(t *testing.T) {
	t.Run("once an index covers it", func(t *testing.T) { damageEmptyBlocks(t, true) })
	t.Run("before any does", func(t *testing.T) { damageEmptyBlocks(t, false) })
}

func damageEmptyBlocks(t *testing.T, isMerged bool) {
	store := objectstest.Bucket(t)
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: 4 * time.Second, HistoryStore: store})
	backup, counter := n.backUpACall()
	bucket, err := objects.Open(store)
	n.Must(err)
	saved := n.sealed("history-0")
	n.Until("more is sealed", func() bool { return n.sealed("history-0") > saved+60 })
	listed, zero := n.segmentsIn(store)
	victim := listed[len(listed)-2]
	damaged, _ := segment.ParseRef(victim.Name, 0)
	laterIndexes := func() []objects.Object {
		indexes, err := bucket.List(t.Context(), segment.Indexes, "")
		n.Must(err)
		return slices.DeleteFunc(indexes, func(o objects.Object) bool {
			index, isIndex := segment.ParseRef(o.Name, 0)
			return !isIndex || index.LastBlock < damaged.FirstBlock
		})
	}
	if isMerged {
		n.Until("an index covers it", func() bool { return len(laterIndexes()) > 0 })
	}
	n.Do(launch.Kill, launch.All)
	n.Stop()

	zero(victim)
	if isMerged {
		n.recoverFrom(backup)
	} else {
		for _, o := range laterIndexes() {
			n.Must(bucket.Delete(t.Context(), o.Name))
		}
		n.Refuses("add --join-gaps", "recover", "--from", backup, "--out", t.TempDir())
		n.recoverFrom(backup, "--join-gaps")
	}
	n.count(counter)
	n.expectCount(counter, 2)
}

// The ledger has read the bucket's last segment, which has no entries. Only the sealing of what a survivor has needs it.
func TestASurvivorMakesUpForADamagedLastSegmentInABucket(t *testing.T) {
	store := objectstest.Bucket(t)
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: time.Hour, HistoryStore: store})
	backup, counter := filepath.Join(t.TempDir(), "backup"), n.deployCounter()
	receipt := n.count(counter)
	n.sealNow(blockOf(receipt))
	n.sealNow(n.sealed("history-0") + 1)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Kill, launch.All)
	n.Stop()

	listed, zero := n.segmentsIn(store)
	zero(listed[len(listed)-1])
	n.recoverFrom(backup, "--log", n.Dir)
	n.sealNow(blockOf(n.count(counter)))
	n.expectReceipts(receipt)
	n.expectCount(counter, 2)
}

// segmentsIn lists a bucket's segments, and returns a function that overwrites one with zeros.
func (n *network) segmentsIn(store string) (listed []objects.Object, zero func(objects.Object)) {
	bucket, err := objects.Open(store)
	n.Must(err)
	listed, err = bucket.List(n.T.Context(), segment.Segments, "")
	n.Must(err)
	return listed, func(o objects.Object) {
		n.Must(bucket.Put(n.T.Context(), o.Name, bytes.NewReader(make([]byte, o.Bytes)), o.Bytes))
	}
}
