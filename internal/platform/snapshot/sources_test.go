package snapshot_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/snapshot"
)

// A rottenDisk returns a wrong bit from the tables of snapshots.
type rottenDisk struct{ vfs.FS }

type rottenFile struct{ vfs.File }

func (d rottenDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err == nil && isOfferedTable(name) {
		return rottenFile{file}, nil
	}
	return file, err
}

func (f rottenFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if offset == 0 && n > 0 {
		p[0] ^= 1
	}
	return n, err
}

func isOfferedTable(path string) bool {
	return strings.Contains(path, "/snapshots/") && strings.HasSuffix(path, ".sst")
}

// giveDisk starts a source again on another disk, and returns how often it has been doubted.
func (s *scene) giveDisk(t *testing.T, source int, disk vfs.FS) *atomic.Int32 {
	m, doubts := s.sources[source], new(atomic.Int32)
	s.Stop(m.Name)
	s.SetFS(m.Name, disk)
	s.Start(m.Name, func(ctx context.Context, env *node.Env) error {
		snapshot.OnDoubt(env, func() { doubts.Add(1) })
		return s.serve(ctx, env)
	})
	for {
		if _, err := protocol.DropSnapshot.Call(t.Context(), m.Peer, &protocol.SnapshotID{}); err == nil {
			return doubts
		}
		time.Sleep(time.Millisecond)
	}
}

func TestADamagedSourceIsToldAndLeft(t *testing.T) {
	if clocktest.Run(t, TestADamagedSourceIsToldAndLeft) {
		return
	}
	s := newScene(t)
	doubts := s.giveDisk(t, 0, rottenDisk{vfs.NewMem()})
	_, err := s.fetch(t.Context(), func() {})
	must(t, err)
	s.check(t, 2)
	if doubts.Load() != 1 {
		t.Errorf("the source was told %d times", doubts.Load())
	}
}

func TestLeavesNoFolderIfEverySourceIsDamaged(t *testing.T) {
	if clocktest.Run(t, TestLeavesNoFolderIfEverySourceIsDamaged) {
		return
	}
	s := newScene(t)
	for source := range s.sources {
		s.giveDisk(t, source, rottenDisk{vfs.NewMem()})
	}
	_, err := s.fetch(t.Context(), func() {})
	if left, _ := s.receiver.FS.List("/"); !errors.Is(err, snapshot.ErrNoSource) || len(left) > 0 {
		t.Fatal(err, left)
	}
}

func TestLeavesASourceWhoseDiskHangs(t *testing.T) {
	if clocktest.Run(t, TestLeavesASourceWhoseDiskHangs) {
		return
	}
	s := newScene(t)
	s.giveDisk(t, 0, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isOfferedTable(op.Path) {
			<-t.Context().Done()
		}
		return nil
	})))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err := s.fetch(ctx, func() {})
	must(t, err)
	s.check(t, 2)
}

// A source offers only eight snapshots at once, and a receiver that has no plan will never come back for its own.
func TestAReceiverWithAFullDiskUsesUpNoSnapshots(t *testing.T) {
	if clocktest.Run(t, TestAReceiverWithAFullDiskUsesUpNoSnapshots) {
		return
	}
	s := newScene(t)
	full := &node.Env{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))}
	s.sources = s.sources[:1]
	for range 8 {
		if err := snapshot.Fetch(t.Context(), full, s.sources, "/copy", nil); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	_, err := s.fetch(t.Context(), func() {})
	must(t, err)
	s.check(t, 9)
}
