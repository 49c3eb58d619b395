package cluster

import (
	"fmt"
	"math"
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// A Shape says how many nodes of each role a network has.
type Shape struct {
	Sequencers int
	Relays     int
	Gateways   int
	Lanes      int // besides the standby in each gateway
	Groups     int
	Replicas   int // hosts in each group
	History    int
	// Forerunners counts only nodes of that role. See Forerunners.
	Forerunners int
}

// Nodes returns nodes without addresses, named sequencer-0, relay-0, gateway-0, lane-0,
// forerunner-0, host-GROUP-REPLICA and history-0, in that order.
func (s Shape) Nodes() []Node {
	var nodes []Node
	add := func(role Role, count int) {
		for i := range count {
			nodes = append(nodes, Node{Name: fmt.Sprintf("%s-%d", role, i), Role: role})
		}
	}
	add(Sequencer, s.Sequencers)
	add(Relay, s.Relays)
	add(Gateway, s.Gateways)
	add(Lane, s.Lanes)
	add(Forerunner, s.Forerunners)
	for g := range s.Groups {
		for i := range s.Replicas {
			nodes = append(nodes, Node{Name: fmt.Sprintf("%s-%d-%d", Host, g, i), Role: Host, Group: entry.Group(g)})
		}
	}
	add(History, s.History)
	return nodes
}

// Shape counts the file's nodes. Replicas is that of FirstGroup, without its archive hosts.
func (f *File) Shape() Shape {
	s := Shape{
		Sequencers: len(f.WithRole(Sequencer)), Relays: len(f.WithRole(Relay)), Gateways: len(f.WithRole(Gateway)),
		Lanes: len(f.WithRole(Lane)), Forerunners: len(f.WithRole(Forerunner)), Groups: f.Groups, History: len(f.WithRole(History)),
	}
	for _, n := range f.WithRole(Host) {
		if n.Group == f.FirstGroup() && !n.Archive {
			s.Replicas++
		}
	}
	return s
}

// FirstGroup returns the lowest group that has not been removed.
func (f *File) FirstGroup() (g entry.Group) {
	for slices.Contains(f.RemovedGroups, g) {
		g++
	}
	return g
}

// Validate rejects counts that make no network.
func (s Shape) Validate() error {
	if min(s.Sequencers, s.Gateways, s.Groups, s.Replicas) < 1 || min(s.Relays, s.Lanes, s.Forerunners, s.History) < 0 || s.Groups > math.MaxUint16 {
		return fmt.Errorf("cannot make a network of %v: it needs a sequencer, a gateway, and 1 to %d groups of at least one host", s, math.MaxUint16)
	}
	return nil
}

func (s Shape) String() string {
	count := func(n int, thing string) string {
		if n != 1 {
			thing += "s"
		}
		return fmt.Sprint(n, " ", thing)
	}
	text := count(s.Sequencers, "sequencer")
	if s.Relays != 0 {
		text += ", " + count(s.Relays, "relay")
	}
	if s.Lanes != 0 {
		text += ", " + count(s.Lanes, "lane")
	}
	if s.Forerunners != 0 {
		text += ", " + count(s.Forerunners, "forerunner")
	}
	if s.History != 0 {
		text += ", " + count(s.History, "history node")
	}
	return fmt.Sprintf("%s, %s of %s and %s", text, count(s.Groups, "group"), count(s.Replicas, "host"), count(s.Gateways, "gateway"))
}
