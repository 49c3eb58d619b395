package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// segmentBytes, before compression, is about a second of the log at 100,000 transactions a second.
	segmentBytes = 128 << 20
	queuedBlocks = 32 // it is behind when they fill up
	putTimeout   = time.Minute
	leaderEvery  = 10 * time.Second
)

var (
	errOvertaken = errors.New("the next blocks are sealed already")
	errGaveWay   = errors.New("another node writes from here on")
)

// A writer is a pipeline: one goroutine follows the log, one runs its blocks, one fills a segment,
// one indexes the segment before, and one stores that. It keeps nothing, so another can take over at any time.
type writer struct {
	replayer
	droppedBefore uint64 // the first block that the operator wants kept
	log           *slog.Logger
	logName       uint64 // of the log that it follows

	draft  *segment.Builder // may be used only after adding.Wait
	adding sync.WaitGroup
	last   uint64                // the last block in any of its drafts
	full   chan *segment.Builder // a nil is only passed on: see awaitStored
	blocks uint64                // in a segment, at most
	wanted *atomic.Uint64        // a block after which the draft is sealed at once

	askOthers    func(context.Context, *entry.Work) // or nil
	keepUnsealed func(context.Context, *running)
	mayGive      func(block uint64) string // names another node that may have it
}

// write seals what the relays still have of each gap, and then the log from the catalog's end on, until that fails.
func (h *historian) write(ctx context.Context, r *running) error {
	ctx, stop := context.WithCancel(ctx)
	var tending sync.WaitGroup
	defer tending.Wait()
	defer stop()
	tending.Go(func() { h.tendUnsealed(ctx, r) })
	for _, gap := range h.catalog.Gaps() {
		if err := h.writeFrom(ctx, r, gap.First); errors.Is(err, errGaveWay) {
			return err
		} else if !errors.Is(err, errOvertaken) && ctx.Err() == nil {
			h.env.Log.Warn("can't fill a gap from the relays", "first", gap.First, "last", gap.Last, "error", err)
		}
	}
	return h.writeFrom(ctx, r, h.catalog.End().LastBlock+1)
}

func (h *historian) newReplayer() replayer {
	return replayer{catalog: h.catalog, pool: pool{chainID: h.env.Cluster.ChainID, library: h.library, network: h.env.Network, metrics: h.metrics}}
}

// newWriter returns one for the blocks after a sealed one, or after the genesis.
func (h *historian) newWriter(after uint64) *writer {
	env := h.env
	roster, _ := env.Roster()
	w := &writer{
		replayer:      h.newReplayer(),
		droppedBefore: h.catalog.DroppedBefore(), log: env.Log, logName: roster.Log,
		draft: segment.NewBuilder(), last: after, full: make(chan *segment.Builder),
		blocks: max(uint64(sealInterval(env.Cluster)/entry.BlockInterval), 1), wanted: &h.wanted, keepUnsealed: h.keepUnsealed, mayGive: h.mayGiveBlock,
	}
	w.sealAll = func(ctx context.Context) error { return errors.Join(w.seal(ctx), w.awaitStored(ctx)) }
	return w
}

// writeFrom seals the blocks that follow the last segment before a block, until it meets one that is sealed already.
func (h *historian) writeFrom(ctx context.Context, r *running, first uint64) error {
	env, c := h.env, h.catalog
	w := h.newWriter(c.Before(first).LastBlock)
	w.askOthers = h.askOthers
	end := new(segment.Block)
	if w.last > 0 {
		var err error
		if end, err = c.Block(ctx, w.last); err != nil {
			return err
		}
	}
	blocks := make(chan *block, queuedBlocks)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		return follow(ctx, env.Network, end, blocks, func(b *entry.Batch) {
			if env.Network.Reach(protocol.ProofOf(b)); b.Block > c.End().LastBlock {
				r.unsealed.add(b)
			}
		})
	})
	stages.Go(func() error { return w.fill(ctx, r, blocks) })
	stages.Go(func() error { return w.store(ctx) })
	stages.Go(func() error {
		for ok := true; ok; ok = wait.For(ctx, leaderEvery) {
			_, _ = env.Network.Latest(ctx) // only to learn who leads
		}
		return nil
	})
	return stages.Wait()
}

