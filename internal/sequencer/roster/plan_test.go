package roster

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

// A node gets a lease only with the leader's revision, so one that has missed the revocation gets none.
func TestARevocationRaisesTheRevision(t *testing.T) {
	old := protocol.Roster{Log: 1, Version: 3}
	c, err := planRevocation(old, 7)
	if err != nil || c.roster.Revision() <= old.Revision() || c.roster.Version != old.Version {
		t.Errorf("got %+v, %v", c, err)
	}
}
