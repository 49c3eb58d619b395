package snapshot_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/snapshot"
)

// A busySource changes its database before each snapshot but the first: it compacts the two oldest files away, and adds some.
type busySource struct {
	added  int
	origin func(snapshot int) uint64 // 0 to refuse
	taken  atomic.Int32
}

func (b *busySource) start(t *testing.T) []*peers.Member {
	c := nodetest.New(t, cluster.Shape{Replicas: 2})
	sources := c.Dial("host-0-0").Hosts(0)[1:]
	c.Start(sources[0].Name, b.serve)
	awaitServing(t, sources[0])
	return sources
}

func awaitServing(t *testing.T, m *peers.Member) {
	for {
		if _, err := protocol.DropSnapshot.Call(t.Context(), m.Peer, &protocol.SnapshotID{}); err == nil {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (b *busySource) serve(ctx context.Context, env *node.Env) error {
	db, err := pebble.Open("/db", &pebble.Options{FS: env.FS, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000})
	if err != nil {
		return err
	}
	defer db.Close()
	write := func(i int) error {
		key, value := record(i)
		return errors.Join(db.Set(key, value, pebble.NoSync), db.Flush())
	}
	written := 0
	snapshot.Serve(ctx, env, func(dir string) (err error) {
		n := int(b.taken.Add(1)) - 1
		if b.origin(n) == 0 {
			return rpc.Errorf(rpc.NotReady, "not now")
		}
		if n > 0 {
			err = errors.Join(write(0), write(1), db.Compact(ctx, []byte("0"), []byte("1"), false))
		}
		for ; written < records+n*b.added; written++ {
			err = errors.Join(err, write(written))
		}
		return errors.Join(err, db.Checkpoint(dir), snapshot.MarkOrigin(env.FS, dir, b.origin(n)))
	})
	return nil
}

// recordsIn checks a copy after a power loss, and returns how many records it has.
func recordsIn(t *testing.T, disk *vfs.MemFS) int {
	t.Helper()
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, database.Verify(t.Context(), disk, "/copy"))
	db, err := pebble.Open("/copy", &pebble.Options{FS: disk, ReadOnly: true})
	must(t, err)
	defer db.Close()
	for i := 0; ; i++ {
		key, want := record(i)
		got, closer, err := db.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return i
		}
		if must(t, err); !bytes.Equal(got, want) {
			t.Errorf("record %d differs", i)
		}
		closer.Close()
	}
}

func sameOrigin(int) uint64 { return 1 }

func TestALongCopyEndsWithARecentSnapshotIfItCan(t *testing.T) {
	if clocktest.Run(t, TestALongCopyEndsWithARecentSnapshotIfItCan) {
		return
	}
	for name, c := range map[string]struct {
		added     int
		origin    func(int) uint64
		isRenewed bool
	}{
		"the source changes a little":     {1, sameOrigin, true},
		"it writes faster than the copy":  {records, sameOrigin, true},
		"it has opened another database":  {1, func(n int) uint64 { return uint64(n + 1) }, false},
		"it refuses any further snapshot": {1, func(n int) uint64 { return uint64(max(1-n, 0)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			source, disk := &busySource{added: c.added, origin: c.origin}, vfs.NewCrashableMem()
			chunks := 0
			must(t, snapshot.Fetch(t.Context(), &node.Env{FS: disk}, source.start(t), "/copy", func(snapshot.Progress) { chunks++ }))
			taken, want := int(source.taken.Load()), records
			if c.isRenewed {
				want += (taken - 1) * c.added
			}
			if got := recordsIn(t, disk); got != want || taken < 2 {
				t.Errorf("the copy has %d records after %d snapshots, want %d", got, taken, want)
			}
			if chunks > 3*want { // a record takes two
				t.Errorf("%d records took %d chunks", want, chunks)
			}
		})
	}
}

func TestAReceiverThatLosesPowerInALaterRoundResumes(t *testing.T) {
	if clocktest.Run(t, TestAReceiverThatLosesPowerInALaterRoundResumes) {
		return
	}
	source, disk := &busySource{added: 1, origin: sameOrigin}, vfs.NewCrashableMem()
	sources := source.start(t)
	ctx, die := context.WithCancel(t.Context())
	defer die()
	err := snapshot.Fetch(ctx, &node.Env{FS: disk}, sources, "/copy", func(snapshot.Progress) {
		if source.taken.Load() == 2 {
			die()
		}
	})
	if err == nil {
		t.Fatal("it was not interrupted")
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, snapshot.Fetch(t.Context(), &node.Env{FS: disk}, sources, "/copy", func(p snapshot.Progress) {
		if p.Done < p.Total/2 {
			t.Errorf("it started over: %v", p)
		}
	}))
	if got := recordsIn(t, disk); got <= records {
		t.Errorf("the copy has only %d records", got)
	}
}
