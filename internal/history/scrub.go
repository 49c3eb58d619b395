package history

import (
	"context"
	"time"

	"weft.dev/weft/internal/platform/wait"
)

const (
	// A scrub reads a megabyte at each step. Between passes it rests for the relistInterval.
	scrubStep = 100 * time.Millisecond
	// For this long after a start, the first pass does not rest, and the node is not ready before it ends.
	// To wait for all of a large store would keep the node out for days at each restart.
	firstReading = 10 * time.Second
)

// scrub reads the store through, again and again. Of the nodes that share one, the writer does.
func (h *historian) scrub(ctx context.Context) {
	goesOn := func() bool { return wait.For(ctx, scrubStep) && (!h.shared || h.merges.Load()) }
	if h.unread.Load() {
		for !h.listed.Load() && wait.For(ctx, scrubStep/10) {
		}
		began := time.Now()
		h.scrubOnce(ctx, func() bool {
			if time.Since(began) < firstReading {
				return ctx.Err() == nil
			}
			h.unread.Store(false)
			return goesOn()
		})
		h.unread.Store(false)
	}
	for wait.For(ctx, relistInterval(h.env.Cluster)) {
		if goesOn() {
			h.scrubOnce(ctx, goesOn)
		}
	}
}

func (h *historian) scrubOnce(ctx context.Context, goesOn func() bool) {
	if err := h.catalog.Scrub(ctx, goesOn); err != nil && ctx.Err() == nil {
		h.env.Log.Warn("can't scrub the store", "error", err)
	}
}

// recheck notices that a damaged object has been put right, or that the fault has passed. It mends what it can.
func (h *historian) recheck(ctx context.Context) {
	for took := time.Duration(0); wait.For(ctx, restRounds*h.round+10*took); { // an index may be very large
		began := time.Now()
		h.catalog.Recheck(ctx)
		h.resealDamaged(ctx)
		took = time.Since(began)
	}
}
