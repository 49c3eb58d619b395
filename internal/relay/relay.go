// Package relay stores the stamped log and hands it out: to each host its
// group's entries, and to gateways whatever they look up.
//
// The newest batches are in memory, and Follow is answered from there. They are
// written to the archive in the background; a lookup first waits for that.
//
// The relays' archives are the only copies of the log's code and nonces, and of
// whatever history has not sealed. So a relay is ready only while its own is whole
// and durable. A damaged one stays in use, for all that can still be read, until
// another relay's has been copied and read through: see mend.go.
package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	counts     *semaphore.Weighted // of senders' nonces
	turns      *turns              // of nodes that are behind
	env        *node.Env
	standalone bool
	recent     *recent
	durable    atomic.Uint64
	flushDue   chan struct{}
	full       atomic.Pointer[string]
	unsealedMs atomic.Int64  // as in protocol.HealthReply
	oldest     atomic.Uint64 // oldestBlock, lately: a report of health must not wait for the disk

	heldPercent atomic.Uint64 // of the budget for absent hosts, as of the last pruning
	overBudget  []entry.Group // have passed that budget, and have not been complete since; only pruning uses it

	// needed is the Seq up to which this node has the log nowhere but in its archive. See Need.
	needed     atomic.Uint64
	flushedAt  atomic.Pointer[time.Time]
	doubtsList atomic.Bool                       // see confirmNoHistory
	scrubber   atomic.Pointer[database.Scrubber] // of the latest archive

	disk    sync.RWMutex      // held for reading while the archive is in use
	archive *logstore.Archive // nil while it is being replaced
	opened  protocol.Head     // where it ended when it was opened
	copying chan struct{}     // holds a value while a copy is under way, or waits to be adopted

	noRoom atomic.Pointer[string] // why the last copy did not fit, until the relay gets further
	loan   loan

	writing, tailing atomic.Int64 // for how long those loops have worked

	stopped chan struct{}
	failure error
}

