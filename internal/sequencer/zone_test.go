package sequencer

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func TestANodeThatGetsAnotherZoneDoesNotLeave(t *testing.T) {
	file := &cluster.File{ChainID: 1, Groups: 1, RetentionSeconds: 60, Nodes: []cluster.Node{
		{Name: "s", Role: cluster.Sequencer, Zone: "a", Addr: "m:1", Ops: "m:2"},
		{Name: "h", Role: cluster.Host, Zone: "a", Addr: "m:3", Ops: "m:4"},
	}}
	for i, n := range file.Nodes {
		n.Zone = "b"
		c, err := plan(file, protocol.Roster{Nodes: file.Nodes}, &protocol.ChangeRequest{Add: []cluster.Node{n}})
		if err != nil || len(c.roster.Nodes) != 2 || c.roster.Nodes[i] != n || c.leaving != nil || c.id != 0 {
			t.Errorf("%s: got %+v, %v", n.Name, c, err)
		}
	}
}
