package upload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/layers"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// folder has the checkpoints that are being read, in the host's own.
	folder = "uploading"
	// lease is how long an upload goes on while nobody asks about it.
	lease      = 20 * time.Second
	answerTime = time.Second
	// stepBytes of state take about a millisecond. The pace is kept after each step.
	stepBytes = 64 << 10
)

// A Freeze makes a checkpoint of the host's store. isStillSound turns false if that store is later doubted.
type Freeze func(dir string) (isStillSound func() bool, _ error)

// A server runs at most one job for each directory, so a backup that is started again replaces its earlier job at once.
type server struct {
	env     *node.Env
	freeze  Freeze
	life    context.Context
	running sync.WaitGroup

	mu   sync.Mutex
	jobs map[string]*job // by directory; nil once stopped
}

// A job is one upload.
type job struct {
	id     uint64
	cancel context.CancelFunc
	expiry *time.Timer
	bytes  atomic.Int64 // that it has read, of the host's state and of the uploads' store

	done   chan struct{} // is closed once the rest is set
	result protocol.UploadProgress
	err    error
}

// Serve answers protocol.Upload until the context ends.
func Serve(ctx context.Context, env *node.Env, freeze Freeze) {
	if err := env.FS.RemoveAll(env.FS.PathJoin(env.Dir, folder)); err != nil {
		env.Log.Warn("can't remove what an interrupted upload has left", "error", err)
	}
	s := &server{env: env, freeze: freeze, life: ctx, jobs: map[string]*job{}}
	protocol.Upload.Handle(env.Server, s.answer)
	<-ctx.Done()
	s.mu.Lock()
	for _, j := range s.jobs {
		j.expiry.Stop()
	}
	s.jobs = nil
	s.mu.Unlock()
	s.running.Wait()
}

func (s *server) answer(ctx context.Context, request *protocol.UploadRequest) (*protocol.UploadProgress, error) {
	var base Snapshot
	if err := json.Unmarshal(request.Base, &base); err != nil || request.BytesPerSecond <= 0 || base.Stack.Directory == "" {
		return nil, rpc.Errorf(rpc.Invalid, "an upload needs a place and a rate")
	}
	j := s.join(request, base)
	if j == nil {
		return nil, rpc.Errorf(rpc.NotReady, "%s is stopping", s.env.Self.Name)
	}
	select {
	case <-j.done:
		return &j.result, j.err
	case <-time.After(answerTime):
		return &protocol.UploadProgress{Bytes: j.bytes.Load()}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// join returns a request's job, which it starts if need be, and renews its lease.
func (s *server) join(request *protocol.UploadRequest, base Snapshot) *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	directory := base.Stack.Directory
	switch j := s.jobs[directory]; {
	case s.jobs == nil:
		return nil
	case j != nil && j.id == request.ID:
		j.expiry.Reset(lease)
		return j
	case j != nil:
		j.cancel()
	}
	ctx, cancel := context.WithCancel(s.life)
	j := &job{id: request.ID, cancel: cancel, done: make(chan struct{})}
	j.expiry = time.AfterFunc(lease, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if cancel(); s.jobs[directory] == j {
			delete(s.jobs, directory)
		}
	})
	s.jobs[directory] = j
	pace := rate.NewLimiter(rate.Limit(request.BytesPerSecond), stepBytes)
	s.running.Go(func() {
		defer close(j.done)
		j.err = s.run(ctx, j, base, pace)
	})
	return j
}

func (s *server) run(ctx context.Context, j *job, base Snapshot, pace *rate.Limiter) (err error) {
	to, err := base.Place.Open(ctx, s.env.Sockets)
	if err != nil {
		return err
	}
	dir := s.env.FS.PathJoin(s.env.Dir, folder, fmt.Sprintf("%016x-%d", j.id, time.Now().UnixNano()))
	defer func() { err = errors.Join(err, s.env.FS.RemoveAll(dir)) }()
	isStillSound, err := s.freeze(dir)
	if err != nil {
		return err
	}
	workers.Spare()
	defer workers.EndSpare()
	made := Snapshot{Place: base.Place}
	records := func(yield func(key, value []byte) error) (err error) {
		unpaced := 0
		made.Origin, err = store.Export(s.env.FS, dir, func(key, value []byte) error {
			for unpaced += len(key) + len(value); unpaced >= stepBytes; unpaced -= stepBytes {
				if err := pace.WaitN(ctx, stepBytes); err != nil {
					return err
				}
				j.bytes.Add(stepBytes)
			}
			return yield(key, value)
		})
		return err
	}
	for below := base.Stack; ; {
		made.Stack, err = below.Add(ctx, counted{to, &j.bytes}, records)
		damage, isDamaged := errors.AsType[*layers.DamageError](err)
		if !isDamaged {
			break
		}
		s.env.Log.Warn("an earlier upload is damaged, so its state is uploaded again", "error", err)
		below, j.result.Damaged = below.Below(damage.Layer), append(j.result.Damaged, damage.Layer)
	}
	if err != nil {
		return err
	} else if !isStillSound() {
		return rpc.Errorf(rpc.NotReady, "the store of %s has come into doubt", s.env.Self.Name)
	}
	j.result.Bytes = j.bytes.Load()
	j.result.Snapshot, err = json.Marshal(made)
	return err
}

// counted adds what is read of a store to a job's progress. The host's own records don't move while it passes a run that has left the group.
type counted struct {
	objects.Store
	bytes *atomic.Int64
}

func (c counted) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	data, err := c.Store.Read(ctx, name, offset, bytes)
	c.bytes.Add(int64(len(data)))
	return data, err
}
