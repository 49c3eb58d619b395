package host

import (
	"context"
	"fmt"
	"slices"
	"time"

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
			if g := h.groupByKeys(ctx, s); g != h.env.Self.Group {
				return node.NotOwn(h.path(StateFolder), "group", g, h.env.Self.Group)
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
		if isGone := rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err); isGone { // then nobody can tell
			return nil
		}
		passes = err == nil && s.Reached().Time != 0 && reply.Entries[0].Time > s.Reached().Time
		return err
	})
	return passes
}

// groupByKeys returns the host's own group, unless the store's first keys all belong to others.
func (h *host) groupByKeys(ctx context.Context, s *store.Store) entry.Group {
	own := h.env.Self.Group
	end, _ := s.Position()
	isOwn := func(k entry.Key) bool { return h.checkHosted(h.env.Network.Placement(), k.Address, end) == nil }
	page, err := s.Scan(&protocol.ScanRequest{At: end})
	if err != nil || len(page.Keys) == 0 || slices.ContainsFunc(page.Keys, isOwn) {
		return own
	}
	var moves []protocol.MoveState
	answered := h.insist(ctx, func(ctx context.Context) (err error) {
		moves, err = h.env.Network.Moves(ctx) // which also brings the placement up to date
		return err
	})
	placed, address := h.env.Network.Placement(), page.Keys[0].Address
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
