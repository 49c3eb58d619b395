package backup_test

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/internal/platform/rpc"
)

func round(t *testing.T, r *hosttest.Rig, b *backup.Backup, schedule backup.Schedule) {
	t.Helper()
	if err := b.Keep(t.Context(), r.Operator, schedule); err != nil {
		t.Fatal(err)
	}
}

func manifestsOf(t *testing.T, b *backup.Backup) []backup.Manifest {
	t.Helper()
	id, err := b.Identity()
	if err != nil {
		t.Fatal(err)
	}
	kept, err := b.Manifests(id)
	if err != nil {
		t.Fatal(err)
	}
	return kept
}

// objectsOf returns the files of a group's layers in a folder.
func objectsOf(store string, g string) []string {
	paths, _ := filepath.Glob(filepath.Join(store, "*-group-"+g, "*")) // the pattern is valid
	return paths
}

func layersIn(store string, g string) int {
	var ids []string
	for _, path := range objectsOf(store, g) {
		ids = append(ids, filepath.Base(path)[:16])
	}
	return len(slices.Compact(ids))
}

func TestAGroupComesBackFromWhatDifferentReplicasUploaded(t *testing.T) {
	if clocktest.Run(t, TestAGroupComesBackFromWhatDifferentReplicasUploaded) {
		return
	}
	for name, store := range map[string]func(testing.TB) string{"folder": testing.TB.TempDir, "bucket": objectstest.Bucket} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
			b := newBackup(t, r)
			for _, name := range replicas {
				protocol.TakeSnapshot.Handle(r.Env(name).Server, func(_ context.Context, _ *protocol.None) (*protocol.Snapshot, error) {
					t.Error("a snapshot was copied")
					return nil, rpc.Errorf(rpc.Invalid, "no")
				})
			}
			r.Run(100)
			round(t, r, b, backup.Schedule{Upload: store(t)})
			r.Move(1, 0)
			r.Stop(replicas[2]) // which made the first
			r.Run(100)
			round(t, r, b, backup.Schedule{})
			r.StartHost(replicas[2])
			kept := manifestsOf(t, b)
			if len(kept) != 2 || kept[1].Snapshots[0] <= kept[0].Snapshots[0] {
				t.Fatalf("the manifests are %+v", kept)
			}
			r.Pruned(0, r.Last()+100)
			loseGroup(r, 0)
			_ = b.Keep(t.Context(), r.Operator, backup.Schedule{}) // it fails for that group, but fetches history
			restoreGroup(t, r, b, 0)
		})
	}
}

func TestAHostRestoredFromUploadsHasTheStateOfTheRetention(t *testing.T) {
	if clocktest.Run(t, TestAHostRestoredFromUploadsHasTheStateOfTheRetention) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 5)
	b, uploads := newBackup(t, r), t.TempDir()
	for _, pause := range []time.Duration{0, 7 * time.Second, 0} {
		r.Run(20)
		round(t, r, b, backup.Schedule{Upload: uploads})
		time.Sleep(pause)
	}
	disk := vfs.NewMem()
	if _, err := restore.Group(t.Context(), b, 0, disk, "/host"); err != nil {
		t.Fatal(err)
	}
	origin, err := store.OriginOf(disk, "/host/"+host.StateFolder)
	if kept := manifestsOf(t, b); err != nil || uint64(origin.Oldest) != kept[1].Snapshots[0] {
		t.Errorf("its old state begins at %d (%v), and the manifests are %+v", origin.Oldest, err, kept)
	}
}

