package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
)

// watchEvery is how often a host looks at its lag, and so about how much it puts up with.
const watchEvery = time.Second

// A host that is late runs its entries itself, unless a peer has worthCopying more results.
const worthCopying = 200

// An engine is starved if its next entry has lacked an input at so many looks in a row.
const starvedLooks = 3

var (
	errCopied    = errors.New("a peer's store has been copied")
	errBehind    = errors.New("a peer is seconds ahead")
	errNoHistory = errors.New("this network keeps only its retention")
	errDisputed  = errors.New("its state differs from another replica's, and no majority says which is right")
)

// A replica is a host with one open store. It takes the quickest way to the
// log's end that is open, and from there follows the log. docs/recovery.md tells the ways.
type replica struct {
	*host
	store    *store.Store
	origin   uint64 // tells this opening of the store from all others: see snapshot.MarkOrigin
	scrubber *database.Scrubber
	copied   bool // the store is a fresh snapshot: on a slow link, another would be no closer
	disputed atomic.Bool
	stranded atomic.Bool // when last asked, the log did not reach back to the store
	lent     atomic.Bool // results have gone to someone who needs more
	voting   sync.Mutex
	agreed   atomic.Uint64 // a position up to which a second computation has had the store's results
	starved  bool          // the last engine could not get an input of its next entry

	historyLacks   error  // why the last replay of history failed
	historyDropped bool   // every history node said then that it no longer has that part
	replayer       string // the history node that has given the last page
}

// run returns errCopied, errMended, the store's failure or the context's.
func (r *replica) run(ctx context.Context) error {
	r.env.Network.Reach(r.store.Reached())
	r.replica.Store(r)
	defer r.replica.Store(nil)
	tasks, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{r.advance, r.audit, r.sync, r.prune, r.scrub, r.mend, r.reportCredits} {
		tasks.Go(func() error { return task(ctx) })
	}
	tasks.Go(func() error {
		select {
		case <-r.store.Broken():
		case <-ctx.Done():
		}
		return r.store.Err()
	})
	return tasks.Wait()
}

func (r *replica) position() entry.Position {
	p, _ := r.store.Position()
	return p
}

func (r *replica) advance(ctx context.Context) error {
	for tries := firstSurveys; ctx.Err() == nil; tries = 1 {
		peers := r.seekVote(ctx, tries)
		if r.disputed.Load() {
			r.env.SetNotReady(errDisputed.Error())
			wait.For(ctx, watchEvery/4)
			continue
		}
		if err := errors.Join(r.store.Err(), r.catchUp(ctx, peers)); err != nil {
			return err
		}
		r.copied, r.starved = false, false
		if r.stranded.Load() {
			if err := r.findLog(ctx, r.position(), false); err != nil {
				if err := r.bridge(ctx, rpc.CodeOf(err) == rpc.Pruned); err != nil {
					return err
				}
				continue
			}
		}
		r.stranded.Store(false)
		// The log may not give again what has come from elsewhere, so that is durable before the host is ready.
		if r.store.Count() > 0 && r.position() > r.store.Durable() {
			if err := r.store.Sync(); err != nil {
				return err
			}
		}
		err := r.followUntilBehind(ctx)
		if rpc.CodeOf(err) == rpc.Pruned {
			r.stranded.Store(true)
		} else if !errors.Is(err, errBehind) && !errors.Is(err, errDisputed) && !errors.Is(err, errRunnerDiffers) {
			return err
		}
		r.env.SetNotReady("not following the log, because " + err.Error())
		r.env.Log.Warn("the host stops following the log", "position", r.position(), "why", err)
	}
	return ctx.Err()
}

// findLog fails unless a relay has the group's entries after a position. With fromGenesis, relays spare all of those for some seconds.
func (r *replica) findLog(ctx context.Context, after entry.Position, fromGenesis bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*watchEvery)
	defer cancel()
	request := &protocol.FollowRequest{Group: r.env.Self.Group, After: after, Need: max(after, 1), FromGenesis: fromGenesis}
	_, err := peers.Ask(ctx, r.env.Network.Relays(), protocol.Follow, request, busyPatience)
	return err
}

// bridge is for a store that neither its replicas nor the log continue. If the log is pruned, it takes the next results from
// history, which has all that relays have pruned. If it gets no further, it tells the operator, and waits. It fails only if the store does.
func (r *replica) bridge(ctx context.Context, pruned bool) error {
	p := r.position()
	if pruned && !r.env.Self.Archive { // an archive host has just tried that
		if err := r.applyHistory(ctx); err != nil || r.position() > p {
			return err
		}
	}
	switch {
	case !pruned:
	case r.historyLacks == nil: // an archive host that has just got further
	case r.env.Self.Archive:
		r.env.SetBroken(fmt.Sprintf("down: its archive ends at position %d, and history does not give what follows: %v", p, r.historyLacks))
	default:
		r.env.SetBroken(fmt.Sprintf("down: its state ends at position %d, the log no longer reaches back there, and no replica has more; "+
			"start one that has, or use weft restore. History does not give what follows: %v", p, r.historyLacks))
	}
	wait.For(ctx, watchEvery)
	return nil
}

// followUntilBehind runs an engine until it fails or the peers' results are the better way.
func (r *replica) followUntilBehind(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.follow(ctx, r.store) })
	tasks.Go(func() error { return r.watch(ctx) })
	tasks.Go(func() error { return r.watchReturns(ctx) })
	return tasks.Wait()
}

// watchReturns has a host that was cut off or paused turn to its peers as soon as it hears the log again.
// To run what it has missed would take ten times as long as to store their results, and would burden the relays.
func (r *replica) watchReturns(ctx context.Context) error {
	for pause := watchEvery; wait.For(ctx, pause); pause = watchEvery / 4 {
		select {
		case <-r.late:
		case <-ctx.Done():
			return ctx.Err()
		}
		if e := r.engine.Load(); e == nil || !e.isLate() {
			continue
		}
		for _, peer := range r.survey(ctx, r.position()) {
			if peer.usable() && peer.Checked > r.position() && peer.Results > r.store.Count()+worthCopying {
				return errBehind
			}
		}
	}
	return ctx.Err()
}

func (r *replica) watch(ctx context.Context) error {
	tidy := sync.OnceValue(func() error { return snapshot.Abandon(r.env, r.path(copyFolder)) })
	var due, stored entry.Position // as of the previous look
	lacking := 0
	for range wait.Every(ctx, watchEvery) {
		if r.disputed.Load() {
			return errDisputed
		}
		e := r.engine.Load()
		if e == nil {
			continue
		}
		if e.current() {
			if err := tidy(); err != nil {
				return err
			}
		}
		if lacking++; r.position() != stored || !e.awaitsInput() {
			stored, lacking = r.position(), 0
		}
		r.starved = lacking >= starvedLooks
		// A peer that is no further is slow for the same reason, and of no help.
		if stored < due {
			for _, peer := range r.survey(ctx, stored) {
				if r.reachOf(peer) >= due && peer.usable() && r.position() < due {
					return errBehind
				}
			}
		}
		due = e.due()
	}
	return ctx.Err()
}
