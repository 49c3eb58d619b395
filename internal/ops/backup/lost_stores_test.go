package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

// Bug 607.
func TestANetworkComesBackThoughItsUploadsAreLost(t *testing.T) {
	if clocktest.Run(t, TestANetworkComesBackThoughItsUploadsAreLost) {
		return
	}
	for _, lost := range []string{"the label", "the store", "the earlier store"} {
		t.Run(lost, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, 60)
			b, store := newBackup(t, r), filepath.Join(t.TempDir(), "uploads")
			round(t, r, b, backup.Schedule{Upload: store})
			r.Run(10)
			switch lost {
			case "the label":
				mustSucceed(t, os.RemoveAll(filepath.Join(store, objects.Labels)))
			case "the store":
				mustSucceed(t, os.RemoveAll(store))
			case "the earlier store":
				mustSucceed(t, os.RemoveAll(store))
				mustFail(t, b.Keep(t.Context(), r.Operator, backup.Schedule{}), "give another with --upload")
				round(t, r, b, backup.Schedule{Upload: t.TempDir()})
			}
			loseNetwork(t, r)
			for i, m := range manifestsOf(t, b) {
				if away := b.OutOfReach(t.Context(), m, map[upload.Place]bool{}); slices.Equal(away, []string{store}) != (i == 0 && lost != "the label") {
					t.Errorf("for manifest %d, the stores %v are out of reach", i, away)
				}
			}
			result, err := recovery.FromStores(t.Context(), b, nil)
			if mustSucceed(t, err); (len(result.Replayed) > 0) != (lost == "the store") {
				t.Errorf("the recovery is %+v", result)
			}
			if lacking := b.Lacking(manifestsOf(t, b)[0]); lacking != nil {
				t.Errorf("the store may come back, but the snapshots of the groups %v are set aside", lacking)
			}
			bringBack(t, r, b)
			checkSums(t, r, result.Position)
			mustSucceed(t, b.Keep(t.Context(), r.Dial(certs.Operator), backup.Schedule{}))
		})
	}
}

// Bug 608.
func TestANetworkComesBackThoughHistorysBucketIsLost(t *testing.T) {
	if clocktest.Run(t, TestANetworkComesBackThoughHistorysBucketIsLost) {
		return
	}
	for name, lost := range map[string][]string{
		"its label":  {history.LabelsDirectory},
		"all it had": {history.LabelsDirectory, history.UnsealedDirectory, history.GenesisDirectory, history.WritersDirectory, segment.Segments, segment.Indexes},
	} {
		t.Run(name, func(t *testing.T) {
			r, b := withBucket(t)
			awaitSealed(t, r, r.Last())
			r.Check()
			left := recovery.Options{Logs: leave(r, "sequencer-0", "host-0-0", "host-1-0")}
			store, err := b.OpenStore()
			for _, directory := range lost {
				listed, unlisted := store.List(t.Context(), directory, "")
				for _, object := range listed {
					err = errors.Join(err, store.Delete(t.Context(), object.Name))
				}
				mustSucceed(t, errors.Join(err, unlisted))
			}
			if len(lost) > 1 {
				_, err := recovery.Run(t.Context(), b, left)
				mustFail(t, err, "add --first-recovery")
				left.First = true
			}
			result, err := recovery.Run(t.Context(), b, left)
			if mustSucceed(t, err); result.Position < r.Last() {
				t.Fatalf("position %d had a receipt, but the recovery is %+v", r.Last(), result)
			}
			for _, gap := range result.Gaps { // as the command advises
				r.File.History.DroppedBeforeBlock = gap.Last + 1
			}
			bringBack(t, r, b)
			checkSums(t, r, result.Position)
		})
	}
}

// Bug 569.
func TestAnIdleNetworkGoesBackToBeforeItsUploadsMoved(t *testing.T) {
	if clocktest.Run(t, TestAnIdleNetworkGoesBackToBeforeItsUploadsMoved) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b, old := newBackup(t, r), t.TempDir()
	r.Rest()
	time.Sleep(3 * time.Second)
	round(t, r, b, backup.Schedule{Upload: old})
	first := manifestsOf(t, b)[0]
	time.Sleep(3 * time.Second)
	round(t, r, b, backup.Schedule{Upload: t.TempDir()})
	mustSucceed(t, os.RemoveAll(old))
	loseNetwork(t, r)
	result, err := recovery.Run(t.Context(), b, recovery.Options{Until: recovery.Target{Time: first.Time}})
	if err != nil || len(result.Replayed) > 0 {
		t.Fatalf("%+v, %v", result, err)
	}
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

// Bug 574. The copy keeps almost nothing, and so would delete all that the original has.
func TestACopyAtTheSamePathThatRunsFirstDeletesNoLayers(t *testing.T) {
	if clocktest.Run(t, TestACopyAtTheSamePathThatRunsFirstDeletesNoLayers) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b, original := newBackup(t, r), filepath.Join(t.TempDir(), "original")
	b.FS, b.Dir = vfs.Default, filepath.Join(t.TempDir(), "backup")
	store := t.TempDir()
	for range 2 {
		round(t, r, b, backup.Schedule{Upload: store})
	}
	if series, _ := filepath.Glob(filepath.Join(store, "*-group-0")); len(series) != 1 {
		t.Fatalf("one folder has made the directories %v", series)
	}
	mustSucceed(t, errors.Join(os.Rename(b.Dir, original), os.CopyFS(b.Dir, os.DirFS(original))))
	for range 8 { // enough for a new first layer
		r.Run(100)
		round(t, r, b, backup.Schedule{Keep: time.Millisecond})
	}
	b.Dir = original
	mustHaveEverySnapshot(t, b)
}