func TestTheOldestUploadStaysUntilAManifestIsOlderThanTheRetention(t *testing.T) {
	if clocktest.Run(t, TestTheOldestUploadStaysUntilAManifestIsOlderThanTheRetention) {
		return
	}
	if testing.Short() {
		t.Skip("it stops and starts a group four times")
	}
	const retention = 5
	r := hosttest.NewWithHistory(t, 2, 0, retention)
	b, schedule := newBackup(t, r), backup.Schedule{Upload: t.TempDir()}
	oldest := func() uint64 {
		positions, err := b.Root().Snapshots(0)
		if err != nil || len(positions) == 0 {
			t.Fatalf("the snapshots are %v: %v", positions, err)
		}
		return slices.Min(positions)
	}
	others := hostsOf(r, 1)
	var first uint64
	for range 4 {
		r.Run(20)
		for _, name := range others {
			r.Stop(name)
		}
		if err := b.Keep(t.Context(), r.Operator, schedule); err == nil {
			t.Fatal("a round without group 1 was whole")
		}
		for _, name := range others {
			r.StartHost(name)
		}
		if first = cmp.Or(first, oldest()); oldest() != first {
			t.Fatalf("old state would begin at %d, and not at %d", oldest(), first)
		}
	}
	for range 2 {
		r.Run(20)
		round(t, r, b, schedule)
		time.Sleep((retention + 2) * time.Second)
	}
	if kept := manifestsOf(t, b); oldest() != kept[0].Snapshots[0] {
		t.Errorf("the snapshot at %d has outlived the manifests %+v", oldest(), kept)
	}
}

func TestAHostThatIsBehindUploadsOnlyIfTheOthersFail(t *testing.T) {
	if clocktest.Run(t, TestAHostThatIsBehindUploadsOnlyIfTheOthersFail) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	r.Run(100)
	protocol.Outcomes.Handle(r.Env(replicas[2]).Server, func(context.Context, *protocol.OutcomesRequest) (*protocol.OutcomesReply, error) {
		return nil, rpc.Errorf(rpc.NotReady, "it is catching up")
	})
	asked := make(chan string, len(replicas))
	for _, name := range replicas {
		protocol.Upload.Handle(r.Env(name).Server, func(context.Context, *protocol.UploadRequest) (*protocol.UploadProgress, error) {
			asked <- name
			return nil, rpc.Errorf(rpc.Failed, "its disk is bad")
		})
	}
	b := newBackup(t, r)
	if err := b.Keep(t.Context(), r.Operator, backup.Schedule{Upload: t.TempDir()}); err == nil || !strings.Contains(err.Error(), replicas[0]+": its disk is bad") {
		t.Fatalf("got %v", err)
	}
	if order := []string{<-asked, <-asked, <-asked}; order[2] != replicas[2] {
		t.Errorf("it asked %v", order)
	}
	if kept, known := manifestsOf(t, b), health.NewMonitor(r.Operator).Look().Backup; len(kept) > 0 || known != nil {
		t.Errorf("without group 0, the backup counts as whole: %v, %v", kept, known)
	}
}

func TestDamagedUploadsAreMendedOrMadeAgain(t *testing.T) {
	if clocktest.Run(t, TestDamagedUploadsAreMendedOrMadeAgain) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b, store := newBackup(t, r), t.TempDir()
	r.Run(100)
	round(t, r, b, backup.Schedule{Upload: store})
	spoil := func(paths ...string) {
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if data[0] ^= 1; err != nil || os.WriteFile(path, data, 0o644) != nil {
				t.Fatal(err)
			}
		}
	}
	setAside := func() (names []string) {
		names, _ = b.FS.List(b.Dir)
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, backup.DamagedPrefix) })
	}
	spoil(objectsOf(store, "0")...)
	spoil(objectsOf(store, "1")[0])
	round(t, r, b, backup.Schedule{})
	if names := setAside(); len(names) != 1 || !strings.Contains(names[0], "group-0-") || layersIn(store, "0") != 1 || layersIn(store, "1") != 2 {
		t.Errorf("it has set aside %v, and the groups have %d and %d layers", names, layersIn(store, "0"), layersIn(store, "1"))
	}

	// A store that is away is not damaged.
	moved := filepath.Join(t.TempDir(), "moved")
	if err := os.Rename(store, moved); err != nil {
		t.Fatal(err)
	}
	if err := b.Keep(t.Context(), r.Operator, backup.Schedule{}); err == nil || !strings.Contains(err.Error(), "can't be used here") || len(setAside()) != 1 {
		t.Errorf("without its store, it gave %v, and has set aside %v", err, setAside())
	}
	round(t, r, b, backup.Schedule{Upload: moved})
	if count := layersIn(moved, "1"); count != 3 {
		t.Errorf("after the move, group 1 has %d layers", count)
	}
	r.Pruned(0, r.Last())
	loseGroup(r, 0)
	_ = b.Keep(t.Context(), r.Operator, backup.Schedule{}) // it fails for that group, but fetches history
	restoreGroup(t, r, b, 0)
}

