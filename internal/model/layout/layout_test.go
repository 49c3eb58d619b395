package layout

import (
	"fmt"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestNextPort(t *testing.T) {
	nodes := []cluster.Node{{Addr: "a:7000", Ops: "a:7001", RPC: "a:8545"}, {Addr: "b:7000", Ops: "b:7001"}}
	l := New(nil, nodes, nil, PortsOf(nodes))
	for want, got := range map[string]string{
		"a:7002": l.TakePort("a", false), "c:7000": l.TakePort("c", false),
		"a:8546": l.TakePort("a", true), "b:8545": l.TakePort("b", true),
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestABalancePartsReplicasAndFillsANewMachine(t *testing.T) {
	var machines []cluster.Machine
	for i, zone := range "abcabca" {
		machines = append(machines, cluster.Machine{Name: cluster.MachineName(i + 1), Address: fmt.Sprint(string(zone), i), Zone: string(zone), Weights: map[cluster.Role]float64{cluster.Host: 1}})
	}
	machines[6].Weights[cluster.Host] = 2
	l, nodes := New(machines[:6], nil, nil, Ports{Base: 7100}), cluster.Shape{Groups: 40, Replicas: 3}.Nodes()
	for i, n := range nodes {
		if crowded := []int{0, 0, 1, 1, 4, 2}; i < len(crowded) {
			nodes[i] = l.Put(SetOf(n), n.Name, machines[crowded[i]])
		} else {
			nodes[i], _ = l.Place(n)
		}
	}
	if len(cluster.Crowds(nodes)) != 1 || len(cluster.CrowdedZones(nodes)) != 2 {
		t.Fatal("the crowded groups are not found")
	}
	shifts := New(machines, nodes, nil, PortsOf(nodes)).Even(nodes)
	for _, shift := range shifts {
		nodes[slices.Index(nodes, shift.Node)] = l.Put(SetOf(shift.Node), "", shift.To)
	}
	counts := map[string]int{}
	for _, n := range nodes {
		counts[n.Machine()]++
	}
	if got := fmt.Sprint(counts); got != "map[a0:10 a3:10 a6:20 b1:20 b4:20 c2:20 c5:20]" || len(shifts) > 23 {
		t.Errorf("%d shifts leave %s", len(shifts), got)
	}
	if again := New(machines, nodes, nil, PortsOf(nodes)).Even(nodes); len(again)+len(cluster.Crowds(nodes))+len(cluster.CrowdedZones(nodes)) > 0 {
		t.Errorf("the layout is not even: %v", again)
	}
}

func TestBusyGroupsHostsGetMachinesOfTheirOwn(t *testing.T) {
	var machines []cluster.Machine
	for i := range 12 {
		zone := string("abc"[i%3])
		machines = append(machines, cluster.Machine{Name: cluster.MachineName(i + 1), Address: fmt.Sprint(zone, i), Zone: zone, Weights: map[cluster.Role]float64{cluster.Host: 1}})
	}
	l, nodes := New(machines, nil, nil, Ports{Base: 7100}), cluster.Shape{Groups: 100, Replicas: 3}.Nodes()
	nodes = slices.DeleteFunc(nodes, func(n cluster.Node) bool { return n.Role != cluster.Host })
	for i, n := range nodes {
		nodes[i] = l.Put(SetOf(n), n.Name, machines[i%12]) // so groups 0 and 4 share their machines
	}
	busy := []protocol.BusyGroup{{Group: 0, Rate: 50_000}, {Group: 4, Rate: 20_000}}
	even := func() []Shift {
		plan := New(machines, nodes, nil, PortsOf(nodes))
		plan.Weigh(busy)
		return plan.Even(nodes)
	}
	shifted := map[entry.Group]int{}
	for _, shift := range even() {
		nodes[slices.Index(nodes, shift.Node)] = l.Put(SetOf(shift.Node), "", shift.To)
		shifted[shift.Group]++
	}
	counts := map[string]int{}
	for _, n := range nodes {
		counts[n.Machine()]++
	}
	for _, n := range nodes {
		if isBusy := n.Group == 0 || n.Group == 4; isBusy && counts[n.Machine()] != 1 || !isBusy && counts[n.Machine()] != 49 {
			t.Fatalf("%s is one of %d on its machine", n.Name, counts[n.Machine()])
		}
	}
	if again := even(); len(again)+len(cluster.CrowdedZones(nodes)) > 0 || shifted[0]+shifted[4] != 3 {
		t.Errorf("%d busy hosts were shifted, and %v are left", shifted[0]+shifted[4], again)
	}
}
