package sequencer

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// withoutArchive returns an empty disk on which the relay can save nothing until release is called.
func withoutArchive(t *testing.T) (memory *vfs.MemFS, disk vfs.FS, release func()) {
	memory, held := vfs.NewCrashableMem(), make(chan struct{})
	return memory, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			select {
			case <-held:
			case <-t.Context().Done():
			}
		}
		return nil
	})), sync.OnceFunc(func() { close(held) })
}

// awaitSnapshots returns once each of the nodes has saved two more, and so has dropped the records before the first.
func (g *group) awaitSnapshots(names ...string) {
	for range 2 {
		before := map[string]string{}
		for _, name := range names {
			before[name] = g.snapshotFile(name)
		}
		for _, name := range names {
			g.eventually(name+" takes another snapshot", func() bool { return g.snapshotFile(name) != before[name] })
		}
	}
}

// No node that keeps data runs, and no machine has a memo. So only sequencers that have seen the log grow can vouch for its end.
func TestRestartsThatWaitForReadinessRaiseNoQuestion(t *testing.T) {
	if clocktest.Run(t, TestRestartsThatWaitForReadinessRaiseNoQuestion) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, eager)
	for round := range 20 {
		g.submit(1)
		leader, followers := g.roles()
		g.awaitSnapshots(append(followers, leader)...)
		for _, name := range []string{followers[round%2], followers[1-round%2], leader} {
			g.restart(name, vfs.NewCrashableMem())
			g.ready(name)
		}
	}
	g.submit(1)
}

func TestEachDiskMayBeReplacedOnceTheLastIsReady(t *testing.T) {
	if clocktest.Run(t, TestEachDiskMayBeReplacedOnceTheLastIsReady) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, eager)
	g.submit(20)
	leader, followers := g.roles()
	g.awaitSnapshots(append(followers, leader)...)
	for _, name := range append(followers, leader) {
		memory, disk, release := withoutArchive(t)
		g.restart(name, disk)
		g.check(name) // in memory
		g.eventually(name+" waits for its relay", func() bool {
			why := g.envs[name].NotReady()
			if why == "" {
				t.Fatalf("%s is ready, though its relay has saved nothing", name)
			}
			return strings.Contains(why, "its relay has saved")
		})
		if name == followers[0] {
			request := &protocol.ChangeRequest{Remove: followers[1]}
			if _, _, err := peers.AskLeader(t.Context(), g.operator, protocol.ChangeNodes, request); rpc.CodeOf(err) != rpc.Invalid {
				t.Fatalf("a sequencer's removal on the strength of %s: %v", name, err)
			}
		}
		release()
		g.ready(name)
		g.restart(name, memory.CrashClone(vfs.CrashCloneCfg{}))
		g.ready(name)
		g.submit(1)
	}
	g.checkAll()
}

func TestASequencerThatCanSaveNoSnapshotTakesOnlySoManyRecords(t *testing.T) {
	if clocktest.Run(t, TestASequencerThatCanSaveNoSnapshotTakesOnlySoManyRecords) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, func(ctx context.Context, env *node.Env) error {
		return run(ctx, env, compaction{keepBytes: 64 << 20, catchUpBytes: 64 << 20, unsavedBytes: 1 << 20})
	})
	leader, followers := g.roles()
	name := followers[0]
	_, disk, release := withoutArchive(t)
	g.restart(name, disk)
	g.check(name)
	g.awaitSnapshots(leader) // by when this one has begun its first
	position := func() entry.Position {
		health, err := protocol.Health.Call(t.Context(), g.operator.Member(name).Peer, &protocol.None{})
		if err != nil {
			t.Fatal(err)
		}
		return health.Position
	}
	// It keeps up with each transaction until it is full.
	for full := false; !full; {
		if len(g.saved) > 100 {
			t.Fatal("it has taken 25 MiB of records, and may keep 1")
		}
		g.apply(&protocol.SubmitRequest{Settled: []entry.Settlement{{Inputs: make([]byte, 256<<10)}}})
		g.submit(1)
		for began := time.Now(); !full && position() < entry.Position(len(g.saved)); time.Sleep(time.Millisecond) {
			full = time.Since(began) > 2*time.Second
		}
	}
	release()
	g.ready(name)
	g.check(name)
}

func TestALeaderThatCanSaveNoSnapshotHandsOver(t *testing.T) {
	if clocktest.Run(t, TestALeaderThatCanSaveNoSnapshotHandsOver) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, func(ctx context.Context, env *node.Env) error {
		return run(ctx, env, compaction{keepBytes: 64 << 20, catchUpBytes: 64 << 20, unsavedBytes: 1 << 20})
	})
	stuck := map[string]*atomic.Bool{}
	g.submit(1)
	for name := range g.envs {
		g.ready(name)
		g.Stop(name)
		hangs := new(atomic.Bool)
		stuck[name] = hangs
		g.restart(name, errorfs.Wrap(g.FS(name), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hangs.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/snapshot-") {
				<-t.Context().Done()
			}
			return nil
		})))
		g.ready(name)
	}
	leader, _ := g.roles()
	stuck[leader].Store(true)
	g.eventually("another leads", func() bool {
		g.apply(&protocol.SubmitRequest{Settled: []entry.Settlement{{Inputs: make([]byte, 32<<10)}}})
		time.Sleep(50 * time.Millisecond)
		return g.gateway.Leader().Name != leader
	})
}
