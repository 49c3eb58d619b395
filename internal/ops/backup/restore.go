package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/relay/logstore"
)

// stepEntries are replayed together, so that they share recomputed inputs.
const stepEntries = 4096

// Restore gives the folder of a stopped host its group's state as of the end of
// the archived log, which it returns. The host takes it from there, and the other
// replicas copy it. The backup is only read.
func (b *Backup) Restore(ctx context.Context, g entry.Group, disk vfs.FS, dir string) (entry.Position, error) {
	if err := b.checkNetwork(false); err != nil {
		return 0, err
	}
	target := folder{disk, dir}
	if err := target.make(); err != nil {
		return 0, err
	}
	lock, err := disk.Lock(target.in(node.LockName).path)
	if err != nil {
		return 0, fmt.Errorf("stop the host that uses %s first: %w", dir, err)
	}
	defer lock.Close()
	work := target.in("restoring")
	defer work.remove()
	state, log := work.in("state"), work.in("log")
	if err := errors.Join(work.make(), b.takeOut(g, state, log)); err != nil {
		return 0, err
	}
	position, err := b.replay(ctx, g, state, log)
	if err != nil {
		return 0, err
	}
	present := target.in(host.StateFolder)
	if present.exists() {
		if p, err := inspect(ctx, present); errors.Is(err, compat.ErrUnknown) {
			return 0, err
		} else if err == nil && p > position {
			return 0, fmt.Errorf("%s already has position %d, and the backup only %d: nothing was changed", dir, p, position)
		}
		aside := target.in(host.AsideFolder)
		if err := errors.Join(ctx.Err(), aside.remove()); err != nil {
			return 0, err
		}
		if err := present.moveTo(aside); err != nil {
			return 0, err
		}
	}
	return position, state.moveTo(present)
}

// takeOut copies the group's newest snapshot and the log that goes with it.
func (b *Backup) takeOut(g entry.Group, state, log folder) error {
	root := folder{b.FS, b.Dir}
	all, err := root.numbers(seriesPrefix)
	if err != nil {
		return err
	}
	var logs []folder
	for _, n := range all {
		series := root.numbered(seriesPrefix, n)
		position, hasState, err := series.newest(groupPrefix(g))
		if err != nil {
			return err
		}
		if _, hasLog, _ := series.newest(logPrefix); !hasLog {
			continue
		}
		if logs = append(logs, series); !hasState {
			continue
		}
		b.Log.Info("copying the snapshot", "group", g, "position", position)
		if err := series.numbered(groupPrefix(g), position).copyTo(state); err != nil {
			return err
		}
		return takeOutLog(g, series, log)
	}
	if !b.beganEmpty(g) || len(logs) == 0 {
		return fmt.Errorf("%s has no snapshot of group %d", b.Dir, g)
	}
	b.Log.Info("the group has no snapshot, so it is replayed from its beginning", "group", g)
	if err := state.remove(); err != nil {
		return err
	}
	s, err := store.Open(state.fs, state.path, store.Options{})
	if err != nil {
		return err
	}
	return errors.Join(s.Apply([]protocol.Result{{Outcome: b.Cluster.GenesisOutcome(g)}}, 0), s.Close(), takeOutLog(g, logs[0], log))
}

func takeOutLog(g entry.Group, series, log folder) error {
	// A running backup replaces the log every few seconds. Links hold its files for the slow copy.
	held := series.in(fmt.Sprintf("held-for-group-%d", g))
	defer held.remove()
	seq, _, _ := series.newest(logPrefix)
	if published := series.numbered(logPrefix, seq); published.copyTo(held) != nil {
		return published.copyTo(log) // the backup may be read-only
	}
	return held.copyTo(log)
}

// A replayer runs a group's entries with nothing but the log, as a host does when every other is silent.
type replayer struct {
	group    entry.Group
	store    *store.Store
	log      *logstore.View
	executor *execute.Executor
	code     map[common.Hash][]byte
}

func (b *Backup) replay(ctx context.Context, g entry.Group, state, log folder) (position entry.Position, err error) {
	if position, err = inspect(ctx, state); err != nil {
		return 0, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	a, err := b.openLog(log, 0, fail)
	if err != nil {
		return 0, err
	}
	defer a.Close()
	s, err := store.Open(state.fs, state.path, store.Options{
		Log:   b.Log,
		Group: g,
	})
	if err != nil {
		return 0, err
	}
	r := &replayer{group: g, store: s, executor: execute.New(b.Cluster.ChainID), code: map[common.Hash][]byte{}}
	for _, account := range b.Cluster.Genesis {
		r.code[crypto.Keccak256Hash(account.Code)] = account.Code
	}
	err = a.Read(func(v *logstore.View) (err error) {
		r.log = v
		for shown := time.Now(); err == nil && position < v.Head.Position && ctx.Err() == nil; {
			if position, err = r.step(position); time.Since(shown) > publishEvery {
				b.Log.Info("replaying the log", "position", position, "of", v.Head.Position)
				shown = time.Now()
			}
		}
		return err
	})
	return position, errors.Join(err, context.Cause(ctx), s.Close())
}

// step runs and stores the next entries, and returns the position that they reach.
func (r *replayer) step(after entry.Position) (entry.Position, error) {
	graph := schedule.New(r.group, after)
	for graph.Backlog() < stepEntries && graph.Watermark() < r.log.Head.Position {
		entries, watermark, err := r.log.Follow(r.group, graph.Watermark())
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			graph.Add(e, nil)
		}
		graph.Advance(watermark)
	}
	if err := r.settle(graph); err != nil {
		return 0, err
	}
	tasks, through := graph.Prefix()
	if through != graph.Watermark() {
		return 0, fmt.Errorf("the entry at position %d lacks an input", through+1)
	}
	results := make([]protocol.Result, len(tasks))
	for i, t := range tasks {
		results[i] = protocol.ResultOf(t.Entry, t.Outcome, r.group)
	}
	return through, r.store.Apply(results, through)
}

// settle works until the graph neither needs nor offers anything.
func (r *replayer) settle(graph *schedule.Graph) error {
	for {
		needs, ready := graph.Needs(), graph.Ready(nil)
		if len(needs)+len(ready) == 0 {
			return nil
		}
		for _, need := range needs {
			if !graph.Lacks(need) {
				continue
			}
			e, err := r.log.Entry(need.Position)
			if err != nil {
				return fmt.Errorf("recomputing an input: %w", err)
			}
			graph.Recompute(e, nil, nil)
		}
		for _, t := range ready {
			var message *evm.Message
			if tx, err := evm.Decode(t.Entry.Raw, t.Entry.Sender); err == nil {
				message = &tx.Message
			}
			outcome := r.executor.Run(&t.Work, message, r.library)
			if outcome == nil {
				return fmt.Errorf("the archive lacks code for position %d", t.Entry.Position)
			}
			graph.Finish(t, outcome)
		}
	}
}

func (r *replayer) library(hash common.Hash) ([]byte, bool) {
	if code, ok := r.code[hash]; ok {
		return code, true
	}
	return r.log.Code(hash)
}
