package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/aside"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// Batches wait this long to be written together, unless a lookup needs them.
	writeInterval = 100 * time.Millisecond
	flushInterval = 5 * time.Second
	flushOverdue  = 6 * flushInterval
	sealInterval  = time.Second
	pruneInterval = time.Second
)

// The archive's folder has these beside it at times.
const (
	damaged = aside.ArchiveSuffix // the last archive that was given up for damage; nothing reads it
	copied  = ".copy"             // another's archive, which may yet be turned down
	next    = ".next"             // a copy that replaces the archive when that is next opened
)

func (r *Relay) path(suffix string) string {
	return r.env.FS.PathJoin(r.env.Dir, ownership.RelayStore+suffix)
}

// Inspect is a node.Config's.
func Inspect(env *node.Env) error {
	if err := logstore.Inspect(env.FS, (&Relay{env: env}).path("")); err != nil {
		return fmt.Errorf("the relay's archive: %w", err)
	}
	return nil
}

// open opens the archive, or an empty one in place of one that is too damaged to open.
func (r *Relay) open() error {
	err := r.move(next, "")
	if err == nil {
		err = errors.Join(r.env.FS.RemoveAll(r.path(copied)), snapshot.AbandonIfShort(r.env, r.path(copied)))
	}
	if err != nil {
		return fmt.Errorf("replacing the relay's archive: %w", err)
	}
	scrubber := database.NewScrubber(r.env.FS, r.path(""), r.env.Log)
	a, err := r.openArchive("", scrubber.Report)
	if len(r.env.Network.Relays()) > 1 { // the only archive stays in place, since its disk may yet come back
		err = database.ConfirmBadSector(r.env.FS, r.path(""), err)
	}
	if database.IsDamage(err) {
		r.env.Log.Warn("the relay sets its damaged archive aside", "error", err.Error())
		if err = r.setAside(); err == nil {
			scrubber = database.NewScrubber(r.env.FS, r.path(""), r.env.Log)
			a, err = r.openArchive("", scrubber.Report)
		}
	}
	if err != nil {
		return fmt.Errorf("opening the relay's archive: %w", err)
	}
	r.disk.Lock()
	defer r.disk.Unlock()
	r.archive, r.opened = a, a.Head()
	r.durable.Store(a.Head().Seq)
	r.flushedAt.Store(new(time.Now()))
	r.recent.restart(a.Head(), a.Placements())
	r.scrubber.Store(scrubber)
	return nil
}

func (r *Relay) openArchive(suffix string, damaged func(error)) (*logstore.Archive, error) {
	if suffix == "" {
		if err := r.env.ClaimStore(ownership.RelayStore); err != nil {
			return nil, err
		}
	}
	return logstore.Open(r.archiveOptions(suffix, damaged))
}

func (r *Relay) archiveOptions(suffix string, damaged func(error)) logstore.Options {
	return logstore.Options{
		FS:           r.env.FS,
		Dir:          r.path(suffix),
		Retention:    r.env.Cluster.Retention(),
		Genesis:      r.env.Genesis(),
		GenesisBlock: r.env.Cluster.GenesisBlock,
		Log:          r.env.Log,
		IsOnlyCopy:   func() bool { return len(r.env.Network.Relays()) <= 1 },
		Damaged:      damaged,
		Unknown:      r.env.Stop,
		Converting: func(seq, last uint64) {
			r.env.SetNotReady(fmt.Sprintf("its relay converts an earlier release's archive: at batch %d of %d", seq, last))
		},
	}
}

// close ends the use of the archive, after saving what is only in memory if asked to.
func (r *Relay) close(save bool) (err error) {
	r.disk.Lock()
	defer r.disk.Unlock()
	if save {
		err = r.archive.Append(r.recent.unwritten())
		_ = r.archive.SealAll() // or else the next start builds the indexes again
		err = errors.Join(err, r.flush(context.Background()))
	}
	err = errors.Join(err, r.archive.Close())
	r.archive = nil
	return err
}

// setAside keeps a closed, damaged archive for an operator to look at, until the next.
func (r *Relay) setAside() error {
	return errors.Join(snapshot.Withdraw(r.env), aside.Folder(r.env.FS, r.path(""), r.path(damaged)))
}

