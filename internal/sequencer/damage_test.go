package sequencer

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sector/sectortest"
)

// flipTransaction flips a bit of one transaction in a disk's Raft log.
func (g *group) flipTransaction(disk vfs.FS, n int) vfs.FS {
	const raft = nodetest.Dir + "/raft/"
	names, _ := disk.List(raft)
	file, err := disk.OpenReadWrite(raft+names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "log-") })], vfs.WriteCategoryUnspecified)
	if err != nil {
		g.t.Fatal(err)
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	at := bytes.Index(data, attempt(n).Raw)
	if _, err := file.WriteAt([]byte{data[at] ^ 1}, int64(at)); err != nil || file.Sync() != nil {
		g.t.Fatal(err)
	}
	return disk
}

func TestALoneSequencerDoesNotGoOnFromDamage(t *testing.T) {
	if clocktest.Run(t, TestALoneSequencerDoesNotGoOnFromDamage) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1}, Run)
	const name = "sequencer-0"
	g.submit(8)
	disk := g.flipTransaction(g.disk(name), 3)
	for range 2 { // the second start finds a log that is sound, but short
		g.restart(name, disk)
		g.eventually("it says why it waits", func() bool {
			why := g.envs[name].NotReady()
			if why == "" {
				t.Fatal("it goes on without five saved transactions")
			}
			return strings.Contains(why, "is damaged")
		})
		disk = g.disk(name)
	}
}

func TestADamagedDiskDoesNotCountInGivingUp(t *testing.T) {
	if clocktest.Run(t, TestADamagedDiskDoesNotCountInGivingUp) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	gone, left := g.roles()
	g.checkAll()
	g.Stop(left[1])
	g.submit(7)
	g.Stop(gone)
	g.restart(left[0], g.flipTransaction(g.disk(left[0]), 3))
	g.start(left[1])
	g.eventually("it refuses", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := protocol.GiveUp.Call(ctx, g.operator.Member(left[0]).Peer, &protocol.GiveUpRequest{Names: []string{gone}})
		if err == nil {
			t.Fatal("it gives up the only sequencer that has five saved transactions")
		}
		return rpc.CodeOf(err) == rpc.Invalid
	})
	g.start(gone)
	g.submit(1)
	g.checkAll()
}

func TestASequencerWithABadSectorCatchesUp(t *testing.T) {
	if clocktest.Run(t, TestASequencerWithABadSectorCatchesUp) {
		return
	}
	for _, file := range []string{"raft/log-", "raft/snapshot-", "relay/MANIFEST-", "label", "continuity"} {
		t.Run(file, func(t *testing.T) {
			g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
			g.submit(5)
			leader, followers := g.roles()
			victim := followers[0]
			g.check(victim)
			g.Stop(victim)
			g.restart(victim, sectortest.Spoil(t, g.FS(victim), nodetest.Dir+"/"+file))
			g.ready(victim)
			g.Stop(leader) // from here on nothing is saved without the victim
			g.submit(5)
			g.check(victim)
		})
	}
}

func TestALoneSequencerOutlastsABadSector(t *testing.T) {
	if clocktest.Run(t, TestALoneSequencerOutlastsABadSector) {
		return
	}
	for _, file := range []string{"raft/log-", "raft/snapshot-", "raft/end"} {
		t.Run(file, func(t *testing.T) {
			const name = "sequencer-0"
			g := newGroup(t, cluster.Shape{Sequencers: 1}, Run)
			g.submit(5)
			g.Stop(name)
			var mended atomic.Bool
			g.restart(name, errorfs.Wrap(g.FS(name), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt; reads && strings.Contains(op.Path, file) && !mended.Load() {
					return syscall.EIO
				}
				return nil
			})))
			if file != "raft/end" { // which it can do without
				g.eventually("it says why it waits", func() bool { return t.Failed() || strings.Contains(g.envs[name].NotReady(), "can't be read") })
				mended.Store(true)
			}
			g.submit(5)
			g.checkAll()
		})
	}
}
