package relay

import (
	"bytes"
	"context"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
)

// settlements answers protocol.Settlements.
func (r *Relay) settlements(_ context.Context, request *protocol.SettlementsRequest) (*protocol.SettlementsReply, error) {
	return read(r, func(v *logstore.View) (*protocol.SettlementsReply, error) {
		reply, size := &protocol.SettlementsReply{}, 0
		for _, p := range request.Positions {
			_, packed := r.recent.lookUp(p)
			if packed == nil {
				packed = v.Settlement(p)
			}
			if packed == nil {
				continue
			}
			note, err := packed.UnpackNote()
			if err != nil {
				return nil, err
			}
			note.Inputs, note.Outputs = bytes.Clone(note.Inputs), nil // its Writes covers the outputs, and a host needs no more
			reply.Settled = append(reply.Settled, note)
			if size += note.Msgsize(); size >= limits.PageBytes { // the host asks again for the rest
				break
			}
		}
		return reply, nil
	})
}
