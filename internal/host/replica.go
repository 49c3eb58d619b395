package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/host/engine"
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

// An engine may take seconds to warm up. So each that follows one which never caught up may lag for twice as many looks, up to these.
const mostLaggingLooks = 16

// A host that may lag for outrunLooks has had two engines in a row that never caught up. It copies even unchecked results.
const outrunLooks = 3

// A host that is late runs its entries itself, unless a peer has worthCopying more results.
const worthCopying = 200

var (
	errCopied    = errors.New("a peer's store has been copied")
	errBehind    = errors.New("a peer is seconds ahead")
	errNoHistory = errors.New("this network keeps only its retention")
	errDisputed  = errors.New("its state differs from another replica's, and no majority says which is right")
)

// A replica is a host with one open store. It takes the quickest way to the
// log's end that is open, and from there follows the log. docs/recovery.md tells the ways.
//
// Whichever way it rejoins, these hold:
//   - The store is always the result of a prefix of the log: results are appended in order, and a snapshot replaces it only once that is whole.
//   - No engine runs on the store, and so no client reads it, until it is known to be this group's (claim) and of this log (link).
//   - Results come from a peer only if its tally equals the store's where both have one, and it is not disputed.
//   - A result that rests on two runs needs no run here. A host that has copied any other abstains from votes: see compare.
//   - No engine runs while the replica is disputed.
//   - A store that may be its group's last is given up only once something else can rebuild it.
type replica struct {
	*host
	store    *store.Store
	origin   uint64 // tells this opening of the store from all others: see snapshot.MarkOrigin
	scrubber *database.Scrubber
	copied   bool // the store is a fresh snapshot: on a slow link, another would be no closer
	linked   bool // see link
	disputed atomic.Bool
	stranded atomic.Bool   // when last asked, the log did not reach back to the store
	lags     atomic.Bool   // its engine did at the last look
	lent     atomic.Bool   // results have gone to someone who needs more
	alarm    chan struct{} // follows each setting of disputed
	voting   wait.Mutex

	recheck      recheck
	mayLagFor    int   // looks, before the engine is left for a peer's results
	historyLacks error // why the last replay of history failed
	history      replayer
	expiry       expiry
	noRoom       error // why the last snapshot did not fit, if it did not
	noRoomAt     time.Time
}

// run returns errCopied, errMended, errUnconfirmed, the store's failure or the context's.
func (r *replica) run(ctx context.Context) error {
	r.env.Network.Reach(r.store.Reached())
	r.replica.Store(r)
	defer r.replica.Store(nil)
	defer r.env.Withdraw(protocol.TopicStoreSide)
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
	for patience := firstVotePatience; ctx.Err() == nil; patience = 0 {
		peers := r.seekVote(ctx, patience)
		if r.noteVoters(peers); r.disputed.Load() {
			r.env.SetNotReady(errDisputed.Error())
			r.endDispute(ctx, peers)
			wait.For(ctx, watchEvery/4)
			continue
		}
		err := errors.Join(r.store.Err(), r.catchUp(ctx, peers))
		if err == nil {
			err = r.link(ctx)
		}
		if errors.Is(err, errUnlinked) {
			wait.For(ctx, askAgainEvery)
			continue
		} else if errors.Is(err, errNoRoomToBegin) && r.store.Err() == nil {
			r.env.SetNotReady(r.noRoom.Error())
			wait.For(ctx, watchEvery)
			continue
		} else if err != nil {
			return err
		}
		if r.recheckIfAlone(ctx); r.disputed.Load() {
			continue
		}
		r.copied = false
		if r.stranded.Load() {
			if err := r.findLog(ctx, r.position(), false); err != nil {
				if err := r.bridge(ctx, rpc.CodeOf(err) == rpc.Pruned); err != nil {
					return err
				}
				continue
			}
		}
		r.stranded.Store(false)
		r.noRoom = nil
		// The log may not give again what has come from elsewhere, so that is durable before the host is ready.
		if r.store.Count() > 0 && r.position() > r.store.Durable() {
			if err := r.store.Sync(); err != nil {
				return err
			}
		}
		err = r.followUntilBehind(ctx)
		if rpc.CodeOf(err) == rpc.Pruned {
			r.stranded.Store(true)
		} else if !errors.Is(err, errBehind) && !errors.Is(err, errDisputed) && !errors.Is(err, engine.ErrContradicted) {
			return err
		}
		r.env.SetNotReady("not following the log, because " + err.Error())
		r.env.Log.Warn("the host stops following the log", "position", r.position(), "why", err)
		if errors.Is(err, engine.ErrContradicted) { // which may come again at once
			wait.For(ctx, watchEvery/4)
		}
	}
	return ctx.Err()
}

