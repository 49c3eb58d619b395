package cluster

import (
	"strings"
	"testing"
)

func TestOtherNodesCarryAForerunnerUntilThereAreTwo(t *testing.T) {
	for _, c := range []struct {
		shape  Shape
		beside string // nodes that share a machine
		want   string
	}{
		{Shape{Sequencers: 3, Relays: 3, Forerunners: 3}, "", "forerunner-0 forerunner-1 forerunner-2"},
		{Shape{Sequencers: 3, Relays: 3, History: 1, Forerunners: 1}, "", "forerunner-0 relay-2"},
		{Shape{Sequencers: 3, Gateways: 1, Lanes: 1, Groups: 1, Replicas: 1, History: 1}, "", "sequencer-2 sequencer-1"},
		{Shape{Sequencers: 3, Relays: 1}, "relay-0 sequencer-2", "relay-0 sequencer-1"},
		{Shape{Sequencers: 1, History: 1}, "history-0 sequencer-0", "sequencer-0 history-0"},
		{Shape{Sequencers: 1, Gateways: 1}, "", "sequencer-0"},
	} {
		nodes := c.shape.Nodes()
		for i, n := range nodes {
			if nodes[i].Addr = n.Name + ":1"; strings.Contains(c.beside, n.Name) {
				nodes[i].Addr = "shared:1"
			}
		}
		var names []string
		for _, n := range Forerunners(nodes) {
			names = append(names, n.Name)
		}
		if got := strings.Join(names, " "); got != c.want {
			t.Errorf("of %v, they are %s, want %s", c.shape, got, c.want)
		}
	}
}
