package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// catchUpArchive is catchUp for an archive host, which must skip no position. So it copies a snapshot only from
// another archive host that has them all, and takes from history whatever the others have pruned.
func (r *replica) catchUpArchive(ctx context.Context, ahead []peer) error {
	if oldest := r.store.Oldest(); oldest > 0 {
		r.env.Log.Warn("this archive host began from a pruned store; give it an empty disk to have all of the past", "oldest", oldest)
	}
	whole := slices.DeleteFunc(slices.Clone(ahead), func(p peer) bool { return !p.Archive || p.Oldest > 0 })
	if len(whole) > 0 && !slices.ContainsFunc(ahead, r.worthApplying) {
		if err := r.copyFrom(ctx, whole); err != nil {
			return err
		}
	}
	hasPruned := func(p peer) bool { return p.Oldest > r.position()+1 }
	someoneReaches := slices.ContainsFunc(ahead, func(p peer) bool { return !hasPruned(p) })
	if !someoneReaches && (len(ahead) > 0 || r.stranded.Load()) {
		if err := r.applyHistory(ctx); err != nil {
			return err
		}
	}
	return r.applyFromAny(ctx, slices.DeleteFunc(ahead, hasPruned))
}

// historyStint is how long an ordinary host replays history before it looks again for a quicker way: a replica, or the log.
const historyStint = 3 * time.Second

// applyHistory brings the store towards the end of history, as far as history allows. It fails only if the store does.
func (r *replica) applyHistory(ctx context.Context) error {
	defer r.life.showProgress(0, 0, 0)
	for began := time.Now(); r.env.Self.Archive || time.Since(began) < historyStint; {
		request := &protocol.ReplayRequest{Group: r.env.Self.Group, After: r.position()}
		page, err := peers.AskHistory(ctx, r.env.Network, protocol.Replay, request)
		if r.historyLacks = err; err != nil {
			r.env.Log.Warn("can't replay history", "position", request.After, "error", err)
			return nil
		}
		if err := r.store.Apply(page.Results, page.Through); err != nil {
			return err
		}
		r.life.adopted.Add(float64(len(page.Results)))
		r.metrics.stored.Set(float64(page.Through))
		if page.Through >= page.Stored {
			return nil
		}
		r.life.showProgress(0, page.Stored-page.Through, 0)
		doing := "taking its results"
		if r.env.Self.Archive {
			doing = "building its archive"
		}
		r.env.SetNotReady(fmt.Sprintf("%s from history: at position %d of %d", doing, page.Through, page.Stored))
	}
	return nil
}
