package cluster

import (
	"fmt"

	"weft.dev/weft/internal/entry"
)

// A Shape says how many nodes of each role a network has.
type Shape struct {
	Sequencers int
	Relays     int
	Gateways   int
	Groups     int
	Replicas   int // hosts in each group
}

// Nodes returns nodes without addresses, named sequencer-0, relay-0, gateway-0
// and host-GROUP-REPLICA, in that order.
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
	for g := range s.Groups {
		for i := range s.Replicas {
			nodes = append(nodes, Node{Name: fmt.Sprintf("%s-%d-%d", Host, g, i), Role: Host, Group: entry.Group(g)})
		}
	}
	return nodes
}
