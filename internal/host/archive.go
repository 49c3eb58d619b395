package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// catchUpArchive is catchUp for an archive host, which must skip no position. So it copies a snapshot only from
// another archive host that has all those that it has itself, and takes from history whatever the others have pruned.
// Only if it has nothing, and history has dropped the start, does it make do with an archive that begins later.
func (r *replica) catchUpArchive(ctx context.Context, ahead []peer) error {
	if oldest := r.store.Oldest(); oldest > 0 {
		r.env.Log.Warn("this archive host began from a pruned store; if no history has been dropped, give it an empty disk to have all of the past", "oldest", oldest)
	}
	whole := slices.DeleteFunc(slices.Clone(ahead), func(p peer) bool { return !p.Archive || p.Oldest > r.store.Oldest() })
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
		later := slices.DeleteFunc(slices.Clone(ahead), func(p peer) bool { return !p.Archive })
		if r.position() == 0 && r.history.dropped.Load() && len(later) > 0 {
			slices.SortFunc(later, func(a, b peer) int { return cmp.Compare(a.Oldest, b.Oldest) })
			if err := r.copyFrom(ctx, later); err != nil {
				return err
			}
		}
	}
	return r.applyFromAny(ctx, slices.DeleteFunc(ahead, hasPruned))
}

const (
	// historyStint is how long an ordinary host replays history before it looks again for a quicker way: a replica, or the log.
	historyStint = 3 * time.Second
	// replayTimeout is as long as a history node works on one page.
	replayTimeout = 10 * time.Second
)

// applyHistory brings the store towards the end of history, as far as history allows. It fails only if the store or its link does.
func (r *replica) applyHistory(ctx context.Context) error {
	if err := r.link(ctx); err != nil {
		return err
	}
	defer r.life.showProgress(0, 0, 0)
	for began := time.Now(); r.env.Self.Archive || time.Since(began) < historyStint; {
		page, err := r.history.next(ctx, r.env, r.position())
		if r.historyLacks = err; err != nil {
			r.env.Log.Warn("can't replay history", "position", r.position(), "error", err)
			return nil
		}
		r.reach(r.store, page.Reached)
		if err := r.store.ApplyChecked(page.Results, page.Through); err != nil {
			return err
		}
		if err := r.makeRoom(page.Results, page.Through); err != nil {
			return err
		}
		r.life.adopted.Add(float64(len(page.Results)))
		r.engines.NoteStored(page.Through)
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

// A replayer has history compute the group's results.
type replayer struct {
	source  string      // the history node that has given the last page
	dropped atomic.Bool // when last asked, every history node said that it no longer has that part
}

// next returns a page of the results that follow a position. History nodes with stores of their own may end at
// different positions, or have gaps. So it asks one after another, first the one that has given the last page.
func (r *replayer) next(ctx context.Context, env *node.Env, after entry.Position) (*protocol.OutcomesReply, error) {
	nodes, dropped := env.Network.History(), true
	defer func() { r.dropped.Store(dropped) }()
	if len(nodes) == 0 {
		return nil, errNoHistory
	}
	request := &protocol.ReplayRequest{Group: env.Self.Group, After: after}
	first := max(slices.IndexFunc(nodes, func(m *peers.Member) bool { return m.Name == r.source }), 0)
	var refusals []string
	for _, m := range slices.Concat(nodes[first:], nodes[:first]) {
		page, err := askForReplay(ctx, m, request)
		dropped = dropped && rpc.CodeOf(err) == rpc.Pruned
		if err == nil && page.Through > request.After {
			r.source = m.Name
			return page, nil
		} else if err == nil {
			err = fmt.Errorf("it ends at position %d", page.Stored)
		}
		refusals = append(refusals, fmt.Sprintf("%v (%s)", err, m.Name))
	}
	return nil, errors.New(strings.Join(refusals, "; "))
}

// askForReplay uses a connection of its own, so that no other answer passes for a part of this one.
func askForReplay(ctx context.Context, historian *peers.Member, request *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
	link := historian.Peer.Apart()
	defer link.Close()
	ctx, cancel := link.WhileArriving(ctx, replayTimeout)
	defer cancel()
	return protocol.Replay.Call(ctx, link, request)
}
