package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// Batches wait this long to be written together, unless a lookup needs them.
	writeInterval = 100 * time.Millisecond
	// Under load the archive flushes by itself, well before this.
	flushInterval = 5 * time.Second
	pruneInterval = time.Second
)

// The archive's folder has these beside it at times.
const (
	damaged = ".damaged"
	copied  = ".copy"
)

func (r *Relay) path(suffix string) string { return r.env.FS.PathJoin(r.env.Dir, "relay"+suffix) }

// open opens the archive, or an empty one in place of a damaged one. The channel reports later damage.
func (r *Relay) open() (<-chan error, error) {
	a, damage, err := r.openArchive()
	if database.IsDamage(err) {
		r.env.Log.Warn("the relay sets its damaged archive aside", "error", err.Error())
		if err = r.setAside(); err == nil {
			a, damage, err = r.openArchive()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the relay's archive: %w", err)
	}
	r.disk.Lock()
	defer r.disk.Unlock()
	r.archive = a
	r.durable.Store(a.Head().Seq)
	r.recent.restart(a.Head(), a.Placements())
	return damage, nil
}

func (r *Relay) openArchive() (*logstore.Archive, <-chan error, error) {
	damage := make(chan error, 1)
	a, err := logstore.Open(logstore.Options{
		FS:        r.env.FS,
		Dir:       r.path(""),
		Retention: r.env.Cluster.Retention(),
		Nonces:    r.env.Cluster.GenesisNonces(),
		Log:       r.env.Log,
		Damaged:   func(err error) { offer(damage, err) },
	})
	return a, damage, err
}

// close ends the use of the archive, after saving what is only in memory if asked to.
func (r *Relay) close(save bool) (err error) {
	r.disk.Lock()
	defer r.disk.Unlock()
	if save {
		err = errors.Join(r.archive.Write(r.recent.unwritten()), r.flush(context.Background()))
	}
	err = errors.Join(err, r.archive.Close())
	r.archive = nil
	return err
}

// setAside keeps a closed, damaged archive for an operator to look at, until the next.
func (r *Relay) setAside() error {
	return errors.Join(snapshot.Withdraw(r.env), r.env.FS.RemoveAll(r.path(damaged)), r.env.FS.Rename(r.path(""), r.path(damaged)))
}

// adoptCopy puts the copy of another's archive in place of the closed one.
func (r *Relay) adoptCopy() error {
	if err := errors.Join(r.env.FS.RemoveAll(r.path("")), r.env.FS.Rename(r.path(copied), r.path(""))); err != nil {
		return err
	}
	return snapshot.SyncFolder(r.env.FS, r.env.Dir)
}

// write moves batches from memory to the archive.
func (r *Relay) write(ctx context.Context) error {
	ticker := time.NewTicker(writeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-r.recent.hurry:
		case <-ctx.Done():
			return nil
		}
		if batches := r.recent.unwritten(); len(batches) > 0 {
			if err := r.archive.Write(batches); err != nil {
				return err
			}
			r.recent.wrote(batches)
		}
	}
}

// keepFlushed flushes the archive now and then, and when it is asked to. It does not
// wait for pruning, because a sequencer keeps its Raft log in memory until it is done.
func (r *Relay) keepFlushed(ctx context.Context) error {
	for ticks := time.Tick(flushInterval); ; {
		select {
		case <-ticks:
		case <-r.flushDue:
		case <-ctx.Done():
			return nil
		}
		if err := r.flush(ctx); err != nil {
			return err
		}
	}
}

// maintain prunes the archive.
func (r *Relay) maintain(ctx context.Context) error {
	for pause := pruneInterval; wait.For(ctx, pause); {
		pause = r.prune(ctx)
	}
	return nil
}

func (r *Relay) flush(ctx context.Context) error {
	seq, err := r.archive.Flush(ctx)
	if err == nil {
		r.durable.Store(seq)
	}
	return err
}

// prune drops the eras that are due, and says when to try again.
func (r *Relay) prune(ctx context.Context) time.Duration {
	for ctx.Err() == nil && r.mayPrune(ctx) {
		if err := r.archive.Prune(r.durablePositions(ctx)); err != nil {
			r.env.Log.Warn("the relay keeps more than its retention", "why", err)
			return 10 * pruneInterval
		}
	}
	return pruneInterval
}

// withArchive keeps the archive from being replaced while a caller from outside uses it.
func (r *Relay) withArchive(use func(*logstore.Archive) error) error {
	r.disk.RLock()
	defer r.disk.RUnlock()
	if r.archive == nil {
		return rpc.Errorf(rpc.NotReady, "the relay has no archive now")
	}
	return use(r.archive)
}

func (r *Relay) checkpoint(dir string) error {
	return r.withArchive(func(a *logstore.Archive) error { return a.Checkpoint(dir) })
}

// read answers from the archive as it is.
func read[Reply any](r *Relay, answer func(*logstore.View) (*Reply, error)) (reply *Reply, err error) {
	err = r.withArchive(func(a *logstore.Archive) error {
		return a.Read(func(v *logstore.View) (err error) {
			reply, err = answer(v)
			return err
		})
	})
	return reply, err
}

// offer sends unless the channel is full.
func offer[T any](c chan<- T, value T) {
	select {
	case c <- value:
	default:
	}
}
