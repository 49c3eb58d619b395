package dryrun

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// snapshotLag lets the slower groups reach a position before it is read.
	snapshotLag  = 6 * time.Millisecond
	snapshotLife = 400 * time.Millisecond
	// snapshotPatience is well within the sequencer's memory of writers.
	snapshotPatience = time.Second
	// A key that is fetched for two senders within hotWithin is hot, until it is unused for as long.
	// One that is used less often than snapshots are taken would cost more calls than it saves.
	hotWithin  = 8 * time.Millisecond
	maxHotKeys = 1024
)

// A snapshot is the position at which predictions read for a few milliseconds,
// with the hot keys already fetched.
//
// One position matters: a pool's reserves and its token balances, read from their
// groups a moment apart, disagree. A swap then reverts in the dry run, claims no
// writes, and is void.
type snapshot struct {
	at    entry.Position
	taken time.Duration
	hot   map[entry.Key]hotWitness
}

type hotWitness struct {
	entry.Witness
	used *atomic.Bool
}

// A tracker keeps the snapshot near the end of the log while there is traffic.
type tracker struct {
	current  atomic.Pointer[snapshot]
	finished atomic.Uint64
	progress chan struct{}

	mu       sync.Mutex
	nominees []entry.Key
}

// Finished tells the runner that the entry at p has run.
func (r *Runner) Finished(p entry.Position) {
	if t := &r.tracker; uint64(p) > t.finished.Load() {
		t.finished.Store(uint64(p)) // losing a race only makes it a little older
		select {
		case t.progress <- struct{}{}:
		default:
		}
	}
}

func (t *tracker) nominate(k entry.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.nominees) < maxHotKeys {
		t.nominees = append(t.nominees, k)
	}
}

// Track takes snapshots until the context ends. The runner must come from New.
func (r *Runner) Track(ctx context.Context) {
	t, lastUsed := &r.tracker, map[entry.Key]time.Duration{}
	oldest := -snapshotPatience // when the current snapshot's position was chosen
	for old := (&snapshot{}); ; {
		select {
		case <-t.progress:
		case <-ctx.Done():
			return
		}
		next := &snapshot{at: entry.Position(t.finished.Load())}
		time.Sleep(snapshotLag)

		now := r.Clock()
		t.mu.Lock()
		for _, k := range t.nominees[:min(len(t.nominees), maxHotKeys-len(lastUsed))] {
			lastUsed[k] = now
		}
		t.nominees = t.nominees[:0]
		t.mu.Unlock()
		var wants []protocol.Want
		for k, at := range lastUsed {
			if w, ok := old.hot[k]; ok && w.used.Load() {
				lastUsed[k] = now
			} else if now-at > hotWithin {
				delete(lastUsed, k)
				continue
			}
			wants = append(wants, protocol.Want{Key: k, Near: next.at})
		}

		// If a busy group is behind, the old snapshot serves until it has got here.
		next.hot = make(map[entry.Key]hotWitness, len(wants))
		used := make([]atomic.Bool, len(wants))
		answers, whole := r.source.(*Hosts).whatever(ctx, wants)
		if !whole && r.Clock()-oldest < snapshotPatience {
			// Half of a pool's keys would be worse than old ones.
			t.current.Store(&snapshot{at: old.at, taken: r.Clock(), hot: old.hot})
			continue
		}
		for i, a := range answers {
			if a.Found {
				next.hot[wants[i].Key] = hotWitness{a.Witness, &used[i]}
			}
		}
		next.taken, oldest = r.Clock(), now
		t.current.Store(next)
		old = next
	}
}
