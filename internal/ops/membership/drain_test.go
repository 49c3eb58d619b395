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

func TestANodeCountsAsAnHeirOnlyWhileItsOldNodeMustGo(t *testing.T) {
	old, heir := cluster.Node{Name: "sequencer-0", Addr: "a:1"}, cluster.Node{Name: "sequencer-3", Addr: "b:1"}
	for why, c := range map[string]struct{ isListed, isDrained, isSilent, isHeir bool }{
		"is drained": {true, true, false, true}, "is silent": {true, false, true, true}, "is kept": {isListed: true}, "has gone": {isDrained: true},
	} {
		now := &protocol.FleetReply{Roster: protocol.Roster{Nodes: []cluster.Node{heir}, Fleet: &protocol.Fleet{Machines: []protocol.MachineState{
			{Machine: cluster.Machine{Name: "m1", Address: "a"}, Draining: c.isDrained},
			{Machine: cluster.Machine{Name: "m2", Address: "b"}, Grants: []protocol.Grant{{Node: heir.Name, Replaces: old.Name}}},
		}}}}
		if c.isListed {
			now.Roster.Nodes = append(now.Roster.Nodes, old)
		}
		if c.isSilent {
			now.Silence.Silent = []string{"m1"}
		}
		if _, isHeir := awaitedBy(heir, now); isHeir != c.isHeir {
			t.Errorf("if the old node %s, the new one is its heir: %v", why, isHeir)
		}
	}
}

// Bug 741.
func TestAnHeirWithinItsReserveIsStuckUnlessItGetsFurther(t *testing.T) {
	var furthest headway
	for _, step := range []struct {
		what    string
		reply   protocol.HealthReply
		isStuck bool
	}{
		{"has room, and shows nothing", protocol.HealthReply{FreeBytes: 1 << 29}, false},
		{"copies within its reserve", protocol.HealthReply{FreeBytes: 1 << 26, LacksRoom: true, Progress: 0.5}, false},
		{"begins its copy again", protocol.HealthReply{FreeBytes: 1 << 26, LacksRoom: true, Progress: 0.1}, true},
		{"replays within its reserve", protocol.HealthReply{FreeBytes: 1 << 26, LacksRoom: true, Position: 7}, false},
		{"stands at its floor", protocol.HealthReply{FreeBytes: 1 << 25, LacksRoom: true, Position: 7}, true},
		{"is no host, and has no byte left", protocol.HealthReply{Position: 8}, true},
	} {
		if step.reply.DiskBytes = 1 << 30; furthest.isStuck(&step.reply) != step.isStuck {
			t.Errorf("an heir that %s: want stuck to be %v", step.what, step.isStuck)
		}
	}
}
