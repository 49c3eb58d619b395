// Package snapshot copies a Pebble database from a running node to another.
//
// The source freezes a checkpoint, which costs only hard links, and the receiver
// pulls its files in checksummed chunks over a connection of its own. Both keep
// their place on disk, so the copy resumes if either dies. The receiver's folder
// appears whole, durable and read through, or not at all.
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// lease is how long an unread snapshot stays, pinning files that its database has dropped.
	lease        = 2 * time.Minute
	maxSnapshots = 8
)

type source struct {
	env        *node.Env
	checkpoint func(dir string) error

	mu     sync.Mutex
	readAt map[string]time.Time // by folder name; nil once stopped
}

// Serve offers snapshots until the context ends. checkpoint makes one in a folder
// that does not exist yet, or says rpc.NotReady.
func Serve(ctx context.Context, env *node.Env, checkpoint func(dir string) error) {
	s := &source{env: env, checkpoint: checkpoint, readAt: map[string]time.Time{}}
	names, _ := env.FS.List(folder(env, "")) // there may be no folder yet
	for _, name := range names {
		s.readAt[name] = time.Now()
	}
	protocol.TakeSnapshot.Handle(env.Server, s.take)
	protocol.ReadSnapshot.Handle(env.Server, s.read)
	protocol.DropSnapshot.Handle(env.Server, func(_ context.Context, request *protocol.SnapshotID) (*protocol.None, error) {
		s.drop(func(name string, _ time.Time) bool { return name == nameOf(request.ID) })
		return &protocol.None{}, nil
	})
	for range wait.Every(ctx, lease/4) {
		s.drop(func(_ string, readAt time.Time) bool { return time.Since(readAt) > lease })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readAt = nil
}

// OnDoubt names what the node does when a copy of one of its snapshots has proved damaged. check must not block.
func OnDoubt(env *node.Env, check func()) {
	protocol.DoubtSnapshot.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.None, error) {
		env.Log.Warn("a copy of this node's snapshot was damaged, so it checks its own files")
		check()
		return &protocol.None{}, nil
	})
}

// Offered reports whether the node has a snapshot that someone may be copying.
func Offered(env *node.Env) bool {
	names, _ := env.FS.List(folder(env, "")) // there may be no folder yet
	return len(names) > 0
}

// Withdraw removes the node's snapshots, because what they were taken of can't be trusted.
func Withdraw(env *node.Env) error { return env.FS.RemoveAll(folder(env, "")) }

func folder(env *node.Env, name string) string { return env.FS.PathJoin(env.Dir, "snapshots", name) }

func nameOf(id uint64) string { return fmt.Sprintf("%016x", id) }

func (s *source) take(context.Context, *protocol.None) (*protocol.Snapshot, error) {
	snapshot := &protocol.Snapshot{ID: rand.Uint64()}
	name := nameOf(snapshot.ID)
	s.mu.Lock()
	busy := s.readAt == nil || len(s.readAt) >= maxSnapshots
	if !busy {
		s.readAt[name] = time.Now()
	}
	s.mu.Unlock()
	if busy {
		return nil, rpc.Errorf(rpc.NotReady, "%s takes no more snapshots for now", s.env.Self.Name)
	}
	if err := s.freeze(folder(s.env, name), snapshot); err != nil {
		s.drop(func(other string, _ time.Time) bool { return other == name })
		return nil, err
	}
	return snapshot, nil
}

func (s *source) freeze(dir string, snapshot *protocol.Snapshot) error {
	if err := s.checkpoint(dir); err != nil {
		return err
	}
	names, err := s.env.FS.List(dir)
	for _, name := range names {
		info, err := s.env.FS.Stat(s.env.FS.PathJoin(dir, name))
		if err != nil {
			return err
		}
		snapshot.Files = append(snapshot.Files, protocol.SnapshotFile{Name: name, Bytes: info.Size()})
	}
	return err
}

func (s *source) read(_ context.Context, request *protocol.ChunkRequest) (*protocol.Chunk, error) {
	if !plain(request.Name) || request.Offset < 0 || request.Bytes < 0 || request.Bytes > chunkBytes {
		return nil, rpc.Errorf(rpc.Invalid, "no snapshot has %d bytes at %d of %q", request.Bytes, request.Offset, request.Name)
	}
	name := nameOf(request.ID)
	s.mu.Lock()
	if _, ok := s.readAt[name]; ok {
		s.readAt[name] = time.Now()
	}
	s.mu.Unlock()
	file, err := s.env.FS.Open(s.env.FS.PathJoin(folder(s.env, name), request.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, rpc.Errorf(rpc.Pruned, "snapshot %s is gone", name)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, request.Bytes)
	if _, err := io.ReadFull(io.NewSectionReader(file, request.Offset, int64(len(data))), data); err != nil {
		return nil, err
	}
	return &protocol.Chunk{Data: data, Sum: xxhash.Sum64(data)}, nil
}

func (s *source) drop(unwanted func(name string, readAt time.Time) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, readAt := range s.readAt {
		if !unwanted(name, readAt) {
			continue
		}
		delete(s.readAt, name)
		if err := s.env.FS.RemoveAll(folder(s.env, name)); err != nil {
			s.env.Log.Warn("can't remove a snapshot", "error", err)
		}
	}
}
