package deploy

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// Ports says where each machine's port numbers start.
type Ports struct {
	Base int // each node takes two: one for other nodes, one for metrics
	RPC  int // each gateway takes one
}

// A site is a machine with what has been placed on it.
type site struct {
	Machine
	nodes    map[cluster.Role]int
	total    int
	firsts   int // nodes that are the first of their team
	nextPort int
}

// A team is the nodes that stand in for one another: one group's hosts, or all of another role.
type team struct {
	role  cluster.Role
	group entry.Group
}

// mostHistoryNodes keep two copies of everything while one of them is down.
const mostHistoryNodes = 3

// HistoryNodes returns how many history nodes suit the machines. If none is meant for that role, it lets
// every machine take it, so that a list from before there was one still makes a network that keeps its past.
func HistoryNodes(machines []Machine) int {
	willing := 0
	for _, m := range machines {
		if m.Weights[cluster.History] > 0 {
			willing++
		}
	}
	if willing == 0 {
		for _, m := range machines {
			m.Weights[cluster.History] = 1
		}
		willing = len(machines)
	}
	return min(willing, mostHistoryNodes)
}

// Place gives each node of a shape its machine and ports. Sequencers never share a machine, nor do history nodes or a group's hosts,
// and each of those teams is spread evenly over the zones. Any other team has a node in each zone before it has two in one.
// Within that, each machine gets its weight's share.
func Place(machines []Machine, shape cluster.Shape, ports Ports) ([]cluster.Node, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	return placeNodes(machines, shape.Nodes(), ports)
}

// PlaceAgain lays out as many nodes of each role as a network has, and as many hosts in each group, but no archive hosts.
// They keep their names, which quarantines go by.
func PlaceAgain(machines []Machine, file *cluster.File, ports Ports) ([]cluster.Node, error) {
	shape, replicas := file.Shape(), map[entry.Group]int{}
	for _, n := range file.WithRole(cluster.Host) { // groups may have been added
		if !n.Archive {
			replicas[n.Group]++
		}
		shape.Groups, shape.Replicas = max(shape.Groups, int(n.Group)+1), max(shape.Replicas, replicas[n.Group], 1)
	}
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	var nodes []cluster.Node
	placed, names := map[entry.Group]int{}, map[team][]string{}
	for _, isArchive := range []bool{false, true} { // an archive host's name serves only if its group has no other host
		for _, n := range file.Nodes {
			if t := (team{n.Role, n.Group}); n.Archive == isArchive {
				names[t] = append(names[t], n.Name)
			}
		}
	}
	for _, n := range shape.Nodes() {
		if n.Role == cluster.Host {
			if placed[n.Group]++; placed[n.Group] > max(replicas[n.Group], 1) {
				continue
			}
		}
		if t := (team{n.Role, n.Group}); len(names[t]) > 0 {
			n.Name, names[t] = names[t][0], names[t][1:]
		}
		nodes = append(nodes, n)
	}
	return placeNodes(machines, nodes, ports)
}

func placeNodes(machines []Machine, nodes []cluster.Node, ports Ports) ([]cluster.Node, error) {
	sites := make([]*site, len(machines))
	for i, m := range machines {
		sites[i] = &site{Machine: m, nodes: map[cluster.Role]int{}, nextPort: ports.Base}
	}
	teams := map[team][]*site{}
	for i := range nodes {
		n := &nodes[i]
		t := team{n.Role, n.Group}
		s := choose(sites, n.Role, teams[t])
		if s == nil && len(teams[t]) == 0 {
			return nil, fmt.Errorf("no machine is left for %s: none may run a %s", n.Name, n.Role)
		}
		if s == nil {
			return nil, fmt.Errorf("no machine is left for %s: only %d may run a %s, and replicas never share one", n.Name, len(teams[t]), n.Role)
		}
		n.Zone, n.Addr, n.Ops = s.Zone, s.address(s.nextPort), s.address(s.nextPort+1)
		if n.Role == cluster.Gateway {
			n.RPC = s.address(ports.RPC + s.nodes[n.Role])
		}
		if teams[t] = append(teams[t], s); len(teams[t]) == 1 {
			s.firsts++
		}
		s.nodes[n.Role]++
		s.total++
		s.nextPort += 2
	}
	return nodes, nil
}

// choose returns the best site for one more node of a team, or nil.
func choose(sites []*site, role cluster.Role, team []*site) *site {
	replica := role == cluster.Sequencer || role == cluster.Host || role == cluster.History
	var best *site
	var bestCost []float64
	for _, s := range sites {
		if s.Weights[role] == 0 || replica && slices.Contains(team, s) {
			continue
		}
		inZone := 0.0
		for _, other := range team {
			if other.Zone == s.Zone {
				inZone++
			}
		}
		load := float64(s.nodes[role]+1) / s.Weights[role]
		// A group's first host does most of its work, so those must not all land on every third machine.
		firsts := float64(s.firsts)
		if len(team) > 0 {
			firsts = -firsts
		}
		cost := []float64{min(inZone, 1), load, inZone, float64(s.total), firsts}
		if replica {
			cost[0] = inZone
		}
		if role == cluster.History { // its large writes must not delay the syncs that every transaction waits for
			busy := s.nodes[cluster.Gateway] + s.nodes[cluster.Lane] + s.nodes[cluster.Relay]
			cost = slices.Insert(cost, 1, float64(s.nodes[cluster.Sequencer]), float64(min(busy, 1)))
		}
		if best == nil || slices.Compare(cost, bestCost) < 0 {
			best, bestCost = s, cost
		}
	}
	return best
}

func (s *site) address(port int) string { return net.JoinHostPort(s.Address, strconv.Itoa(port)) }
