package host

import (
	"context"
	"errors"
	"sort"

	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// Where no replica has confirmed a stored result, a host runs the entry again. It does so for all that it has copied,
// for its newest as it starts, for one whose settlement differs, and for all after a tied vote.

// newestResults are about those whose settlements a busy host had yet to compare when it stopped.
const newestResults = 1000

// recheckNewest comes before a host first answers from a store. It gives up rather than keep the group down for long.
func (r *replica) recheckNewest(ctx context.Context) {
	end, count := r.position(), r.store.Count()
	after := max(r.store.Checks().Through, r.store.Oldest())
	if r.hasNoResults(after, end) {
		return
	}
	after = firstBetween(after, end, func(p entry.Position) bool {
		tally, err := r.store.Tally(p)
		return err == nil && count-tally.Results <= newestResults
	})
	r.env.SetNotReady("checking its newest results, which no replica has confirmed")
	r.recheckBriefly(ctx, after, end)
}

func (r *replica) recheckBriefly(ctx context.Context, after, last entry.Position) {
	ctx, cancel := context.WithTimeout(ctx, engine.StillAfter)
	defer cancel()
	_, err := r.engines.Rerun(ctx, r.store, after, last)
	r.heed(err)
}

// recheckDiffering runs again each entry for which another node had the same inputs, and got another result.
func (r *replica) recheckDiffering(ctx context.Context) error {
	for {
		select {
		case p := <-r.engines.Differing():
			if p > r.store.Checks().Through && p <= r.position() {
				r.recheckBriefly(ctx, p-1, p)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// recheckCopies earns the host its vote on the unchecked results that it has copied.
func (r *replica) recheckCopies(ctx context.Context) error {
	for wait.For(ctx, watchEvery/4) {
		for r.abstains(entry.Forever) && r.refuted.Load() == nil && ctx.Err() == nil {
			checks := r.store.Checks()
			after, last := max(checks.Through, r.store.Oldest()), min(checks.Copied, r.position())
			same, err := r.recheckSome(ctx, after, last)
			r.store.NoteChecked(same)
			if r.heed(err); same == checks.Through {
				wait.For(ctx, watchEvery)
			}
		}
	}
	return ctx.Err()
}

// recheckTied lets the wrong one of two tied hosts find its own fault, so that they need no third.
func (r *replica) recheckTied(ctx context.Context) error {
	var same entry.Position // up to here, a second run has agreed
	for wait.For(ctx, watchEvery) {
		for r.disputed.Load() && r.refuted.Load() == nil && !r.abstains(entry.Forever) {
			after, last := max(same, r.store.Checks().Through, r.store.Oldest()), r.position()
			if after >= last {
				break
			}
			var err error
			same, err = r.recheckSome(ctx, after, last)
			if r.heed(err); err != nil {
				break
			}
		}
	}
	return ctx.Err()
}

// recheckSome returns how far the results after a position agree with a run of the log or else of history. It passes
// over those that neither has any more: nobody can then come to another opinion. It stops once other replicas have confirmed them.
func (r *replica) recheckSome(ctx context.Context, after, last entry.Position) (entry.Position, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait.For(ctx, watchEvery) && r.store.Checks().Through < last {
		}
		cancel()
	}()
	same, err := r.engines.Rerun(ctx, r.store, after, last)
	if same > after || rpc.CodeOf(err) != rpc.Pruned {
		return same, err
	}
	var history replayer
	page, err := history.next(ctx, r.env, after)
	switch {
	case err == nil:
		through := min(last, page.Through)
		if err := engine.Match(r.store, page.Results, after, through); err != nil {
			return after, err
		}
		return through, nil
	case history.dropped.Load():
		return firstBetween(after+1, last, func(p entry.Position) bool { return rpc.CodeOf(r.findLog(ctx, p, false)) != rpc.Pruned }), nil
	}
	return after, err
}

// firstBetween returns the first position from one on that passes a test, as all later ones do, or else last.
func firstBetween(first, last entry.Position, test func(entry.Position) bool) entry.Position {
	return first + entry.Position(sort.Search(int(last-first), func(i int) bool { return test(first + entry.Position(i)) }))
}

// heed has the host stop answering if a second run has failed with a refutation.
func (r *replica) heed(err error) {
	if p, isRefuted := errors.AsType[engine.Refutation](err); isRefuted {
		r.voting.Lock()
		defer r.voting.Unlock()
		if entry.Position(p) > r.store.Checks().Through {
			r.refuted.Store(&p)
			r.dispute(entry.Position(p))
		}
	}
}

// dropRefuted gives up a refuted store once the host can build another without copying the same fault.
// Until then it may be the group's last, and a vote or the operator must decide.
func (r *replica) dropRefuted(ctx context.Context) {
	if p := r.refuted.Load(); p != nil && (r.canStartOver(ctx, nil) || r.historyIsWhole(ctx)) && r.refuted.Load() == p {
		r.wrongAt = entry.Position(*p)
		r.store.Condemn(*p)
	}
}

// mayHaveTheFault reports whether a peer may have the result for which this host has given up its last store.
func (r *replica) mayHaveTheFault(ctx context.Context, p peer) bool {
	if hasNoOtherWay := r.stranded.Load() && r.history.dropped.Load(); hasNoOtherWay || r.position() >= r.wrongAt {
		return false
	}
	through, err := r.checkedBy(ctx, p)
	return err != nil || through < r.wrongAt
}
