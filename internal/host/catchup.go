package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/snapshot"
)

const (
	// Applying a result takes about as long as copying this much of a snapshot.
	resultCostBytes = 4 << 10
	// So few results take a moment, whatever the snapshot's size.
	fewResults = 50_000
	// Each try has the replicas make a snapshot, so one that does not fit is not asked for again at once.
	noRoomPause = 15 * time.Second
)

var errNoRoomToBegin = errors.New("the disk has no room for the group's state")

// catchUp brings the store close to the furthest peer's, or returns errCopied or errNoRoomToBegin.
// If no peer is of use it does nothing, which leaves the log.
// A peer with unchecked results is of use only if the host can't compute them itself, since the copy costs it its vote.
func (r *replica) catchUp(ctx context.Context, replicas []peer) error {
	mustCopy := r.stranded.Load() || r.mayLagFor >= outrunLooks
	replicas = slices.DeleteFunc(replicas, func(p peer) bool { return !p.usable() || p.Stored <= r.position() || p.Unchecked && !mustCopy })
	if r.env.Self.Archive {
		return r.catchUpArchive(ctx, replicas)
	}
	// An archive host's store is far larger than this one should be, so it is only the last resort.
	if ordinary := slices.DeleteFunc(slices.Clone(replicas), func(p peer) bool { return p.Archive }); len(ordinary) > 0 {
		replicas = ordinary
	}
	if others := r.others(); !r.misled {
		slices.SortFunc(replicas, func(a, b peer) int { return slices.Index(others, a.Member) - slices.Index(others, b.Member) })
	}
	// Peers that follow the log are equally good, and stay in that order.
	slices.SortStableFunc(replicas, func(a, b peer) int { return int(b.Results/fewResults) - int(a.Results/fewResults) })
	if len(replicas) == 0 {
		return nil
	}
	// A quiet group's hosts may have pruned a stretch in which nothing happened.
	if own, err := r.store.Tally(r.position()); err == nil && replicas[0].At > r.position() && replicas[0].Tally == own {
		if err := r.store.Apply(nil, replicas[0].At); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(replicas, r.worthApplying) {
		if err := r.copyFrom(ctx, replicas); err != nil {
			return err
		}
		// To build the same state from results would only fill the disk. An archive host's snapshot says nothing of that state's size.
		if disk := r.env.Disk(); r.noRoom != nil && r.store.Count() == 0 && !replicas[0].Archive && disk.Free < disk.Reserve(0) {
			return errNoRoomToBegin
		}
	}
	return r.applyFromAny(ctx, replicas)
}

// applyFromAny tries one peer's results after another's. It fails only if the store does, or the context ends.
func (r *replica) applyFromAny(ctx context.Context, replicas []peer) error {
	for _, p := range replicas {
		err := r.applyFrom(ctx, p)
		if err == nil || r.store.Err() != nil || ctx.Err() != nil {
			return err
		}
		r.env.Log.Warn("can't catch up with a replica's results", "replica", p.Name, "error", err)
	}
	return nil
}

// worthApplying reports whether a peer's results are a quicker way than its snapshot.
func (r *replica) worthApplying(p peer) bool {
	missing := p.Results - min(p.Results, r.store.Count())
	if r.store.Count() == 0 && missing > 0 && !r.copied {
		return false
	}
	return p.Oldest <= r.position()+1 && (r.copied || missing < fewResults || missing*resultCostBytes < p.DiskBytes)
}

// copyFrom returns errCopied, or nil if no peer gives a snapshot that fits. The old store
// stays until the new one is whole.
func (r *replica) copyFrom(ctx context.Context, replicas []peer) error {
	if r.noRoom != nil && time.Since(r.noRoomAt) < noRoomPause {
		return nil
	}
	var sources []*peers.Member
	for _, p := range replicas {
		sources = append(sources, p.Member)
	}
	r.env.SetNotReady("asking a replica for a snapshot")
	r.env.Log.Info("copying a replica's snapshot", "position", r.position())
	defer r.life.showProgress(0, 0, 0)
	began, size := time.Now(), int64(0)
	err := snapshot.Fetch(ctx, r.env, sources, r.folders.Path(CopyFolder), func(p snapshot.Progress) {
		size = p.Total
		r.env.SetNotReady(p.String())
		r.life.showProgress(p.Total-p.Done, 0, p.Left)
	})
	if r.noRoom = nil; database.IsFull(err) {
		r.noRoom, r.noRoomAt = err, time.Now()
	}
	if errors.Is(err, snapshot.ErrNoSource) || r.noRoom != nil {
		r.env.Log.Warn("can't copy a snapshot", "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	r.life.copied.Inc()
	r.env.Log.Info("copied a replica's snapshot", "bytes", size, "took", time.Since(began))
	return errCopied
}

// applyFrom applies a peer's results, until a page has reached the peer's end.
func (r *replica) applyFrom(ctx context.Context, p peer) error {
	var sealed entry.Position
	if p.Archive { // only that has more than the retention to give
		sealed = r.sealedPosition(ctx)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	pages, after := make(chan *protocol.OutcomesReply), r.position()
	tasks.Go(func() error {
		defer close(pages)
		return fetchResults(ctx, p.Peer, after, pages)
	})
	tasks.Go(func() error {
		defer r.life.showProgress(0, 0, 0)
		began, gapAtFirst := time.Now(), p.Stored-min(p.Stored, r.position())
		for page := range pages {
			r.reach(r.store, page.Reached)
			apply := r.store.ApplyChecked
			if page.Unchecked {
				r.store.NoteCopied(page.Through)
				apply = r.store.Apply
			}
			if err := apply(page.Results, page.Through); err != nil {
				return err
			}
			if err := r.makeRoom(page.Results, sealed); err != nil {
				return err
			}
			r.life.adopted.Add(float64(len(page.Results)))
			r.engines.NoteStored(page.Through)
			gap := page.Stored - min(page.Stored, page.Through)
			// The end moves on meanwhile, so what counts is how fast the gap closes.
			if gap >= gapAtFirst {
				r.env.SetNotReady(fmt.Sprintf("applying results of %s: %d positions behind, and not gaining", p.Name, gap))
				continue
			}
			left := time.Duration(float64(time.Since(began)) * float64(gap) / float64(gapAtFirst-gap))
			r.env.SetNotReady(fmt.Sprintf("applying results of %s: %d positions behind, about %v left", p.Name, gap, left.Round(time.Second)))
			r.life.showProgress(0, gap, left)
		}
		return nil
	})
	return tasks.Wait()
}
