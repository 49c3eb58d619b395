package membership

import (
	"fmt"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// fleetWith has six machines, and groups with so many ordinary hosts and archive hosts.
func fleetWith(groups [][2]int) *protocol.FleetReply {
	r := protocol.Roster{Fleet: new(protocol.Fleet)}
	for i := range 6 {
		name := fmt.Sprint("m", i)
		r.Fleet.Machines = append(r.Fleet.Machines, protocol.MachineState{Machine: cluster.Machine{Name: name, Address: name, Weights: map[cluster.Role]float64{cluster.Host: 1}}})
	}
	for g, sizes := range groups {
		for kind, prefix := range []string{"host", "archive"} {
			for i := range sizes[kind] {
				name, addr := fmt.Sprintf("%s-%d-%d", prefix, g, i), fmt.Sprintf("m%d:%d", i, 7000+len(r.Nodes))
				r.Nodes = append(r.Nodes, cluster.Node{Name: name, Role: cluster.Host, Group: entry.Group(g), Archive: kind == 1, Addr: addr})
			}
		}
	}
	return &protocol.FleetReply{Roster: r}
}

func TestANewGroupGetsHostsLikeThoseOfTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		groups  [][2]int
		splits  []entry.Group
		repairs []protocol.Repair
		grants  []protocol.Grant
		want    [2]int
	}{
		"no archive hosts":                {groups: [][2]int{{3, 0}}, splits: []entry.Group{0}, want: [2]int{3, 0}},
		"a split of an archived group":    {groups: [][2]int{{3, 0}, {3, 0}, {3, 2}}, splits: []entry.Group{2}, want: [2]int{3, 2}},
		"a split of another group":        {groups: [][2]int{{3, 1}, {3, 1}, {3, 0}}, splits: []entry.Group{2}, want: [2]int{3, 0}},
		"an addition to archived groups":  {groups: [][2]int{{3, 1}, {3, 1}}, want: [2]int{3, 1}},
		"a repair":                        {groups: [][2]int{{4, 0}}, repairs: []protocol.Repair{{Old: "host-0-0", New: "host-0-3"}}, want: [2]int{3, 0}},
		"a drain of an archive host":      {groups: [][2]int{{3, 2}}, splits: []entry.Group{0}, grants: []protocol.Grant{{Node: "archive-0-1", Replaces: "archive-0-0"}}, want: [2]int{3, 1}},
		"a drain that has ended":          {groups: [][2]int{{3, 1}}, splits: []entry.Group{0}, grants: []protocol.Grant{{Node: "archive-0-0", Replaces: "archive-0-9"}}, want: [2]int{3, 1}},
		"an heir that is not listed":      {groups: [][2]int{{3, 1}}, splits: []entry.Group{0}, grants: []protocol.Grant{{Node: "archive-0-9", Replaces: "archive-0-0"}}, want: [2]int{3, 1}},
		"the first group has lost a host": {groups: [][2]int{{2, 0}, {3, 0}}, want: [2]int{3, 0}},
		"the first group has an extra":    {groups: [][2]int{{4, 0}, {3, 0}, {3, 0}}, want: [2]int{3, 0}},
	} {
		now, added := fleetWith(c.groups), entry.Group(len(c.groups))
		now.Roster.Fleet.Repairs, now.Roster.Fleet.Machines[0].Grants = c.repairs, c.grants
		r := &protocol.Regrouping{Adds: []entry.Group{added}}
		for _, g := range c.splits {
			r.Moves = append(r.Moves, protocol.PlannedMove{From: g, To: added})
		}
		e := &Editor{File: &cluster.File{Nodes: now.Roster.Nodes}, network: peers.New(new(cluster.File), "operator", nil)} // it asks nobody
		hosts, err := e.planHosts(now, r)
		var got [2]int
		for _, n := range hosts {
			got[map[bool]int{true: 1}[n.Archive]]++
		}
		if err != nil || got != c.want {
			t.Errorf("%s: got %v ordinary and archive hosts, and %v; want %v", name, got, err, c.want)
		}
		now.Roster.Nodes = append(now.Roster.Nodes, hosts...)
		if again, err := e.planHosts(now, r); err != nil || len(again) > 0 {
			t.Errorf("%s: a second run adds %v, %v", name, again, err)
		}
		e.Close()
	}
}

func TestAPlanSaysOnceThatAGroupWillKeepNoOldState(t *testing.T) {
	var out strings.Builder
	e := &Editor{File: &cluster.File{Nodes: fleetWith([][2]int{{1, 1}, {1, 1}, {1, 0}, {1, 0}}).Roster.Nodes}, out: &out}
	moves := []protocol.PlannedMove{{From: 0, To: 1}, {From: 0, To: 2}, {From: 1, To: 2}, {From: 2, To: 3}, {From: 0, To: 4}}
	e.printRegrouping(&protocol.Regrouping{Moves: moves}, []cluster.Node{{Role: cluster.Host, Group: 4, Archive: true}})
	if said := out.String(); strings.Count(said, "has no archive host") != 1 || !strings.Contains(said, "Group 2 has no archive host") {
		t.Errorf("it says:\n%s", said)
	}
}
