package peers

import (
	"context"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

// Placement returns the newest placement that this node knows. It is right
// about every position up to a head that Latest has returned.
func (n *Network) Placement() *placement.Map { return n.placement.Load() }

// LearnPlacements takes a run of the log's placements, with no gap before it that this node lacks.
func (n *Network) LearnPlacements(placements []entry.Placement) {
	if len(placements) == 0 {
		return
	}
	n.update.Lock()
	defer n.update.Unlock()
	m := n.Placement()
	for known := m.Placements(); len(known) > 0 && len(placements) > 0 && placements[0].Since <= known[len(known)-1].Since; {
		placements = placements[1:]
	}
	if len(placements) > 0 {
		n.placement.Store(m.With(placements...))
	}
}

// Moves brings the placement up to date, and returns the moves under way.
func (n *Network) Moves(ctx context.Context) ([]protocol.MoveState, error) {
	request := &protocol.MovesRequest{Placements: len(n.Placement().Placements())}
	reply, _, err := AskLeader(ctx, n, protocol.Moves, request)
	if err != nil {
		return nil, err
	}
	n.LearnPlacements(reply.Placements)
	return reply.Moves, nil
}

// NoteHead remembers a head that the leader has told, and has the placement
// brought up to date, in the background, if the head shows that it is not.
func (n *Network) NoteHead(head *protocol.Head) {
	n.heads.remember(*head)
	if n.lacksPlacements(head) {
		n.latest(func(*protocol.Head, error) {})
	}
}

func (n *Network) lacksPlacements(head *protocol.Head) bool {
	return head.Placements > len(n.Placement().Placements())
}