func (w *writer) fill(ctx context.Context, r *running, blocks chan *block) error {
	for {
		select {
		case <-time.After(quietTime): // the log may have stopped for good, or a settlement is late
			if err := w.seal(ctx); err != nil {
				return err
			}
			w.keepUnsealed(ctx, r)
		case b := <-blocks:
			if err := w.add(ctx, b, float64(len(blocks))/queuedBlocks); err != nil {
				return err
			}
			r.movedAt.Store(new(time.Now()))
		case <-r.yield:
			return cmp.Or(w.sealAll(ctx), errGaveWay)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *writer) add(ctx context.Context, b *block, behind float64) error {
	if w.catalog.Has(b.Number) {
		if w.catalog.Has(w.last) { // another node has sealed the draft's blocks too
			return errOvertaken
		}
		return cmp.Or(w.sealAll(ctx), errOvertaken)
	}
	began := time.Now()
	ran, err := w.replay(ctx, b, behind)
	w.metrics.running.Add(int64(time.Since(began)))
	w.adding.Wait()                   // the next block will overwrite the records of the block before this one
	if errors.Is(err, errInputLost) { // the gap grows by this block
		return nil
	} else if err != nil {
		return err
	}
	if err := w.checkBlock(ctx, ran); err != nil {
		w.metrics.contradictions.Inc()
		w.log.Error("history contradicts the log", "error", err)
		if ran.contradicted != nil && w.askOthers != nil {
			w.askOthers(ctx, ran.contradicted)
		}
		if b.Number < w.droppedBefore { // the operator has given it up, so that sealing can go on
			return nil
		}
		return err
	}
	if next := max(w.last+1, w.catalog.FirstBlock()); b.Number != next {
		if w.mayGive(next) != "" {
			w.log.Warn("these blocks can't be sealed here, and await a copy", "first", next, "last", b.Number-1)
		} else {
			w.log.Error("history has a gap: these blocks can't be sealed", "first", next, "last", b.Number-1)
		}
		if err := w.seal(ctx); err != nil {
			return err
		}
	}
	return w.addToDraft(ctx, &b.Block, ran)
}

// addToDraft has a block added while the next one runs, and seals the draft when that is due.
func (w *writer) addToDraft(ctx context.Context, b *segment.Block, ran *replayed) error {
	if w.draft.Bytes() >= segmentBytes {
		if err := w.seal(ctx); err != nil {
			return err
		}
	}
	blocks, wanted := w.draft.Blocks()+1, w.wanted.Load()
	w.last = b.Number
	w.adding.Go(func() {
		began := time.Now()
		w.draft.AddEncoded(b, ran.encoded, ran.code)
		w.metrics.building.Add(int64(time.Since(began)))
	})
	backupWaits := wanted <= w.last && wanted > w.last-blocks
	if blocks >= w.blocks || backupWaits {
		return w.seal(ctx)
	}
	return nil
}

// seal passes the draft on, if it has anything.
func (w *writer) seal(ctx context.Context) error {
	if w.adding.Wait(); w.draft.Blocks() == 0 {
		return nil
	}
	full := w.draft
	w.draft = segment.NewBuilder()
	return hand(ctx, w.full, full)
}

func hand[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitStored returns once all that has been sealed is stored. The first nil goes through both stages of store, and until then the second is not taken.
func (w *writer) awaitStored(ctx context.Context) error {
	return cmp.Or(hand(ctx, w.full, nil), hand(ctx, w.full, nil))
}

// takeEach works on one value after another, until that fails or the context ends.
func takeEach[T any](ctx context.Context, from <-chan T, work func(T) error) error {
	for {
		select {
		case value := <-from:
			if err := work(value); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// An indexed is a whole segment.
type indexed struct {
	ref  segment.Ref
	data []byte
}

// store runs the last two stages.
func (w *writer) store(ctx context.Context) error {
	stages, ctx := errgroup.WithContext(ctx)
	segments := make(chan *indexed)
	stages.Go(func() error {
		return takeEach(ctx, w.full, func(full *segment.Builder) error { return hand(ctx, segments, w.index(full)) })
	})
	stages.Go(func() error {
		return takeEach(ctx, segments, func(s *indexed) error { return w.put(ctx, s) })
	})
	return stages.Wait()
}

func (w *writer) index(full *segment.Builder) *indexed {
	if full == nil {
		return nil
	}
	began := time.Now()
	ref, data := full.Finish()
	ref.Log = w.logName
	w.metrics.indexing.Add(int64(time.Since(began)))
	return &indexed{ref, data}
}

func (w *writer) put(ctx context.Context, s *indexed) error {
	if s == nil {
		return nil
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	if err := w.catalog.Add(ctx, s.ref, s.data); err != nil {
		return err
	}
	w.metrics.sealedBytes.Add(float64(len(s.data)))
	w.metrics.storing.Add(int64(time.Since(began)))
	return nil
}
