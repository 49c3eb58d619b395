package host_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
)

const diskBytes, withinReserve, withinFloor = 1 << 30, 80 << 20, 8 << 20

// A measuredDisk has as much room as a test says.
type measuredDisk struct {
	vfs.FS
	taken atomic.Uint64
}

func (d *measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, UsedBytes: d.taken.Load(), AvailBytes: diskBytes - d.taken.Load()}, nil
}

func (d *measuredDisk) leave(free uint64) { d.taken.Store(diskBytes - free) }

func measure(t *testing.T, r *hosttest.Rig, name string) *measuredDisk {
	r.Stop(name)
	disk := &measuredDisk{FS: r.FS(name)}
	r.SetFS(name, disk)
	r.StartHost(name)
	r.Ready(name)
	t.Cleanup(func() { disk.leave(diskBytes) }) // or the host could not stop
	return disk
}

func TestAGroupIsFullWhileHalfOfItsHostsLackRoom(t *testing.T) {
	if clocktest.Run(t, TestAGroupIsFullWhileHalfOfItsHostsLackRoom) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	one, other, g := measure(t, r, first), measure(t, r, second), r.Operator.Member(first).Group
	r.Ease()
	expect := func(when string, want ...entry.Group) {
		t.Helper()
		time.Sleep(7 * time.Second)
		reply, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.Teams, &protocol.TeamsRequest{})
		if err != nil || !slices.Equal(reply.FullGroups, want) {
			t.Fatalf("%s, the leader says %+v: %v", when, reply, err)
		}
	}
	one.leave(withinReserve)
	expect("with one full disk of three")
	other.leave(withinReserve)
	expect("with two", g)
	counter := entry.Range{First: r.Counters[1-g].Address, Last: r.Counters[1-g].Address}
	if mover.Request(t.Context(), r.Operator, &protocol.MoveRequest{Range: counter, To: g}) == nil {
		t.Error("a move to the full group has begun")
	}
	r.Move(int(g), 1-g)
	other.leave(diskBytes)
	expect("with room again")
	r.Stop(third)
	expect("with one full disk of two", g)
	r.StartHost(third)
	r.Check()
}

func TestAGroupWhoseDisksAreFullGivesACopy(t *testing.T) {
	if clocktest.Run(t, TestAGroupWhoseDisksAreFullGivesACopy) {
		return
	}
	for name, isUnderLoad := range map[string]bool{"under load": true, "with results that are only in memory": false} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.New(t, 2, 4)
			if isUnderLoad {
				r.Run(200)
			}
			for _, disk := range []*measuredDisk{measure(t, r, first), measure(t, r, second)} {
				defer disk.leave(diskBytes)
				disk.leave(withinFloor)
			}
			if r.Stop(third); !isUnderLoad {
				r.Run(200)
				r.Rest()
			}
			r.Ease()
			r.Until("the hosts can't save", func() bool { return r.Env(first).NotReady() != "" && r.Env(second).NotReady() != "" })
			r.SetFS(third, vfs.NewMem())
			r.StartHost(third)
			r.Ready(third)
			expectCounted(r, third, "snapshots_copied")
			r.Check()
		})
	}
}

func TestANewHostWhoseCopyDoesNotFitMakesNoGroupFull(t *testing.T) {
	if clocktest.Run(t, TestANewHostWhoseCopyDoesNotFitMakesNoGroupFull) {
		return
	}
	r := hosttest.New(t, 2, 4)
	r.Stop(second)
	r.Stop(third)
	r.Run(200)
	r.Outlast()
	r.Rest()
	disk := &measuredDisk{FS: vfs.NewMem()}
	disk.leave(withinFloor)
	defer disk.leave(diskBytes) // or the host could not stop
	r.SetFS(third, disk)
	r.StartHost(third)
	time.Sleep(7 * time.Second)
	if health, err := protocol.Health.Call(t.Context(), r.Operator.Member(third).Peer, &protocol.None{}); err != nil || !health.LacksRoom || health.Position > 0 {
		t.Fatalf("the new host says %+v: %v", health, err)
	}
	if reply, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.Teams, &protocol.TeamsRequest{}); err != nil || len(reply.FullGroups) > 0 {
		t.Fatalf("the leader says %+v: %v", reply, err)
	}
}

// Bug 740. The copy fits, but only within the reserve.
func TestANewHostCountsTowardsAFullGroupOnlyOnceItHasCaughtUp(t *testing.T) {
	if clocktest.Run(t, TestANewHostCountsTowardsAFullGroupOnlyOnceItHasCaughtUp) {
		return
	}
	for name, prunedThrough := range map[string]entry.Position{"it catches up": 0, "it does not": entry.Forever} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.New(t, 1, longRetention)
			r.Stop(second)
			r.Stop(third)
			r.Run(50)
			r.Rest()
			disk := &measuredDisk{FS: vfs.NewMem()}
			disk.leave(withinReserve)
			r.SetFS(third, disk)
			censor := &hosttest.Censor{PrunedThrough: prunedThrough}
			r.LaunchBehind(third, censor)
			time.Sleep(10 * time.Second)
			health, err := protocol.Health.Call(t.Context(), r.Operator.Member(third).Peer, &protocol.None{})
			if err != nil || !health.LacksRoom || health.Position == 0 {
				t.Fatalf("the new host says %+v: %v", health, err)
			}
			stock, err := protocol.Stock.Call(t.Context(), r.Operator.Member(third).Peer, &protocol.StockRequest{})
			if counts := prunedThrough == 0; err != nil || stock.LacksRoom != counts || censor.ToldFull.Load() != counts {
				t.Fatalf("it calls its group full: %v. It tells its replicas %+v: %v", censor.ToldFull.Load(), stock, err)
			}
		})
	}
}
