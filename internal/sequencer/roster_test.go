package sequencer

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

func TestARemovedNodeIsOut(t *testing.T) {
	g := newGroup(t, cluster.Shape{Sequencers: 3, Gateways: 2}, Run)
	leader, _ := g.roles()
	removed := g.Dial("gateway-1")
	if _, _, err := peers.AskLeader(t.Context(), removed, protocol.Submit, &protocol.SubmitRequest{}); err != nil {
		t.Fatal(err)
	}
	if _, _, err := peers.AskLeader(t.Context(), g.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "gateway-1"}); err != nil {
		t.Fatal(err)
	}
	forged := &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: *attempt(1000)}}}
	expectRefusal := func(n *peers.Network, leader string) {
		t.Helper()
		if _, err := protocol.Submit.Call(t.Context(), n.Member(leader).Peer, forged); rpc.CodeOf(err) != rpc.NotMember {
			t.Fatalf("got %v", err)
		}
	}
	expectRefusal(removed, leader) // on the connection that it had
	g.Stop(leader)
	leader, _ = g.roles() // which also finds that nothing else has got a position
	expectRefusal(g.Dial("gateway-1"), leader)
}
