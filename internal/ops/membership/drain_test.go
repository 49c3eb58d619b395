package membership

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func TestOnlyDrainsOfTheSameNodeShareAnHeirThatIsYetToBeAdded(t *testing.T) {
	spare := protocol.MachineState{
		Machine: cluster.Machine{Name: "m3", Address: "c", Weights: map[cluster.Role]float64{cluster.Sequencer: 1}},
		Grants:  []protocol.Grant{{Node: "sequencer-2", Replaces: "sequencer-0"}},
	}
	now := &protocol.FleetReply{Roster: protocol.Roster{
		Nodes: []cluster.Node{{Name: "sequencer-0", Role: cluster.Sequencer, Addr: "a:1"}, {Name: "sequencer-1", Role: cluster.Sequencer, Addr: "b:1"}},
		Fleet: &protocol.Fleet{Machines: []protocol.MachineState{spare}},
	}}
	for i, want := range []string{"sequencer-2", "sequencer-3"} {
		if heir, _ := heirOf(now.Roster.Nodes[i], &now.Roster, planOf(now, nil)); heir.Name != want {
			t.Errorf("the heir of sequencer-%d is %q, and not %s", i, heir.Name, want)
		}
	}
}
