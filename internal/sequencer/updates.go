package sequencer

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// updates answers once there are some, or else after a block's time, so that the caller knows that this node lives.
func (s *sequencer) updates(ctx context.Context, request *protocol.UpdatesRequest) (*protocol.UpdatesReply, error) {
	var deadline <-chan time.Time
	for request.OfFollower && s.notes.Read().Loss == nil || s.examiner.VetCaller(ctx) == nil {
		grown, reply := s.feed.Grown(), s.feed.Read(request)
		if len(reply.Updates) > 0 {
			return reply, nil
		}
		if deadline == nil {
			deadline = time.After(entry.BlockInterval)
		}
		select {
		case <-grown:
			request.After = max(request.After, reply.Seq) // the caller may have come from a sequencer that is further on
		case <-deadline:
			return reply, nil
		}
	}
	return nil, raftloop.ErrNotLeader
}

// outputs needs no quorum, since a settlement that has been applied never changes.
func (s *sequencer) outputs(ctx context.Context, request *protocol.OutputsRequest, reply func(*protocol.OutputsReply, error)) {
	if s.examiner.VetCaller(ctx) == nil {
		reply(s.feed.Outputs(request), nil)
	} else {
		reply(nil, raftloop.ErrNotLeader)
	}
}
