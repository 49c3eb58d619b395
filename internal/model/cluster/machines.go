package cluster

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"weft.dev/weft/internal/model/entry"
)

// Machine is the name or address of the machine that the node runs on.
func (n Node) Machine() string {
	host, _, _ := net.SplitHostPort(n.Addr)
	return host
}

// CanonicalMachine returns the one spelling of a machine's name or address by which machines are compared.
func CanonicalMachine(machine string) string {
	if address, err := netip.ParseAddr(machine); err == nil {
		return address.Unmap().String()
	}
	return strings.ToLower(strings.TrimSuffix(machine, "."))
}

// IsBeside reports whether two nodes run on one machine.
func (n Node) IsBeside(other Node) bool {
	return CanonicalMachine(n.Machine()) == CanonicalMachine(other.Machine())
}

// OnOneMachine reports whether every node's address names the same machine.
func (f *File) OnOneMachine() bool {
	return !slices.ContainsFunc(f.Nodes, func(n Node) bool { return !n.IsBeside(f.Nodes[0]) })
}

// A Crowd is several replicas of the same data on one machine, which would all be lost with it.
type Crowd []Node

func (c Crowd) String() string {
	names := make([]string, len(c))
	for i, n := range c {
		names[i] = n.Name
	}
	return fmt.Sprintf("%s are replicas of the same data, and share the machine %s", strings.Join(names, " and "), c[0].Machine())
}

// Crowds returns the sequencers, the history nodes, and the hosts of one group that share a machine. An archive host is an extra
// copy, and does not count. A network that has only one machine is for development, and has no crowds.
func Crowds(nodes []Node) (crowds []Crowd) {
	if (&File{Nodes: nodes}).OnOneMachine() {
		return nil
	}
	type place struct {
		machine string
		role    Role
		group   entry.Group
	}
	index := map[place]int{}
	for _, n := range nodes {
		if isReplica := n.Role == Sequencer || n.Role == History || n.Role == Host && !n.Archive; !isReplica {
			continue
		}
		at := place{CanonicalMachine(n.Machine()), n.Role, n.Group}
		if _, seen := index[at]; !seen {
			index[at], crowds = len(crowds), append(crowds, nil)
		}
		crowds[index[at]] = append(crowds[index[at]], n)
	}
	return slices.DeleteFunc(crowds, func(c Crowd) bool { return len(c) == 1 })
}

// CrowdedZones returns, in order, the groups that have two hosts in one zone, and none in a zone that has hosts of other groups.
func CrowdedZones(nodes []Node) (groups []entry.Group) {
	zones, zonesOf := map[string]bool{}, map[entry.Group][]string{}
	for _, n := range nodes {
		if n.Role == Host && !n.Archive && n.Zone != "" {
			zones[n.Zone], zonesOf[n.Group] = true, append(zonesOf[n.Group], n.Zone)
		}
	}
	for g, all := range zonesOf {
		slices.Sort(all)
		if different := len(slices.Compact(all)); different < min(len(all), len(zones)) {
			groups = append(groups, g)
		}
	}
	slices.Sort(groups)
	return groups
}
