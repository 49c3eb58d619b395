package host_test

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/known"
)

const unfinishedCopy = nodetest.Dir + "/" + host.CopyFolder + ".part"

// shrink stops a host, and gives it a small disk with all that it had.
func shrink(t *testing.T, r *hosttest.Rig, name string) *nodetest.SmallDisk {
	r.Stop(name)
	disk := &nodetest.SmallDisk{FS: r.FS(name)}
	r.SetFS(name, disk)
	t.Cleanup(func() { // or the host could not stop
		_ = disk.RemoveAll(unfinishedCopy)
		disk.Leave(nodetest.DiskBytes)
	})
	return disk
}

// padSnapshots restarts a host, whose snapshots from then on are as large as those of a large state.
func padSnapshots(r *hosttest.Rig, name string, bytes int) {
	r.Stop(name)
	disk := r.FS(name)
	r.SetFS(name, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(path.Base(op.Path), "origin-") {
			nodetest.Fill(disk, path.Dir(op.Path)+"/padding", bytes)
		}
		return nil
	})))
	r.StartHost(name)
	r.Ready(name)
}

func expectReadyWithin(t *testing.T, r *hosttest.Rig, name string, limit time.Duration) {
	t.Helper()
	for end := time.Now().Add(limit); r.Env(name).NotReady() != ""; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the host does not come back: %s", r.Env(name).NotReady())
		}
	}
}

// Bug 626.
func TestAHostTurnsToHistoryIfNoCopyFits(t *testing.T) {
	if clocktest.Run(t, TestAHostTurnsToHistoryIfNoCopyFits) {
		return
	}
	r := hosttest.NewWithHistory(t, 1, 0, shortRetention)
	padSnapshots(r, second, 12<<20)
	padSnapshots(r, third, 12<<20)
	disk := shrink(t, r, first)
	disk.Leave(10 << 20)
	away := r.Last() + 50
	r.Pruned(0, away)
	r.Until("the replicas have pruned", func() bool {
		return min(r.Metric(second, "weft_host_oldest"), r.Metric(third, "weft_host_oldest")) > float64(away)
	})
	r.Rest()
	r.Outlast()
	r.StartHost(first)
	expectReadyWithin(t, r, first, 30*time.Second)
	r.Check()
	if left := disk.Bytes(unfinishedCopy); left > 0 {
		t.Errorf("%d bytes of a copy are left", left)
	}
}

// Bug 626 has left such disks.
func TestAHostStartsOnADiskThatAnUnfinishedCopyHasFilled(t *testing.T) {
	if clocktest.Run(t, TestAHostStartsOnADiskThatAnUnfinishedCopyHasFilled) {
		return
	}
	r := hosttest.New(t, 1, longRetention)
	disk := shrink(t, r, first)
	r.Run(50)
	r.Rest()
	disk.Leave(10 << 20)
	nodetest.Fill(disk, unfinishedCopy+"/000001.sst", 10<<20)
	r.StartHost(first)
	expectReadyWithin(t, r, first, 30*time.Second)
	r.Check()
}

// The host's replica shows that what has expired would take it well above its floor.
func TestAHostAtItsFloorFreesWhatHasExpired(t *testing.T) {
	known.Bug(t, 628).FailsWith("the host does not come back")
	if clocktest.Run(t, TestAHostAtItsFloorFreesWhatHasExpired) {
		return
	}
	const retention, floor, store = 10, nodetest.DiskBytes / 32, nodetest.Dir + "/" + host.StateFolder
	r := hosttest.New(t, 1, retention)
	disk, roomy := shrink(t, r, first), &nodetest.SmallDisk{FS: r.FS(second)}
	r.StartHost(first)
	r.Run(1000)
	disk.Leave(floor - 1)
	r.Run(20)
	r.Rest()
	time.Sleep(6 * retention * time.Second)
	t.Logf("its store has %d bytes, and its replica's %d", disk.Bytes(store), roomy.Bytes(store))
	expectReadyWithin(t, r, first, time.Minute)
}