// dispute has the host stop answering at once.
func (r *replica) dispute(at entry.Position) {
	if !r.disputed.Swap(true) {
		r.env.Log.Error("the host stops answering", "why", errDisputed, "position", at)
		wait.Signal(r.alarm)
	}
}

// findLog fails unless a relay has the group's entries after a position. With fromGenesis, relays spare all of those for some seconds.
func (r *replica) findLog(ctx context.Context, after entry.Position, fromGenesis bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*watchEvery)
	defer cancel()
	request := &protocol.FollowRequest{Group: r.env.Self.Group, After: after, Need: max(after, 1), FromGenesis: fromGenesis}
	_, err := peers.Ask(ctx, r.env.Network.Relays(), protocol.Follow, request, engine.BusyPatience)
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
	case r.noRoom != nil:
		r.env.SetBroken(fmt.Sprintf("down: %v. History does not give what follows position %d: %v", r.noRoom, p, r.historyLacks))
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
	tasks.Go(func() error { return r.engines.Follow(ctx, r.store) })
	warmUp := time.Duration(r.mayLagFor+1) * watchEvery
	tasks.Go(func() error { return r.watch(ctx) })
	tasks.Go(func() error {
		for !r.disputed.Load() {
			select {
			case <-r.alarm:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return errDisputed
	})
	tasks.Go(func() error { return r.watchReturns(ctx, warmUp) })
	err := tasks.Wait()
	if errors.Is(err, errBehind) {
		r.mayLagFor = min(2*r.mayLagFor+1, mostLaggingLooks)
	}
	return err
}

// watchReturns has a host that was cut off or paused turn to its peers as soon as it hears the log again.
// To run what it has missed would take ten times as long as to store their results, and would burden the relays.
func (r *replica) watchReturns(ctx context.Context, warmUp time.Duration) error {
	for pause := warmUp; wait.For(ctx, pause); pause = watchEvery / 4 {
		select {
		case <-r.engines.Late():
		case <-ctx.Done():
			return ctx.Err()
		}
		if e := r.engines.Running(); e == nil || !e.IsLate() {
			continue
		}
		if !r.relays.WasHeldBack(ctx) && r.canCopy(ctx, func(p peer) bool { return !p.Unchecked && p.Results > r.store.Count()+worthCopying }) {
			return errBehind
		}
	}
	return ctx.Err()
}

func (r *replica) watch(ctx context.Context) error {
	tidy := sync.OnceValue(func() error { return snapshot.Abandon(r.env, r.folders.Path(CopyFolder)) })
	defer r.lags.Store(false)
	var due entry.Position // the engine's at the previous look
	var lagging int        // the looks since the store was last not behind that
	for range wait.Every(ctx, watchEvery) {
		e := r.engines.Running()
		if e == nil {
			continue
		}
		if e.IsCurrent() {
			r.isNew.Store(false)
		}
		if e.IsCurrent() || r.reserve.LacksRoom() {
			if err := tidy(); err != nil {
				return err
			}
		}
		lag := due - min(due, r.position())
		if lagging++; lag == 0 {
			lagging = 0
		}
		r.lags.Store(lag > 0)
		if lag == 0 && due > e.Began() {
			r.mayLagFor = 0
			if e.IsCurrent() {
				r.folders.NoteReplaced(r.store.Oldest())
			}
		}
		// A peer that is hardly further is slow for the same reason, and of no help.
		halfALook := (max(e.Due(), due) - due) / 2
		isAhead := func(p peer) bool { return p.Stored >= max(due, r.position()+halfALook) && r.position() < due }
		// Another relay is a cheaper cure for a slow relay, unless none has been found for long.
		if lagging > r.mayLagFor && (lagging > mostLaggingLooks || !r.relays.WasHeldBack(ctx)) && r.canCopy(ctx, isAhead) {
			return errBehind
		}
		due = e.Due()
	}
	return ctx.Err()
}

// canCopy reports whether a peer that is far enough ahead has results that this host may take. One that lags itself needs this host's share of the runs.
func (r *replica) canCopy(ctx context.Context, isAhead func(peer) bool) bool {
	return slices.ContainsFunc(r.survey(ctx, r.position()), func(p peer) bool { return isAhead(p) && p.usable() && !p.Lags })
}