// Run is a relay that follows the sequencers, or other relays.
func Run(ctx context.Context, env *node.Env) error {
	if err := CheckOwner(ctx, env, slices.Values[[]uint64](nil)); err != nil {
		return err
	}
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
func (r *Relay) Append(b *entry.PackedBatch) { r.recent.append(logstore.NewBatch(b, nil)) }

// SetLeading says whether the relay's sequencer leads. While it does, hosts come only if no other relay serves them.
func (r *Relay) SetLeading(leads bool) {
	r.recent.mu.Lock()
	defer r.recent.mu.Unlock()
	if r.recent.leader = ""; leads {
		r.recent.leader = r.env.Self.Name
	}
}

// Need says that Append will never bring the batches up to a Seq, as when a sequencer has restored a snapshot.
// The relay fetches those that it lacks, and its node is not ready until they are durable.
func (r *Relay) Need(seq uint64) {
	for old := r.needed.Load(); old < seq && !r.needed.CompareAndSwap(old, seq); {
		old = r.needed.Load()
	}
	r.recent.expect(seq)
	offer(r.flushDue, struct{}{})
}

// notWhole says why this relay could not stand in for all the others, or nothing if it could.
func (r *Relay) notWhole() string {
	if damage := r.scrubber.Load().Damage(); damage != nil {
		return fmt.Sprintf("its relay's archive is damaged, and serves what it can until another relay gives a whole copy: %v", damage)
	}
	if why := r.noRoom.Load(); why != nil && r.recent.hasGap() {
		return *why
	}
	if end := r.recent.end().Seq; r.recent.hasGap() {
		return fmt.Sprintf("its relay lacks the log after batch %d, until another relay gives it", end)
	}
	if durable, needed := r.Durable(), r.needed.Load(); durable < needed {
		return fmt.Sprintf("its relay has saved %d of %d batches", durable, needed)
	}
	if since := time.Since(*r.flushedAt.Load()); since > flushOverdue {
		return fmt.Sprintf("its relay has not been able to save its archive for %v", since.Round(time.Second))
	}
	return ""
}

// Has reports whether the log has arrived up to a head.
func (r *Relay) Has(head *protocol.Head) bool { return r.recent.end().Seq >= head.Seq }

// Durable returns the Seq up to which the log would survive a crash. It may go back when the archive is replaced.
func (r *Relay) Durable() uint64 { return r.durable.Load() }

// PrunedBlock returns the last block that only history has. While the relay has no archive, that may be any.
func (r *Relay) PrunedBlock() uint64 {
	pruned := r.recent.end().Block
	_ = r.withArchive(func(a *logstore.Archive) error {
		pruned, _ = a.Pruned()
		return nil
	})
	return pruned
}

// oldestBlock returns the first block that the archive has not pruned, or 0 while there is no archive.
func (r *Relay) oldestBlock() (oldest uint64) {
	_ = r.withArchive(func(a *logstore.Archive) error {
		pruned, _ := a.Pruned()
		oldest = pruned + 1
		return nil
	})
	return oldest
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
	r := &Relay{lookups: semaphore.NewWeighted(2), counts: semaphore.NewWeighted(countsAtOnce()), env: env, standalone: standalone, recent: newRecent(), stopped: make(chan struct{})}
	r.turns = newTurns()
	r.flushDue, r.copying = make(chan struct{}, 1), make(chan struct{}, 1)
	r.recent.followRules, r.recent.reject = env.FollowRules, env.Stop
	if standalone {
		r.recent.reached = func(p protocol.Proof) { env.Network.Reach(p) }
	}
	own, _ := env.Roster()
	if r.doubtsList.Store(standalone && own.Version == 0 && len(env.Network.History()) == 0); !r.doubtsList.Load() {
		r.recent.setSeal(seal{}.renew(env.Network.History(), nil, false, time.Time{}))
	}
	if err := r.open(); err != nil {
		return nil, err
	}
	env.ReadyUnless(r.notWhole)
	var lag node.Lag
	if standalone {
		env.ReadyUnless(lag.NotReady)
		env.ReadyUnless(r.listUnconfirmed)
	}
	snapshot.OnDoubt(env, func() { r.scrubber.Load().Hurry() })
	r.serve()
	r.measure()
	go func() {
		defer close(r.stopped)
		ctx, cancel := context.WithCancel(ctx)
		var servers sync.WaitGroup
		servers.Go(func() { r.recent.deliver(ctx) })
		servers.Go(func() { r.watchHistory(ctx) })
		servers.Go(func() { snapshot.Serve(ctx, env, r.checkpoint) })
		if standalone {
			servers.Go(func() { lag.Watch(ctx, env, r.Has) })
			servers.Go(func() { r.confirmNoHistory(ctx) })
		}
		r.failure = r.run(ctx)
		cancel()
		servers.Wait()
	}()
	return r, nil
}

// run uses one archive after another, until the context ends or no archive can be had.
func (r *Relay) run(ctx context.Context) error {
	for {
		why := r.use(ctx)
		if ctx.Err() != nil {
			// If its sequencer has failed, the disk may be full, and saving would never end.
			return r.close(errors.Is(context.Cause(ctx), context.Canceled))
		}
		if !errors.Is(why, errCopied) {
			return errors.Join(fmt.Errorf("the relay's archive: %w", why), r.close(false))
		}
		if err := r.adoptCopy(ctx); err != nil {
			return err
		}
	}
}

// use keeps the archive up to date, and returns the reason for stopping.
func (r *Relay) use(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var workers sync.WaitGroup
	jobs := []func(context.Context) error{r.write, r.keepFlushed, r.keepSealed, r.maintain, r.tail, r.scrub, r.mend}
	if r.standalone {
		jobs = append(jobs, r.keepJournal)
	}
	for _, work := range jobs {
		workers.Go(func() { stop(work(ctx)) })
	}
	workers.Wait()
	return context.Cause(ctx)
}

func (r *Relay) measure() {
	for name, busy := range map[string]*atomic.Int64{"archive": &r.writing, "tail": &r.tailing, "deliver": &r.recent.delivering} {
		r.env.MeasureLoop(name, func() time.Duration { return time.Duration(busy.Load()) })
	}
	gauge := func(name, help string, value func() uint64) {
		r.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_relay_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("position", "The end of the relay's log.", func() uint64 { return uint64(r.recent.end().Position) })
	gauge("seq", "The relay's newest batch.", func() uint64 { return r.recent.end().Seq })
	gauge("durable_seq", "The newest batch that is synced to the relay's disk.", r.Durable)
	gauge("late_ms", "How long a saved batch lately takes to be handed out. Followers leave a relay that is later than others.", func() uint64 { return uint64(r.lateness().Milliseconds()) })
	gauge("damaged", "Whether the relay's archive is known to be damaged.", func() uint64 {
		if r.scrubber.Load().Damage() != nil {
			return 1
		}
		return 0
	})
	gauge("unsealed_blocks", "The blocks that wait for history to seal them.", func() uint64 {
		blocks, _ := r.unsealed()
		return blocks
	})
	gauge("absent_host_percent", "How much of the room for what absent hosts lack is in use, in a network without history.", r.heldPercent.Load)
	gauge("full", "Whether the relay has so little room that new transactions are refused, if this node leads.", func() uint64 { return uint64(min(len(r.Full()), 1)) })
	gauge("disk_bytes", "The size of the relay's archive.", func() (size uint64) {
		_ = r.withArchive(func(a *logstore.Archive) error { // none has no size
			size = a.DiskBytes()
			return nil
		})
		return size
	})
}
