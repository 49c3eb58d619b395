package sequencer

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

func TestTheLeaderTakesNothingThatRestsOnAnOldList(t *testing.T) {
	if clocktest.Run(t, TestTheLeaderTakesNothingThatRestsOnAnOldList) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Gateways: 2, Lanes: 1}, Run)
	// withoutWatch is a node that hears of changes from nobody but the leader.
	withoutWatch := func(name string) *peers.Network {
		n := g.Dial(name)
		n.FollowRoster(func(r *protocol.Roster) error {
			n.SetNodes(r.Nodes)
			n.SetRevision(r.Revision())
			return nil
		})
		return n
	}
	request := func(trust protocol.Trust) *protocol.SubmitRequest {
		return &protocol.SubmitRequest{Gateway: "lane-0", Trust: &trust, Submissions: []protocol.Submission{{Attempt: *attempt(0)}}}
	}
	lane, reader := withoutWatch("lane-0"), withoutWatch("gateway-0")
	if _, _, err := peers.AskLeader(t.Context(), g.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "gateway-1"}); err != nil {
		t.Fatal(err)
	}

	if _, _, err := peers.AskLeader(t.Context(), lane, protocol.Submit, request(protocol.Trust{})); rpc.CodeOf(err) != rpc.Outdated {
		t.Errorf("a request under the old list got %v", err)
	}
	if _, _, err := lane.Submit(t.Context(), request(protocol.Trust{Vouchers: []string{"gateway-0", "gateway-1"}})); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a transaction that the removed gateway had offered got %v", err)
	}
	if lane.Member("gateway-1") != nil {
		t.Error("the lane still has the old list")
	}
	if head, err := reader.Latest(t.Context()); err != nil || head.Position != 0 || reader.Member("gateway-1") != nil {
		t.Errorf("the log ends at %+v (%v), and its reader has %d nodes", head, err, len(reader.Members()))
	}
	if reply, _, err := lane.Submit(t.Context(), request(protocol.Trust{Vouchers: []string{"gateway-0"}})); err != nil || reply.Admissions[0].Status != protocol.Placed {
		t.Errorf("a good request got %+v, %v", reply, err)
	}
}
