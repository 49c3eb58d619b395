// Package relay stores the stamped log and hands it out: to each host its
// group's entries, and to gateways whatever they look up.
//
// The newest batches are in memory, and Follow is answered from there. They are
// written to the archive in the background; a lookup first waits for that.
//
// A relay holds nothing that others lack. If its disk is damaged it starts
// again from nothing, and fills itself from the other relays.
package relay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

// A Relay is a running relay.
type Relay struct {
	lookups    *semaphore.Weighted
	env        *node.Env
	standalone bool
	recent     *recent
	durable    atomic.Uint64
	flushDue   chan struct{}
	full       atomic.Pointer[string]
	unsealedMs atomic.Int64 // as in protocol.HealthReply

	disk    sync.RWMutex      // held for reading while the archive is in use
	archive *logstore.Archive // nil while it is being replaced

	stopped chan struct{}
	failure error
}

// Run is a relay that follows the sequencers, or other relays.
func Run(ctx context.Context, env *node.Env) error {
	r, err := start(ctx, env, true)
	if err != nil {
		return err
	}
	return r.Wait()
}

// Embed starts a relay that is fed by Append. It stops when the context ends.
func Embed(ctx context.Context, env *node.Env) (*Relay, error) { return start(ctx, env, false) }

// Append adds a committed batch, unless the relay has it. If batches before it
// are missing, the relay fetches those from others. Append waits only if the
// disk has fallen far behind.
func (r *Relay) Append(b *entry.Batch) { r.recent.append(b) }

// Durable returns the Seq up to which the log would survive a crash. It goes back if the disk is damaged.
func (r *Relay) Durable() uint64 { return r.durable.Load() }

// Has reports whether the relay has every batch up to a Seq, if only in memory.
func (r *Relay) Has(seq uint64) bool { return r.recent.end().Seq >= seq }

// PrunedBlock returns the last block that only history has. While the relay has no archive, that may be any.
func (r *Relay) PrunedBlock() uint64 {
	pruned := r.recent.end().Block
	_ = r.withArchive(func(a *logstore.Archive) error {
		pruned, _ = a.Pruned()
		return nil
	})
	return pruned
}

// AwaitDurable returns once Durable has reached a Seq, or the context has ended.
func (r *Relay) AwaitDurable(ctx context.Context, seq uint64) error {
	for r.Durable() < seq && ctx.Err() == nil {
		if r.recent.reach(ctx, func(h *protocol.Head) bool { return h.Seq >= seq }, true) == nil {
			offer(r.flushDue, struct{}{})
		}
		for start := time.Now(); r.Durable() < seq && ctx.Err() == nil && time.Since(start) < flushInterval; {
			wait.For(ctx, retryPause)
		}
	}
	return ctx.Err()
}

// Wait returns when the relay has stopped: with nil if that is because its context ended.
func (r *Relay) Wait() error {
	<-r.stopped
	return r.failure
}

func start(ctx context.Context, env *node.Env, standalone bool) (*Relay, error) {
	r := &Relay{lookups: semaphore.NewWeighted(2), env: env, standalone: standalone, recent: newRecent(), stopped: make(chan struct{})}
	r.flushDue = make(chan struct{}, 1)
	r.recent.followRules, r.recent.reject = env.FollowRules, env.Stop
	r.recent.setSeal(seal{}.renew(env.Network.History(), nil, false, time.Time{}))
	damage, err := r.open()
	if err != nil {
		return nil, err
	}
	r.serve()
	r.measure()
	go func() {
		defer close(r.stopped)
		ctx, cancel := context.WithCancel(ctx)
		var servers sync.WaitGroup
		servers.Go(func() { r.recent.deliver(ctx) })
		servers.Go(func() { r.watchHistory(ctx) })
		servers.Go(func() { snapshot.Serve(ctx, env, r.checkpoint) })
		r.failure = r.run(ctx, damage)
		cancel()
		servers.Wait()
	}()
	return r, nil
}

// run uses one archive after another, until the context ends or no archive can be had.
func (r *Relay) run(ctx context.Context, damage <-chan error) error {
	for {
		why := r.use(ctx, damage)
		if ctx.Err() != nil {
			// If its sequencer has failed, the disk may be full, and saving would never end.
			return r.close(errors.Is(context.Cause(ctx), context.Canceled))
		}
		r.env.Log.Warn("the relay replaces its archive", "why", why.Error())
		r.durable.Store(0)
		_ = r.close(false) // it is given up anyway
		replace := r.setAside
		if errors.Is(why, errCopied) {
			replace = r.adoptCopy
		}
		err := replace()
		if err == nil {
			damage, err = r.open()
		}
		if err != nil {
			return err
		}
	}
}

// use keeps the archive up to date, and returns the reason for stopping.
func (r *Relay) use(ctx context.Context, damage <-chan error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var workers sync.WaitGroup
	for _, work := range []func(context.Context) error{r.write, r.keepFlushed, r.maintain, r.tail} {
		workers.Go(func() { stop(work(ctx)) })
	}
	select {
	case err := <-damage:
		stop(err)
	case <-ctx.Done():
	}
	workers.Wait()
	return context.Cause(ctx)
}

func (r *Relay) measure() {
	gauge := func(name, help string, value func() uint64) {
		r.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_relay_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("position", "The end of the relay's log.", func() uint64 { return uint64(r.recent.end().Position) })
	gauge("seq", "The relay's newest batch.", func() uint64 { return r.recent.end().Seq })
	gauge("durable_seq", "The newest batch that is synced to the relay's disk.", r.Durable)
	gauge("unsealed_blocks", "The blocks that wait for history to seal them.", func() uint64 {
		blocks, _ := r.unsealed()
		return blocks
	})
	gauge("full", "Whether the relay has so little room that new transactions are refused, if this node leads.", func() uint64 { return uint64(min(len(r.Full()), 1)) })
	gauge("disk_bytes", "The size of the relay's archive.", func() (size uint64) {
		_ = r.withArchive(func(a *logstore.Archive) error { // none has no size
			size = database.DiskBytes(a.DB())
			return nil
		})
		return size
	})
}
