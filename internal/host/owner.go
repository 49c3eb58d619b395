package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// A store may lack the marks that say whose it is: a snapshot has none of its log, and the first two releases made none at all.
// It is marked only on evidence, or on the operator's word. Until then nothing is answered from it.
//
// Each check below returns nil if it has evidence that the store is the host's own, and ownership.ErrNotOwn if it has evidence of the opposite.
// rpc.Pruned means that the evidence is gone, or that history is away. Any other error is a relay's or the leader's silence.

// askAgainEvery is the pause between two searches for evidence about a store.
const askAgainEvery = 250 * time.Millisecond

// errUnconfirmed has a store set aside that nothing confirms, since it can be built again.
var errUnconfirmed = errors.New("nothing confirms its store")

// claim marks the store as the host's own, or returns ownership.ErrNotOwn or errUnconfirmed. It waits for as long as it can do none of those.
func (r *replica) claim(ctx context.Context) error {
	defer r.env.Withdraw(protocol.TopicStoreOwner)
	question := node.Question{
		Topic:   protocol.TopicStoreOwner,
		Unknown: fmt.Sprintf("whether %s, which has no marks and ends at position %d, is of group %d in this log", r.folders.Path(StateFolder), r.position(), r.env.Self.Group),
		Risk:    "the group gives wrong receipts",
		Instead: "start its replicas and history, or use weft restore",
	}
	for ; ctx.Err() == nil; wait.For(ctx, askAgainEvery) {
		err := r.checkOwner(ctx)
		switch {
		case errors.Is(err, ownership.ErrNotOwn):
			return err
		case err == nil, r.store.Err() == nil && r.matchesReplica(ctx):
			return r.env.ClaimStore(StateFolder)
		case isGone(err) && r.canReplaceUnopened(ctx):
			return fmt.Errorf("%w: it has no marks, and %v", errUnconfirmed, err)
		case rpc.CodeOf(err) == rpc.Pruned && r.env.Confirmed(question):
			return r.env.ClaimStore(StateFolder)
		}
		r.env.SetNotReady(fmt.Sprintf("waiting to hear whether its store is its own: %v", err))
	}
	return ctx.Err()
}

// isGone reports whether nobody can answer a question about the log any more.
func isGone(err error) bool { return rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err) }

