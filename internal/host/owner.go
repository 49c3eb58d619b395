package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// claim refuses another's store. A snapshot has no mark of its log, and an earlier release's store has none at all, so it also goes by the content.
// If the store has just been copied, the replica that gave it vouches for its log.
func (h *host) claim(ctx context.Context, s *store.Store, copied bool) error {
	roster, _ := h.env.Roster()
	log := s.Reached().Log
	continued := slices.ContainsFunc(roster.Past, func(past protocol.PastLog) bool { return past.Log == log }) // a restore leaves the proof as it was
	vouched := copied || h.env.HasLogMark(StateFolder)
	if log != 0 && log != roster.Log && (!continued || !vouched && h.passesRecovery(ctx, s)) {
		return node.NotOwn(h.path(StateFolder), "log", fmt.Sprintf("%016x", log), fmt.Sprintf("%016x", roster.Log))
	}
	if !h.env.HasOwnerMarks(StateFolder) {
		results, _, _ := s.Results(s.Oldest(), 0, limits.PieceBytes) // the store reports damage itself
		for _, r := range results {
			if changes := r.Outcome.Changes; len(changes) > 0 && changes[0].Group != h.env.Self.Group {
				return node.NotOwn(h.path(StateFolder), "group", changes[0].Group, h.env.Self.Group)
			}
		}
		if len(results) == 0 {
			if err := h.checkIdleStore(ctx, s); err != nil {
				return err
			}
		}
	}
	if err := ctx.Err(); err != nil { // so the checks may have been cut short
		return err
	}
	return h.env.ClaimStore(StateFolder)
}

// askAgainEvery is the pause between questions about a store that has no marks.
const askAgainEvery = 250 * time.Millisecond

// insist repeats a question about the store until it is answered, and reports whether it was. A wrong store would give wrong receipts.
func (h *host) insist(ctx context.Context, ask func(context.Context) error) bool {
	for ok := true; ok; ok = wait.For(ctx, askAgainEvery) {
		call, cancel := context.WithTimeout(ctx, replayTimeout)
		err := ask(call)
		if cancel(); err == nil {
			return true
		}
		h.env.SetNotReady(fmt.Sprintf("waiting to hear whether its store is its own: %v", err))
	}
	return false
}

// passesRecovery reports whether an earlier log's store has a position that the recovery has lost. The new log lacks that one, or has made it later.
func (h *host) passesRecovery(ctx context.Context, s *store.Store) bool {
	end, _ := s.Position()
	if end == 0 || end > s.Reached().Position { // a restore has replayed history onto it
		return false
	}
	var passes bool
	h.insist(ctx, func(ctx context.Context) error {
		head, err := h.env.Network.Latest(ctx)
		if passes = err == nil && head.Position < end; passes || err != nil {
			return err
		}
		reply, _, err := peers.AskLog(ctx, h.env.Network, protocol.Entries, &protocol.EntriesRequest{Positions: []entry.Position{end}}, peers.Patience)
		if isGone(err) {
			return nil
		}
		passes = err == nil && s.Reached().Time != 0 && reply.Entries[0].Time > s.Reached().Time
		return err
	})
	return passes
}

// doubtTime bounds the questions about an idle store's entries. History may be damaged for good, and that must not stop an upgrade.
const doubtTime = 30 * time.Second

// checkIdleStore refuses another group's store that has no results left to show that. One with a key of the host's own passes.
func (h *host) checkIdleStore(ctx context.Context, s *store.Store) error {
	own := h.env.Self.Group
	end, _ := s.Position()
	isOwn := func(k entry.Key) bool { return h.checkHosted(h.env.Network.Placement(), k.Address, end) == nil }
	page, err := s.Scan(&protocol.ScanRequest{At: end})
	if err != nil || slices.ContainsFunc(page.Keys, isOwn) { // the store reports damage itself
		return nil
	}
	if len(page.Keys) > 0 {
		if g := h.groupOfUnmoved(ctx, page.Keys[0].Address); g != own {
			return node.NotOwn(h.path(StateFolder), "group", g, own)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, doubtTime)
	defer cancel()
	if last := s.LastResult(); h.hasEntry(ctx, last, end) || h.isOthersEntry(ctx, last) {
		return node.NotOwn(h.path(StateFolder), "group", fmt.Sprintf("one whose last entry is at position %d", last), own)
	}
	return nil
}

// isGone reports whether nobody can answer a question about the log any more.
func isGone(err error) bool { return rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err) }

// hasEntry reports whether the relays or history show an entry of the host's group after one position, and up to another.
func (h *host) hasEntry(ctx context.Context, after, through entry.Position) (has bool) {
	net, own := h.env.Network, h.env.Self.Group
	h.insist(ctx, func(ctx context.Context) error {
		for after < through && !has {
			recent, err := peers.Ask(ctx, net.Relays(), protocol.Follow, &protocol.FollowRequest{Group: own, After: after, Need: 1}, peers.Patience) // so it waits for no entry
			if rpc.CodeOf(err) != rpc.Pruned {
				has = err == nil && len(recent.Entries) > 0 && recent.Entries[0].Position <= through
				return err
			}
			old, err := peers.AskHistory(ctx, net, protocol.Replay, &protocol.ReplayRequest{Group: own, After: after})
			if isGone(err) || err == nil && old.Through <= after {
				return nil
			} else if err != nil {
				return err
			}
			has, after = len(old.Results) > 0 && old.Results[0].Record.Position <= through, old.Through
		}
		return nil
	})
	return has
}

// isOthersEntry reports whether the log shows that the host's group had no part in an entry.
func (h *host) isOthersEntry(ctx context.Context, p entry.Position) (isOthers bool) {
	return p != 0 && h.insist(ctx, func(ctx context.Context) error {
		reply, _, err := peers.AskLog(ctx, h.env.Network, protocol.Entries, &protocol.EntriesRequest{Positions: []entry.Position{p}}, peers.Patience)
		if isGone(err) {
			return nil
		}
		isOthers = err == nil && !slices.Contains(reply.Entries[0].Groups, h.env.Self.Group)
		return err
	}) && isOthers
}

// groupOfUnmoved returns the group of an address, or the host's own if a move may have taken it from there.
func (h *host) groupOfUnmoved(ctx context.Context, address common.Address) entry.Group {
	own := h.env.Self.Group
	var moves []protocol.MoveState
	answered := h.insist(ctx, func(ctx context.Context) (err error) {
		moves, err = h.env.Network.Moves(ctx) // which also brings the placement up to date
		return err
	})
	placed := h.env.Network.Placement()
	hasMoved := slices.ContainsFunc(placed.Placements(), func(p entry.Placement) bool { return p.Range.Contains(address) })
	if !answered || hasMoved || slices.ContainsFunc(moves, func(m protocol.MoveState) bool { return m.Range.Contains(address) }) {
		return own
	}
	return placed.GroupOf(address)
}

// LogOfData is a node.Config's.
func LogOfData(env *node.Env) uint64 {
	origin, _ := store.OriginOf(env.FS, env.FS.PathJoin(env.Dir, StateFolder)) // damage is dealt with when the store is opened
	return origin.Reached.Log
}
