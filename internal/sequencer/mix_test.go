package sequencer

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
)

func (g *group) hear(name string, n *peers.Network) *protocol.SubmitReply {
	reply, _, err := peers.AskLeader(g.t.Context(), n, protocol.Submit, &protocol.SubmitRequest{Gateway: name})
	if err != nil {
		g.t.Fatal(err)
	}
	return reply
}

// laterBlock returns a head in a block that begins after the call.
func (g *group) laterBlock() (head protocol.Head) {
	present := g.hear("gateway-0", g.gateway).Head.Block
	g.eventually("a block begins", func() bool {
		head = g.hear("gateway-0", g.gateway).Head
		return head.Block > present
	})
	return head
}

func TestARemovedGatewaysSeedGivesNoLaterMix(t *testing.T) {
	if clocktest.Run(t, TestARemovedGatewaysSeedGivesNoLaterMix) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Gateways: 2}, Run)
	seed := g.hear("gateway-1", g.Dial("gateway-1")).Seed
	if _, _, err := peers.AskLeader(t.Context(), g.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "gateway-1"}); err != nil {
		t.Fatal(err)
	}
	if head := g.laterBlock(); head.Ancestry.Mix() == seed.Mix(head.Block) {
		t.Errorf("the removed gateway knew the mix of block %d", head.Block)
	}
}

// Gateways run clients' code on the mixes of later blocks, and a client can learn of a run by its cost and its delay.
func TestNoGatewayKnowsAMixBeforeItsBlock(t *testing.T) {
	known.Bug(t, 343).FailsWith("knew the mix")
	if clocktest.Run(t, TestNoGatewayKnowsAMixBeforeItsBlock) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1}, Run)
	early := g.hear("gateway-0", g.gateway)
	if head := g.laterBlock(); head.Ancestry.Mix() == early.Seed.Mix(head.Block) {
		t.Errorf("in block %d, the gateway knew the mix of block %d", early.Head.Block, head.Block)
	}
}
