package host

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
)

// claim refuses another's store. A snapshot has no mark of its log, and an earlier release's store has none at all, so it also goes by the content.
func (h *host) claim(s *store.Store) error {
	roster, _ := h.env.Roster()
	log := s.Reached().Log
	continued := slices.ContainsFunc(roster.Past, func(past protocol.PastLog) bool { return past.Log == log }) // a restore leaves the proof as it was
	if log != 0 && log != roster.Log && !continued {
		return node.NotOwn(h.path(StateFolder), "log", fmt.Sprintf("%016x", log), fmt.Sprintf("%016x", roster.Log))
	}
	if !h.env.HasOwnerMarks(StateFolder) {
		results, _, _ := s.Results(s.Oldest(), 0, limits.PieceBytes) // the store reports damage itself
		for _, r := range results {
			if changes := r.Outcome.Changes; len(changes) > 0 && changes[0].Group != h.env.Self.Group {
				return node.NotOwn(h.path(StateFolder), "group", changes[0].Group, h.env.Self.Group)
			}
		}
	}
	return h.env.ClaimStore(StateFolder)
}

// LogOfData is a node.Config's.
func LogOfData(env *node.Env) uint64 {
	origin, _ := store.OriginOf(env.FS, env.FS.PathJoin(env.Dir, StateFolder)) // damage is dealt with when the store is opened
	return origin.Reached.Log
}
