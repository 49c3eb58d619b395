package node_test

import (
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestANodeFindsTheNewListThroughAnyNodeThatIsLeft(t *testing.T) {
	if clocktest.Run(t, TestANodeFindsTheNewListThroughAnyNodeThatIsLeft) {
		return
	}
	for _, left := range []string{"host-1-0", "gateway-0"} {
		t.Run(left, func(t *testing.T) {
			t.Parallel()
			c := nodetest.New(t, cluster.Shape{Sequencers: 2, Gateways: 1, Groups: 2})
			present := &protocol.Roster{Log: 1, Version: 2, Nodes: c.File.Nodes[1:]}
			for _, name := range []string{"sequencer-1", left} {
				if err := c.Start(name, idle).Learn(present); err != nil {
					t.Fatal(err)
				}
			}
			c.File = new(*c.File)
			c.File.Nodes = slices.Delete(slices.Clone(c.File.Nodes), 1, 2) // it has only sequencer-0, which is gone
			_, changed := c.Start("host-0-0", idle).Roster()
			select {
			case <-changed:
			case <-time.After(time.Minute):
				t.Fatal("the node has not learned the list")
			}
		})
	}
}

func TestAGatewayCannotPassItselfOffAsTheNewSequencer(t *testing.T) {
	if clocktest.Run(t, TestAGatewayCannotPassItselfOffAsTheNewSequencer) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	gateway := c.Start("gateway-0", idle)
	posing := gateway.Self
	posing.Role = cluster.Sequencer
	if err := gateway.Learn(&protocol.Roster{Log: 1, Version: 1, Nodes: []cluster.Node{posing}}); err != nil {
		t.Fatal(err)
	}
	if r, err := c.Dial("host-0-0").RosterKnownTo(t.Context(), gateway.Self, 0); err == nil {
		t.Errorf("a host would take %+v", r)
	}
}