func (r *replica) checkOwner(ctx context.Context) error {
	if _, started := r.store.Position(); !started {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	if err := r.checkLog(ctx); err != nil || r.env.HasOwnerMarks(StateFolder) {
		return err
	}
	return r.checkGroup(ctx)
}

// matchesReplica reports whether a replica, which has claimed its own store, has the same tally at this store's end.
func (r *replica) matchesReplica(ctx context.Context) bool {
	end := r.position()
	own, err := r.store.Tally(end)
	return err == nil && slices.ContainsFunc(r.survey(ctx, end), func(p peer) bool { return !p.Disputed && p.At >= end && p.Tally == own })
}

// checkLog goes by the store's proof. A restore leaves that as it was, so it may name a log that this one stems from.
// Then the restore's mark vouches for the store, or the replica that has just given it. Failing those, the recovery must have kept its last position.
func (r *replica) checkLog(ctx context.Context) error {
	roster, _ := r.env.Roster()
	reached, end := r.store.Reached(), r.position()
	notOwn := ownership.NotOwn(r.folders.Path(StateFolder), "log", fmt.Sprintf("%016x", reached.Log), fmt.Sprintf("%016x", roster.Log))
	wasReplayedOnto := end > reached.Position // by a restore
	switch {
	case reached.Log == 0 || reached.Log == roster.Log:
		return nil
	case !slices.ContainsFunc(roster.Past, func(past protocol.PastLog) bool { return past.Log == reached.Log }):
		return notOwn
	case r.copied || r.env.HasLogMark(StateFolder) || end == 0 || wasReplayedOnto:
		return nil
	}
	// This log lacks a position that the recovery has lost, or has made it later.
	if head, err := r.env.Network.Latest(ctx); err != nil {
		return err
	} else if head.Position < end {
		return notOwn
	}
	last, err := r.entryAt(ctx, end)
	if err == nil && reached.Time != 0 && last.Time > reached.Time {
		return notOwn
	}
	return err
}

// checkGroup goes by the store's results, or else by its first keys, or else by the log.
func (r *replica) checkGroup(ctx context.Context) error {
	results, _, _ := r.store.Results(r.store.Oldest(), 0, limits.PieceBytes) // the keys are tried next
	for _, result := range results {
		if changes := result.Outcome.Changes; len(changes) > 0 {
			return r.expectGroup(changes[0].Group)
		}
	}
	end := r.position()
	page, err := r.store.Scan(&protocol.ScanRequest{At: end})
	if err != nil {
		return rpc.Errorf(rpc.Pruned, "its keys can't be read: %v", err)
	}
	if len(page.Keys) == 0 {
		return r.checkLastEntry(ctx)
	}
	moves, err := r.env.Network.Moves(ctx) // which also brings the placement up to date
	if err != nil {
		return err
	}
	placed, hostsAll := r.env.Network.Placement(), true
	for _, k := range page.Keys {
		isMoving := slices.ContainsFunc(moves, func(m protocol.MoveState) bool { return m.Range.Contains(k.Address) })
		hasMoved := slices.ContainsFunc(placed.Placements(), func(p entry.Placement) bool { return p.Range.Contains(k.Address) })
		if !hasMoved && !isMoving {
			return r.expectGroup(placed.GroupOf(k.Address))
		}
		hostsAll = hostsAll && !isMoving && engine.CheckHosted(r.env.Self.Group, placed, k.Address, end) == nil
	}
	if hostsAll {
		return nil
	}
	if r.store.LastResult() == 0 {
		return rpc.Errorf(rpc.Pruned, "it has only keys of the genesis, and a move has those")
	}
	return r.checkLastEntry(ctx)
}

func (r *replica) expectGroup(g entry.Group) error {
	if g != r.env.Self.Group {
		return ownership.NotOwn(r.folders.Path(StateFolder), "group", g, r.env.Self.Group)
	}
	return nil
}

// checkLastEntry confirms a store whose last result is of this group's last entry, and of no other group's. One without any result must have no key.
func (r *replica) checkLastEntry(ctx context.Context) error {
	own, last := r.env.Self.Group, r.store.LastResult()
	notOwn := ownership.NotOwn(r.folders.Path(StateFolder), "group", fmt.Sprintf("one whose last entry is at position %d", last), own)
	setsKey := func(c entry.Change) bool { return c.After != common.Hash{} }
	if last == 0 && slices.ContainsFunc(r.env.Cluster.GenesisOutcome(own).Changes, setsKey) {
		return notOwn
	}
	if lacksOne, err := r.hasEntry(ctx, last, r.position()); lacksOne {
		return notOwn
	} else if err != nil || last == 0 {
		return err
	}
	switch e, err := r.entryAt(ctx, last); {
	case err != nil:
		return err
	case !slices.Contains(e.Groups, own):
		return notOwn
	case len(e.Groups) > 1:
		return rpc.Errorf(rpc.Pruned, "groups %v all had a part in its last entry", e.Groups)
	}
	return nil
}

func (h *host) entryAt(ctx context.Context, p entry.Position) (*entry.Entry, error) {
	reply, _, err := peers.AskLog(ctx, h.env.Network, protocol.Entries, &protocol.EntriesRequest{Positions: []entry.Position{p}}, peers.Patience)
	if err != nil {
		return nil, err
	}
	return reply.Entries[0], nil
}

// hasEntry reports whether the relays or history show an entry of the host's group after one position, and up to another.
func (h *host) hasEntry(ctx context.Context, after, through entry.Position) (bool, error) {
	net, own := h.env.Network, h.env.Self.Group
	for after < through {
		recent, err := peers.Ask(ctx, net.Relays(), protocol.Follow, &protocol.FollowRequest{Group: own, After: after, Need: 1}, peers.Patience) // so it waits for no entry
		if rpc.CodeOf(err) != rpc.Pruned {
			return err == nil && len(recent.Entries) > 0 && recent.Entries[0].Position <= through, err
		}
		old, err := peers.AskHistory(ctx, net, protocol.Replay, &protocol.ReplayRequest{Group: own, After: after})
		switch {
		case err != nil:
			return false, err
		case old.Through <= after:
			return false, rpc.Errorf(rpc.Pruned, "history ends at position %d", old.Stored)
		case len(old.Results) > 0:
			return old.Results[0].Record.Position <= through, nil
		}
		after = old.Through
	}
	return false, nil
}

// LogOfData is a node.Config's.
func LogOfData(env *node.Env) uint64 {
	origin, _ := store.OriginOf(env.FS, env.FS.PathJoin(env.Dir, StateFolder)) // damage is dealt with when the store is opened
	return origin.Reached.Log
}
