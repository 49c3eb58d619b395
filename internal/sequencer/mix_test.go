package sequencer

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

func TestARemovedGatewaysSeedGivesNoLaterMix(t *testing.T) {
	g := newGroup(t, cluster.Shape{Sequencers: 1, Gateways: 2}, Run)
	hear := func(name string, n *peers.Network) *protocol.SubmitReply {
		reply, _, err := peers.AskLeader(t.Context(), n, protocol.Submit, &protocol.SubmitRequest{Gateway: name})
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	known := hear("gateway-1", g.Dial("gateway-1")).Seed
	if _, _, err := peers.AskLeader(t.Context(), g.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "gateway-1"}); err != nil {
		t.Fatal(err)
	}
	head := hear("gateway-0", g.gateway).Head
	removedIn := head.Block
	g.eventually("a block begins", func() bool {
		head = hear("gateway-0", g.gateway).Head
		return head.Block > removedIn
	})
	if head.Ancestry.Mix() == known.Mix(head.Block) {
		t.Errorf("the removed gateway knew the mix of block %d", head.Block)
	}
}
