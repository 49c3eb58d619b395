package sequencer

import (
	"context"
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
)

func (s *sequencer) serveMoves() {
	serveRead(s, protocol.Moves, (*order.Machine).Moves)
	protocol.Move.HandleInline(s.Env.Server, func(ctx context.Context, request *protocol.MoveRequest, reply func(*protocol.MoveReply, error)) {
		if rpc.CallerRole(ctx) != cluster.Operator && (request.Page == nil || request.Cancel) {
			reply(nil, rpc.Errorf(rpc.Denied, "only the operator may begin or cancel a move"))
			return
		}
		if !s.inbox.isOpen() { // its list of nodes may be old
			reply(nil, raftloop.ErrNotLeader)
			return
		}
		if !request.Cancel && len(s.Env.Network.Hosts(request.To)) == 0 {
			reply(nil, rpc.Errorf(rpc.Invalid, "there is no group %d", request.To))
			return
		}
		if !request.Cancel && request.Page == nil && s.editor.IsClosed(request.To) {
			reply(nil, rpc.Errorf(rpc.Invalid, "group %d is being removed", request.To))
			return
		}
		if request.Page == nil && !request.Cancel {
			if err := mover.CheckGenesis(s.Env.Cluster.Genesis, request.Range); err != nil {
				reply(nil, err)
				return
			}
		}
		if addsState := !request.Cancel && (request.Page == nil || len(request.Page.Owners) > 0); addsState && slices.Contains(s.editor.FullGroups(), request.To) {
			reply(&protocol.MoveReply{Refusal: fmt.Sprintf("the disks of group %d are full", request.To)}, nil)
			return
		}
		if why := s.full(); why != "" && request.Page != nil { // a follower that drives the move may not know
			reply(&protocol.MoveReply{Refusal: "the log is full: " + why}, nil)
			return
		}
		if request.Page != nil || request.Cancel {
			s.submitMove(request, reply)
			return
		}
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err != nil {
				reply(nil, err)
			} else if err := m.CheckRoom(request); err != nil {
				reply(&protocol.MoveReply{Refusal: err.Error()}, nil)
			} else {
				s.submitMove(request, reply)
			}
		})
	})
}

func (s *sequencer) submitMove(request *protocol.MoveRequest, reply func(*protocol.MoveReply, error)) {
	s.submit(&protocol.SubmitRequest{Move: request}, func(applied *protocol.SubmitReply, err error) {
		if err != nil {
			reply(nil, err)
		} else {
			reply(applied.Move, nil)
		}
	})
}

// driveMoves has the sequencers see each move to its end, whatever becomes of the operator who began it.
// While the log is full, moves wait: their pages would use up the disks' reserve, even if they were refused.
func (s *sequencer) driveMoves() error {
	mover.Run(s.Ctx, s.Env.Network, s.Env.Log, func() bool { return s.applier.moving.Load() && s.full() == "" }, s.Leads.Load)
	return nil
}
