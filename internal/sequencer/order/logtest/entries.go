package logtest

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// WithSources answers protocol.Entries as a relay does, with sources up to so many entries in all. at returns an entry, and its settlement or nil.
func WithSources(positions []entry.Position, most int, at func(entry.Position) (*entry.Entry, *entry.Settlement)) *protocol.EntriesReply {
	reply, positions := new(protocol.EntriesReply), slices.Clone(positions)
	list := func(p entry.Position) {
		if p != 0 && len(positions) < most && !slices.Contains(positions, p) {
			positions = append(positions, p)
		}
	}
	for i := 0; i < len(positions); i++ {
		e, note := at(positions[i])
		if reply.Entries = append(reply.Entries, e); note != nil {
			reply.Settled = append(reply.Settled, *note)
			continue
		}
		list(e.Previous)
		for _, c := range e.Claims {
			list(c.Writer)
		}
	}
	return reply
}
