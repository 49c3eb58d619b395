package peers

import (
	"context"
	"sync/atomic"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// UpdateNodes takes the list of nodes from the log. It is for an operator's tool that runs for long: nodes are told.
func (n *Network) UpdateNodes(ctx context.Context) error {
	roster, _, err := AskLeader(ctx, n, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err == nil {
		n.SetNodes(roster.Nodes)
	}
	return err
}

// A rosterLink ties a node's list of nodes to the leader's, so that no source that is behind can keep it back.
type rosterLink struct {
	revision atomic.Uint64
	learn    atomic.Pointer[func(*protocol.Roster) error] // nil in a tool
}

func (r *rosterLink) isBehind(revision uint64) bool {
	return r.learn.Load() != nil && r.revision.Load() < revision
}

// FollowRoster has learn called with the leader's roster whenever the leader shows that it has a newer one.
// That must call SetNodes and SetRevision.
func (n *Network) FollowRoster(learn func(*protocol.Roster) error) { n.roster.learn.Store(&learn) }

// SetRevision is called once a roster is in force.
func (n *Network) SetRevision(revision uint64) { n.roster.revision.Store(revision) }

// Revision is that of the roster in force at this node.
func (n *Network) Revision() uint64 { return n.roster.revision.Load() }

// UpdateRoster has the leader's roster learned.
func (n *Network) UpdateRoster(ctx context.Context) error {
	roster, _, err := AskLeader(ctx, n, protocol.LatestRoster, &protocol.None{})
	if err != nil {
		return err
	}
	return (*n.roster.learn.Load())(roster)
}

// submitPiece says how fast this node works and which roster it goes by, and brings the roster up to date for as long as the leader finds it behind.
func (n *Network) submitPiece(ctx context.Context, piece *protocol.SubmitRequest, sent func()) (_ *protocol.SubmitReply, ambiguous bool, _ error) {
	if n.roster.learn.Load() == nil {
		return askLeader(ctx, n, protocol.Submit, piece, sent)
	}
	for {
		request := *piece
		request.WaitedMs = uint32(n.OwnWait().Milliseconds())
		if request.Trust = (&protocol.Trust{Roster: n.Revision()}); piece.Trust != nil {
			request.Trust.Vouchers = piece.Trust.Vouchers
		}
		reply, unanswered, err := askLeader(ctx, n, protocol.Submit, &request, sent)
		if ambiguous = ambiguous || unanswered; rpc.CodeOf(err) != rpc.Outdated {
			return reply, ambiguous, err
		}
		if n.Revision() != request.Trust.Roster {
			continue
		}
		if err := n.UpdateRoster(ctx); err != nil {
			return nil, ambiguous, err
		}
	}
}
