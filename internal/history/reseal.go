package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
)

// resealTimeout is far more than a segment's entries take to run.
const resealTimeout = 10 * time.Minute

// resealDamaged seals the damaged segments again whose blocks a relay still has. Relays prune nothing beyond such a segment.
// It runs beside the writer, and gives up a segment only once all of its replacement is stored and has been read back.
func (h *historian) resealDamaged(ctx context.Context) {
	damaged := slices.DeleteFunc(h.catalog.Damaged(), func(ref segment.Ref) bool { return ref.Level > 0 })
	if len(damaged) == 0 || !h.standing.confirmed() || h.twoSides.Load() != nil {
		return
	}
	slices.SortFunc(damaged, func(a, b segment.Ref) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) }) // each goes on from the one before
	oldest := h.oldestRelayed()
	for _, bad := range damaged {
		if oldest == 0 || bad.FirstBlock < oldest {
			continue
		}
		if err := h.reseal(ctx, bad); err == nil {
			h.env.Log.Warn("a damaged segment has been sealed again from the relays", "segment", bad.Name())
		} else if ctx.Err() == nil {
			h.env.Log.Warn("can't seal a damaged segment again", "segment", bad.Name(), "error", err)
		}
	}
}

// oldestRelayed returns the first block that some relay has, or 0 if none says.
func (h *historian) oldestRelayed() (oldest uint64) {
	for _, reply := range health.AskAll(h.env.Network.Relays(), protocol.Health, &protocol.None{}) {
		if reply.OldestBlock > 0 && (oldest == 0 || reply.OldestBlock < oldest) {
			oldest = reply.OldestBlock
		}
	}
	return oldest
}

func (h *historian) reseal(ctx context.Context, bad segment.Ref) error {
	ctx, cancel := context.WithTimeout(ctx, resealTimeout)
	defer cancel()
	before := new(segment.Block)
	if bad.FirstBlock > h.catalog.FirstBlock() {
		var err error
		if before, err = h.catalog.Block(ctx, bad.FirstBlock-1); err != nil {
			return err
		}
	}
	draft, blocks, errWhole := segment.NewBuilder(), make(chan *block), errors.New("the draft is whole")
	stages, following := errgroup.WithContext(ctx)
	stages.Go(func() error { return follow(following, h.env.Network, before, blocks) })
	stages.Go(func() error { return cmp.Or(h.redraft(following, bad, blocks, draft), errWhole) })
	if err := stages.Wait(); !errors.Is(err, errWhole) {
		return err
	}
	ref, data := draft.Finish()
	ref.Log = bad.Log
	return h.catalog.Replace(ctx, bad, ref, data)
}

// redraft gives a draft exactly the blocks of a segment, with the writer's checks.
func (h *historian) redraft(ctx context.Context, bad segment.Ref, blocks <-chan *block, draft *segment.Builder) error {
	r := h.newReplayer()
	r.sealAll = func(context.Context) error { return nil } // these blocks come before the catalog's end
	for number := bad.FirstBlock; number <= bad.LastBlock; number++ {
		select {
		case b := <-blocks:
			if b.Number != number {
				return fmt.Errorf("the relays have pruned block %d", number)
			}
			ran, err := r.replay(ctx, b, 0)
			if err == nil {
				err = r.checkBlock(ctx, ran)
			}
			if err != nil {
				return err
			}
			draft.AddEncoded(&b.Block, ran.encoded, ran.code)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