// One copy keeps almost nothing, and so would delete all that the other has.
func TestCopiesOfAFolderDeleteNoneOfEachOthersLayers(t *testing.T) {
	if clocktest.Run(t, TestCopiesOfAFolderDeleteNoneOfEachOthersLayers) {
		return
	}
	for name, c := range map[string]struct {
		store        func(testing.TB) string
		path         string
		isOtherFirst bool
	}{
		"at the same path of another machine": {objectstest.Bucket, "/backup", true},
		"at another path":                     {testing.TB.TempDir, "/copy", true},
		"at another path, and first":          {testing.TB.TempDir, "/copy", false},
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
			b, copied := newBackup(t, r), newBackup(t, r)
			r.Run(10)
			round(t, r, b, backup.Schedule{Upload: c.store(t)})
			copied.Dir = c.path
			if _, err := vfs.Clone(b.FS, copied.FS, b.Dir, copied.Dir); err != nil {
				t.Fatal(err)
			}
			if c.isOtherFirst {
				r.Run(10)
				round(t, r, b, backup.Schedule{})
			}
			for range 8 { // enough for a new first layer
				r.Run(100)
				round(t, r, copied, backup.Schedule{Keep: time.Millisecond})
			}
			mustHaveEverySnapshot(t, b)
			r.Run(10)
			round(t, r, b, backup.Schedule{})
			mustHaveEverySnapshot(t, b)
			mustHaveEverySnapshot(t, copied)
		})
	}
}

func mustHaveEverySnapshot(t *testing.T, b *backup.Backup) {
	t.Helper()
	for _, m := range manifestsOf(t, b) {
		for g, position := range m.Snapshots {
			if _, whole, err := b.Examine(t.Context(), b.Root().Snapshot(entry.Group(g), position), backup.Folder{}, nil); !whole {
				t.Errorf("%s has lost the snapshot of group %d at position %d (%v)", b.Dir, g, position, err)
			}
		}
	}
}

func TestARunningBackupKeepsOnlyWhatItsTimeNeeds(t *testing.T) {
	if clocktest.Run(t, TestARunningBackupKeepsOnlyWhatItsTimeNeeds) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b, store := newBackup(t, r), t.TempDir()
	r.Run(100)
	r.Rest()
	status := func() *health.Report { return health.NewMonitor(r.Operator).Look() }
	if known := status().Backup; known != nil {
		t.Errorf("before any backup, the status has %v", known)
	}
	ctx, stop := context.WithTimeout(t.Context(), 40*time.Second)
	defer stop()
	_ = b.Keep(ctx, r.Operator, backup.Schedule{Upload: store, Every: time.Second, Keep: 6 * time.Second}) // it ends with the context
	kept := manifestsOf(t, b)
	if len(kept) < 3 || len(kept) > 9 || time.Since(kept[0].Time) < 6*time.Second {
		t.Errorf("at %v it keeps %+v", time.Now(), kept)
	}
	if count := layersIn(store, "0"); count > 12 {
		t.Errorf("there are %d layers", count)
	}
	r.Stop("history-0")
	r.Start("history-0", roles.Run)
	r.Until("the status has the backup again", func() bool { return status().Backup != nil })
	if known := status().Backup; known.AgeS > 15 || r.Metric("history-0", "weft_backup_due_timestamp_seconds") < float64(time.Now().Unix()) {
		t.Errorf("the status has %v", known)
	}
}

func counterAt(t *testing.T, r *hosttest.Rig, at entry.Position) (value common.Hash) {
	t.Helper()
	net := r.Dial(certs.Operator)
	r.Until("the counter is read", func() bool {
		read, err := protocol.Read.Call(t.Context(), net.Hosts(0)[0].Peer, &protocol.ReadRequest{At: at, Keys: r.Counters[:1]})
		if err == nil {
			value = read.Values[0]
		}
		return err == nil
	})
	return value
}

