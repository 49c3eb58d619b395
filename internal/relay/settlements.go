package relay

import (
	"context"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
)

// forHost returns a settlement without its outputs. Its Writes covers them, and a host needs no more.
func forHost(note *entry.Settlement) entry.Settlement {
	short := *note
	short.Outputs = nil
	return short
}

// settlements answers protocol.Settlements.
func (r *Relay) settlements(_ context.Context, request *protocol.SettlementsRequest) (*protocol.SettlementsReply, error) {
	return read(r, func(v *logstore.View) (*protocol.SettlementsReply, error) {
		reply, size := &protocol.SettlementsReply{}, 0
		for _, p := range request.Positions {
			note := r.recent.settlement(p)
			if note == nil {
				note = v.SettlementAt(p)
			}
			if note != nil && size < limits.PageBytes { // the host asks again for the rest
				reply.Settled = append(reply.Settled, forHost(note))
				size += note.Msgsize()
			}
		}
		return reply, nil
	})
}
