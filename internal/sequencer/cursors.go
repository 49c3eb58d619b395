package sequencer

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

func (s *sequencer) serveCursors() {
	serveRead(s, protocol.ReadFilter, (*order.Machine).Filter)
	serveRead(s, protocol.ReadCursor, (*order.Machine).Cursor)
	protocol.InstallFilter.HandleInline(s.Env.Server, s.changeCursor)
	protocol.ChangeCursor.HandleInline(s.Env.Server, s.changeCursor)
}

func (s *sequencer) changeCursor(_ context.Context, change *protocol.CursorChange, reply func(*protocol.FilterCursor, error)) {
	s.submit(&protocol.SubmitRequest{Cursor: change}, func(applied *protocol.SubmitReply, err error) {
		if err != nil {
			reply(nil, err)
		} else {
			reply(applied.Cursor, nil)
		}
	})
}
