package snapshot_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/format"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/snapshot"
)

const records = 40

func record(i int) (key, value []byte) {
	value = make([]byte, 300<<10)
	rand.NewChaCha8([32]byte{byte(i)}).Read(value)
	return fmt.Append(nil, i), value
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A scene is two sources with the same records, each in a file of its own, and a receiver.
type scene struct {
	*nodetest.Cluster
	sources  []*peers.Member
	receiver *node.Env
	taken    atomic.Int32
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	s := &scene{Cluster: nodetest.New(t, cluster.Shape{Replicas: 3}), receiver: &node.Env{FS: vfs.NewCrashableMem()}}
	s.sources = s.Dial("host-0-0").Hosts(0)[1:]
	for _, m := range s.sources {
		s.Start(m.Name, s.serve)
		awaitServing(t, m)
	}
	return s
}

func (s *scene) serve(ctx context.Context, env *node.Env) error {
	db, err := pebble.Open("/db", &pebble.Options{FS: env.FS, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000})
	if err != nil {
		return err
	}
	defer db.Close()
	snapshot.Serve(ctx, env, func(dir string) error {
		s.taken.Add(1)
		for i := range records {
			key, value := record(i)
			if err := errors.Join(db.Flush(), db.Set(key, value, pebble.NoSync)); err != nil {
				return err
			}
		}
		if err := db.Flush(); err != nil {
			return err
		}
		return errors.Join(db.Checkpoint(dir), format.Mark(env.FS, dir, 1))
	})
	return nil
}

// fetch copies a snapshot, and calls event once when most of it has arrived.
func (s *scene) fetch(ctx context.Context, event func()) (last snapshot.Progress, err error) {
	event = sync.OnceFunc(event)
	err = snapshot.Fetch(ctx, s.receiver, s.sources, "/copy", func(p snapshot.Progress) {
		if last = p; p.Done > p.Total*2/3 {
			event()
		}
	})
	return last, err
}

func (s *scene) check(t *testing.T, snapshots int32) {
	t.Helper()
	db, err := pebble.Open("/copy", &pebble.Options{FS: s.receiver.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), ErrorIfNotExists: true})
	must(t, err)
	defer db.Close()
	for i := range records {
		key, want := record(i)
		got, closer, err := db.Get(key)
		must(t, err)
		if !bytes.Equal(got, want) {
			t.Errorf("record %d differs", i)
		}
		closer.Close()
	}
	if taken := s.taken.Load(); taken != snapshots {
		t.Errorf("%d snapshots were taken, want %d", taken, snapshots)
	}
}

func TestResumesWhenTheReceiverDies(t *testing.T) {
	if clocktest.Run(t, TestResumesWhenTheReceiverDies) {
		return
	}
	s := newScene(t)
	ctx, die := context.WithCancel(t.Context())
	if _, err := s.fetch(ctx, die); err == nil {
		t.Fatal("it was not interrupted")
	}
	var first snapshot.Progress
	must(t, snapshot.Fetch(t.Context(), s.receiver, s.sources, "/copy", func(p snapshot.Progress) {
		if first.Total == 0 {
			first = p
		}
	}))
	if first.Done < first.Total/4 {
		t.Errorf("it started over: %v", first)
	}
	s.check(t, 1)
	if left, _ := s.FS(s.sources[0].Name).List(nodetest.Dir + "/snapshots"); len(left) > 0 {
		t.Errorf("the source keeps %v", left)
	}
}

func TestResumesWhenTheSourceRestarts(t *testing.T) {
	if clocktest.Run(t, TestResumesWhenTheSourceRestarts) {
		return
	}
	s := newScene(t)
	last, err := s.fetch(t.Context(), func() {
		s.Stop(s.sources[0].Name)
		s.Start(s.sources[0].Name, s.serve)
	})
	must(t, err)
	if last.Done != last.Total || last.Left != 0 {
		t.Errorf("it ended at %v", last)
	}
	s.check(t, 1)
}

func TestTurnsToAnotherSource(t *testing.T) {
	if clocktest.Run(t, TestTurnsToAnotherSource) {
		return
	}
	s := newScene(t)
	_, err := s.fetch(t.Context(), func() { s.Stop(s.sources[0].Name) })
	must(t, err)
	s.check(t, 2)
}

func TestLeavesNoFolderWithoutASource(t *testing.T) {
	if clocktest.Run(t, TestLeavesNoFolderWithoutASource) {
		return
	}
	s := newScene(t)
	_, err := s.fetch(t.Context(), func() {
		s.Stop(s.sources[0].Name)
		s.Stop(s.sources[1].Name)
	})
	if _, missing := s.receiver.FS.Stat("/copy"); !errors.Is(err, snapshot.ErrNoSource) || missing == nil {
		t.Fatal(err, missing)
	}
}

func TestServesNothingOutsideASnapshot(t *testing.T) {
	if clocktest.Run(t, TestServesNothingOutsideASnapshot) {
		return
	}
	s := newScene(t)
	_, err := protocol.ReadSnapshot.Call(t.Context(), s.sources[0].Peer, &protocol.ChunkRequest{Name: "../../node.lock"})
	if rpc.CodeOf(err) != rpc.Invalid {
		t.Fatal(err)
	}
}

// No other check covers the names and sizes of a copy's files, and a database's version is marked by a name.
func TestDoesNotResumeByADamagedPlan(t *testing.T) {
	if clocktest.Run(t, TestDoesNotResumeByADamagedPlan) {
		return
	}
	s := newScene(t)
	ctx, die := context.WithCancel(t.Context())
	if _, err := s.fetch(ctx, die); err == nil {
		t.Fatal("it was not interrupted")
	}
	file, err := s.receiver.FS.OpenReadWrite("/copy.part/plan.json", vfs.WriteCategoryUnspecified)
	must(t, err)
	plan, err := io.ReadAll(file)
	must(t, err)
	_, err = file.WriteAt([]byte{'1' ^ 2}, int64(bytes.Index(plan, []byte("format-1"))+len("format-")))
	must(t, errors.Join(err, file.Close()))
	must(t, snapshot.Fetch(t.Context(), s.receiver, s.sources, "/copy", nil))
	if version, err := format.Of(s.receiver.FS, "/copy"); version != 1 {
		t.Errorf("the copy has version %d: %v", version, err)
	}
	s.check(t, 2)
}
