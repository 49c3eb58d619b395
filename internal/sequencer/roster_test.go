package sequencer

import (
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

func TestARemovedNodeIsOut(t *testing.T) {
	if clocktest.Run(t, TestARemovedNodeIsOut) {
		return
	}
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

// Whichever of the two files is damaged, the leader sees the same difference.
func TestAListThatDiffersUnderOneVersionIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAListThatDiffersUnderOneVersionIsRefused) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Replicas: 2}, Run)
	last := len(g.File.Nodes) - 1
	for what, damage := range map[string]func([]cluster.Node) []cluster.Node{
		"":                    func(nodes []cluster.Node) []cluster.Node { return nodes },
		"the archive flag":    func(nodes []cluster.Node) []cluster.Node { nodes[last].Archive = true; return nodes },
		"the metrics address": func(nodes []cluster.Node) []cluster.Node { nodes[last].Ops += "0"; return nodes },
		"a missing node":      func(nodes []cluster.Node) []cluster.Node { return nodes[:last] },
	} {
		known := &protocol.Roster{Nodes: damage(slices.Clone(g.File.Nodes))}
		_, _, err := peers.AskLeader(g.patiently(), g.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Known: known})
		if what == "" && err != nil || what != "" && (rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), g.File.Nodes[last].Name)) {
			t.Errorf("with %q, got %v", what, err)
		}
	}
}