// move puts one of the archive's folders, if it exists, in the place of another.
func (r *Relay) move(from, to string) error {
	return durable.Replace(r.env.FS, r.path(from), r.path(to))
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
			began := time.Now()
			if err := r.archive.Append(batches); database.IsFull(err) { // the rest stay in memory
				wait.For(ctx, writeInterval)
			} else if err != nil {
				return err
			}
			seq := r.archive.Head().Seq
			r.recent.wrote(seq)
			r.writing.Add(int64(time.Since(began)))
			if needed := r.needed.Load(); r.Durable() < needed && seq >= needed {
				offer(r.flushDue, struct{}{}) // the node's readiness waits for it
			}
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

// keepSealed frees the memory of the indexes of segments that have ended.
func (r *Relay) keepSealed(ctx context.Context) error {
	for pause := sealInterval; wait.For(ctx, pause); {
		pause = sealInterval
		if err := r.archive.Seal(); err != nil {
			r.env.Log.Error("the relay can't write the index of a segment", "error", err)
			pause = 10 * sealInterval
		}
	}
	return nil
}

// maintain prunes the archive, and frees the room of a copy that has stopped.
func (r *Relay) maintain(ctx context.Context) error {
	for pause := pruneInterval; wait.For(ctx, pause); {
		r.dropIdleCopy()
		pause = r.prune(ctx)
	}
	return nil
}

func (r *Relay) flush(ctx context.Context) error {
	seq, err := r.archive.Flush(ctx)
	if err == nil {
		r.durable.Store(seq)
		r.flushedAt.Store(new(time.Now()))
	}
	return err
}

// prune drops the eras that are due, and says when to try again.
func (r *Relay) prune(ctx context.Context) time.Duration {
	for ctx.Err() == nil && !r.isLending() && r.mayPrune(ctx) {
		if err := r.pruneEra(ctx); err != nil {
			r.env.Log.Warn("the relay keeps more than its retention", "why", err)
			return 10 * pruneInterval
		}
	}
	return pruneInterval
}

// pruneEra drops the oldest era. The archive keeps enough to find the inputs of every entry that stays.
// History has those too, but only until the operator drops them, which no relay can foresee.
func (r *Relay) pruneEra(ctx context.Context) error {
	incomplete := r.incompleteGroups() // first, so that a host which has just become ready has also said where it would restart
	durable := r.durablePositions(ctx)
	if err := r.hold(durable, incomplete); err != nil {
		return err
	}
	executor := execute.New(r.env.Cluster.ChainID)
	return r.archive.PruneAlone(durable, func(w *entry.Work, library func(common.Hash) ([]byte, bool)) (*entry.Outcome, error) {
		var message *evm.Message
		if tx, err := evm.Decode(w.Entry.Raw, w.Entry.Sender); err == nil {
			message = &tx.Message
		}
		return executor.Run(w, message, library), ctx.Err()
	})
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

// checkpoint freezes all that the relay has now, unless it is known to be damaged.
func (r *Relay) checkpoint(dir string) error {
	if r.scrubber.Load().Damage() != nil {
		return rpc.Errorf(rpc.NotReady, "the archive of %s is damaged", r.env.Self.Name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushInterval)
	defer cancel()
	if err := r.recent.reach(ctx, func(*protocol.Head) bool { return true }, true); err != nil {
		return err
	}
	return r.withArchive(func(a *logstore.Archive) error { return a.Checkpoint(dir) })
}

// read answers from the archive as it is. If that fails, the caller is to ask another relay.
func read[Reply any](r *Relay, answer func(*logstore.View) (*Reply, error)) (reply *Reply, err error) {
	err = r.withArchive(func(a *logstore.Archive) error {
		return a.Read(func(v *logstore.View) (err error) {
			reply, err = answer(v)
			return err
		})
	})
	if rpc.CodeOf(err) == rpc.Failed {
		if scrubber := r.scrubber.Load(); scrubber.Damage() == nil {
			scrubber.Hurry() // whatever the cause, it may be in the files
		}
		return nil, rpc.Errorf(rpc.NotReady, "the relay can't read its archive: %v", err)
	}
	return reply, err
}

// offer sends unless the channel is full.
func offer[T any](c chan<- T, value T) {
	select {
	case c <- value:
	default:
	}
}
