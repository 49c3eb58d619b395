package peers

import (
	"context"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// Placement returns the newest placement that this node knows. It is right
// about every position up to a head that Latest has returned, or that Cover was called with.
func (n *Network) Placement() *placement.Map { return n.placement.Load() }

// Cover makes the placement and the list of nodes right about every position up to one that is saved.
// A read that chooses groups by them, and that no host would tell if it chose wrongly, must call it first.
func (n *Network) Cover(ctx context.Context, p entry.Position) error {
	if uint64(p) <= n.covered.Load() {
		return nil
	}
	head, err := n.Latest(ctx)
	if err == nil && head.Position < p {
		err = rpc.Errorf(rpc.NotReady, "position %d is beyond the end of the log, %d", p, head.Position)
	}
	return err
}

func (n *Network) noteCovered(p entry.Position) {
	for old := n.covered.Load(); old < uint64(p) && !n.covered.CompareAndSwap(old, uint64(p)); {
		old = n.covered.Load()
	}
}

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
		n.GoLatest(func(*protocol.Head, error) {})
	}
}

func (n *Network) lacksPlacements(head *protocol.Head) bool {
	return head.Placements > len(n.Placement().Placements())
}
