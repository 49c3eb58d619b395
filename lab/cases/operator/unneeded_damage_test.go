//go:build slow

package operator_test

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/objects/objectstest"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// The network is idle from before its snapshot on, so a restore needs none of the segments up to the block of that snapshot's proof.
func TestDamageInABucketThatNoRestoreNeedsDoesNotStopARecovery(t *testing.T) {
	store := objectstest.Bucket(t)
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: 4 * time.Second, HistoryStore: store})
	backup, out, counter := filepath.Join(t.TempDir(), "backup"), t.TempDir(), n.deployCounter()
	n.awaitSealed(n.count(counter))
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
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

	bucket, err := objects.Open(store)
	n.Must(err)
	listed, err := bucket.List(t.Context(), segment.Segments, "")
	n.Must(err)
	for _, o := range listed {
		if ref, ok := segment.ParseRef(o.Name, o.Bytes); ok && ref.LastBlock <= unneeded {
			n.Must(bucket.Put(t.Context(), o.Name, bytes.NewReader(make([]byte, o.Bytes)), o.Bytes))
		}
	}
	n.Weft("recover", "--from", backup, "--out", out)
	n.restoreAndStart(backup, out)
	n.count(counter)
	if count, err := n.countOf(counter); err != nil || count != 2 {
		t.Errorf("the counter is at %d, not 2: %v", count, err)
	}
}

// The network has been idle since the backup, so the damaged segment has no position that a restore needs.
func TestADamagedSegmentOfEmptyBlocksInABucketDoesNotStopARecovery(t *testing.T) {
	store := objectstest.Bucket(t)
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: 4 * time.Second, HistoryStore: store})
	backup, out, counter := filepath.Join(t.TempDir(), "backup"), t.TempDir(), n.deployCounter()
	n.awaitSealed(n.count(counter))
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	saved := n.sealed("history-0")
	n.Until("more is sealed", func() bool { return n.sealed("history-0") > saved+60 })
	n.Do(launch.Kill, launch.All)
	n.Stop()

	bucket, err := objects.Open(store)
	n.Must(err)
	listed, err := bucket.List(t.Context(), segment.Segments, "")
	n.Must(err)
	o := listed[len(listed)-2]
	n.Must(bucket.Put(t.Context(), o.Name, bytes.NewReader(make([]byte, o.Bytes)), o.Bytes))
	n.Weft("recover", "--from", backup, "--out", out)
	n.restoreAndStart(backup, out)
	n.count(counter)
	if count, err := n.countOf(counter); err != nil || count != 2 {
		t.Errorf("the counter is at %d, not 2: %v", count, err)
	}
}

// The ledger has read the bucket's last segment, which has no entries. Only the sealing of what a survivor has needs it.
func TestASurvivorMakesUpForADamagedLastSegmentInABucket(t *testing.T) {
	store := objectstest.Bucket(t)
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: time.Hour, HistoryStore: store})
	backup, out, counter := filepath.Join(t.TempDir(), "backup"), t.TempDir(), n.deployCounter()
	receipt := n.count(counter)
	n.sealNow(blockOf(receipt))
	n.sealNow(n.sealed("history-0") + 1)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Kill, launch.All)
	n.Stop()

	bucket, err := objects.Open(store)
	n.Must(err)
	listed, err := bucket.List(t.Context(), segment.Segments, "")
	n.Must(err)
	last := listed[len(listed)-1]
	n.Must(bucket.Put(t.Context(), last.Name, bytes.NewReader(make([]byte, last.Bytes)), last.Bytes))
	n.Weft("recover", "--from", backup, "--out", out, "--log", n.Dir)
	n.restoreAndStart(backup, out)
	n.sealNow(blockOf(n.count(counter)))
	if now := n.differs(receipt); now != "" {
		t.Errorf("the receipt is now %s", now)
	}
	if count, err := n.countOf(counter); err != nil || count != 2 {
		t.Errorf("the counter is at %d, not 2: %v", count, err)
	}
}