// The early history is dropped, so only the first manifest leads to the target.
func TestANetworkGoesBackToBeforeAMistake(t *testing.T) {
	if clocktest.Run(t, TestANetworkGoesBackToBeforeAMistake) {
		return
	}
	for _, by := range []string{"position", "time"} {
		t.Run(by, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds, objectstest.Bucket(t))
			b := newBackup(t, r)
			r.Ready("history-0")
			time.Sleep(8 * time.Second)
			round(t, r, b, backup.Schedule{Upload: objectstest.Bucket(t)})
			r.Run(150)
			head, err := r.Operator.Latest(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			// All up to the head is in earlier seconds than the target, and all of the target's second is given up.
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1350 * time.Millisecond)))
			target, early := recovery.Target{Time: time.Now()}, head.Position
			if head, err = r.Operator.Latest(t.Context()); err != nil {
				t.Fatal(err)
			} else if by == "position" {
				target = recovery.Target{Position: head.Position}
			}
			counts := map[entry.Position]common.Hash{}
			for at := early; at <= head.Position; at++ {
				counts[at] = counterAt(t, r, at)
			}
			r.Move(0, 1) // the mistake
			time.Sleep(8 * time.Second)
			round(t, r, b, backup.Schedule{})
			if need, err := b.Needs(t.Context(), r.Operator); err != nil || need.After > manifestsOf(t, b)[0].Position {
				t.Errorf("a drop would not keep what the first manifest needs: %+v, %v", need, err)
			}
			if _, err := historyadmin.Drop(t.Context(), r.Operator, manifestsOf(t, b)[1].Block, []*backup.Backup{b}, io.Discard); err != nil {
				t.Fatal(err)
			}
			last := r.Last()
			loseNetwork(t, r)

			for why, bad := range map[string]recovery.Target{"nothing here follows": {Position: last + 1000}, "history has no block": {Position: 1}} {
				if _, err := recovery.Run(t.Context(), b, recovery.Options{Until: bad}); err == nil || !strings.Contains(err.Error(), why) {
					t.Errorf("until %v: got %v, want %q", bad, err, why)
				}
			}
			// A recovery may be repeated with another end, in either direction.
			var result *recovery.Result
			for _, until := range []recovery.Target{target, {}, target} {
				if result, err = recovery.Run(t.Context(), b, recovery.Options{Until: until}); err != nil {
					t.Fatal(err)
				}
				isThere := result.Position > early && result.Position <= head.Position
				if until.IsZero() {
					isThere = result.Position >= last
				}
				if !isThere || result.SavedPosition != result.Position || len(result.Replayed) > 0 {
					t.Fatalf("until %v, which is between %d and %d: %+v", until, early, head.Position, result)
				}
			}
			bringBack(t, r, b)
			if got := counterAt(t, r, result.Position); got != counts[result.Position] {
				t.Errorf("the counter is %v, and was %v", got, counts[result.Position])
			}
			b.Network = r.Dial(certs.Operator)
			if err := b.Keep(t.Context(), b.Network, backup.Schedule{}); err != nil {
				t.Fatal(err)
			}
			expectVerified(t, b, 0)
		})
	}
}

func expectVerified(t *testing.T, b *backup.Backup, g entry.Group) *verify.Audit {
	t.Helper()
	audit, err := restore.Verify(t.Context(), b, g, backup.Folder{FS: vfs.NewMem(), Path: "/scratch"})
	if err != nil || audit.Err() != nil || audit.Hosts != 3 || audit.Values == 0 {
		t.Fatal(audit, err)
	}
	return audit
}

func TestOneGroupIsVerifiedFromItsSnapshot(t *testing.T) {
	if clocktest.Run(t, TestOneGroupIsVerifiedFromItsSnapshot) {
		return
	}
	for name, upload := range map[string]bool{"uploaded": true, "copied": false} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
			b, schedule := newBackup(t, r), backup.Schedule{}
			if b.Network = r.Operator; upload {
				schedule.Upload = t.TempDir()
			}
			r.Run(100)
			round(t, r, b, schedule)
			r.Move(1, 0)
			r.Run(100)
			if audit := expectVerified(t, b, 0); audit.Replayed == 0 || audit.Replayed >= audit.Outcomes/3 {
				t.Errorf("it did not go from the snapshot: %v", audit)
			}

			protocol.Scan.Handle(r.Env(replicas[1]).Server, func(ctx context.Context, request *protocol.ScanRequest) (*protocol.ScanReply, error) {
				page, err := protocol.Scan.Call(ctx, r.Operator.Member(replicas[0]).Peer, request)
				if err == nil {
					page.Keys[0].Address[19]++
					page.Values[1][0]++
				}
				return page, err
			})
			audit, err := restore.Verify(t.Context(), b, 0, backup.Folder{FS: vfs.NewMem(), Path: "/scratch"})
			if err != nil || audit.Mismatches.Count != 3 || !strings.Contains(audit.Err().Error(), replicas[1]) {
				t.Errorf("with a key missing, one too many and a wrong value: %v, %v", audit, err)
			}
		})
	}
}

// While a network is idle, each upload has the same position, and has seen later blocks than the one before.
func TestAnIdleNetworkGoesBackToItsFirstManifest(t *testing.T) {
	if clocktest.Run(t, TestAnIdleNetworkGoesBackToItsFirstManifest) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	r.Rest()
	time.Sleep(8 * time.Second)
	round(t, r, b, backup.Schedule{Upload: t.TempDir()})
	first := manifestsOf(t, b)[0]
	for range 2 {
		time.Sleep(8 * time.Second)
		round(t, r, b, backup.Schedule{})
	}
	if kept := manifestsOf(t, b); len(kept) != 3 || kept[2].Snapshots[0] != first.Snapshots[0] {
		t.Fatalf("the manifests are %+v", kept)
	}
	loseNetwork(t, r)
	result, err := recovery.Run(t.Context(), b, recovery.Options{Until: recovery.Target{Time: first.Time}})
	if err != nil || len(result.Replayed) > 0 {
		t.Fatalf("%+v, %v", result, err)
	}
	bringBack(t, r, b)
}

// Once its changes outweigh its first layer, an upload is whole, and its host reads none of the earlier layers.
func TestAnIdleNetworksSnapshotIsReadThoughNoUploadBuildsOnIt(t *testing.T) {
	if clocktest.Run(t, TestAnIdleNetworksSnapshotIsReadThoughNoUploadBuildsOnIt) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b, store := newBackup(t, r), t.TempDir()
	round(t, r, b, backup.Schedule{Upload: store})
	r.Run(1000)
	r.Rest()
	time.Sleep(8 * time.Second)
	round(t, r, b, backup.Schedule{})
	for _, path := range objectsOf(store, "0") {
		data, err := os.ReadFile(path)
		if data[0] ^= 1; err != nil || os.WriteFile(path, data, 0o644) != nil {
			t.Fatal(err)
		}
	}
	round(t, r, b, backup.Schedule{})
	b.Network = r.Operator
	if audit := expectVerified(t, b, 0); audit.Replayed > 0 {
		t.Errorf("it did not go from a snapshot: %v", audit)
	}
}

// Bug 568.
func TestABackupThatHasLostASnapshotReplacesNoWholeOne(t *testing.T) {
	if clocktest.Run(t, TestABackupThatHasLostASnapshotReplacesNoWholeOne) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b, schedule := newBackup(t, r), backup.Schedule{Upload: t.TempDir(), Keep: 8 * time.Second}
	next := func(after time.Duration) []backup.Manifest {
		time.Sleep(after)
		round(t, r, b, schedule)
		return manifestsOf(t, b)
	}
	r.Run(50)
	next(0)
	r.Run(50)
	early := next(0)
	r.Run(50)
	r.Rest()
	if err := b.Root().SetAside(1, early[1].Snapshots[1], backup.LostPrefix); err != nil {
		t.Fatal(err)
	}
	kept := next(schedule.Keep)
	if len(kept) != 3 || kept[0].Block != early[0].Block || b.Lacking(kept[0]) != nil || !slices.Equal(b.Lacking(kept[1]), []entry.Group{1}) {
		t.Fatalf("of %+v, it keeps %+v", early, kept)
	}
	if last := next(schedule.Keep); len(last) != 2 || last[0].Block != kept[2].Block {
		t.Errorf("of %+v, it keeps %+v", kept, last)
	}
}
