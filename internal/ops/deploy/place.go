package deploy

import (
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/layout"
)

// mostHistoryNodes keep two copies of everything while one of them is down.
const mostHistoryNodes = 3

// HistoryNodes returns how many history nodes suit the machines. If none is meant for that role, it lets
// every machine take it, so that a list from before there was one still makes a network that keeps its past.
func HistoryNodes(machines []cluster.Machine) int {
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

<<<<<<< HEAD
// Place gives each node of a shape its machine and ports. Sequencers never share a machine, nor do history nodes or a group's hosts,
// and each of those teams is spread evenly over the zones. Any other team has a node in each zone before it has two in one.
// Within that, each machine gets its weight's share.
func Place(machines []Machine, shape cluster.Shape, ports Ports) ([]cluster.Node, error) {
||||||| d9dab741
// Place gives each node of a shape its machine and ports. Sequencers never share
// a machine, nor do a group's hosts, and both are spread over as many zones as
// there are. Within that, each machine gets its weight's share.
func Place(machines []Machine, shape cluster.Shape, ports Ports) ([]cluster.Node, error) {
=======
// Sequencers returns how many suit the machines: enough to go on if a zone is lost and one more then reboots, where the zones allow that.
// See journal/six-sequencers.md.
func Sequencers(machines []cluster.Machine) int {
	inZone, fitting := map[string]int{}, 0
	for _, m := range machines {
		if m.Weights[cluster.Sequencer] > 0 && m.Zone != "" && inZone[m.Zone] < 2 {
			inZone[m.Zone]++
			fitting++
		}
	}
	if fitting >= 6 && len(inZone) < 5 {
		return 6
	}
	return 5
}

// Place gives each node of a shape its machine and ports.
func Place(machines []cluster.Machine, shape cluster.Shape, ports layout.Ports) ([]cluster.Node, error) {
>>>>>>> faster
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	return placeNodes(machines, shape.Nodes(), ports)
}

// PlaceAgain lays out as many nodes of each role as a network has, and as many hosts in each group, but no archive hosts.
<<<<<<< HEAD
// They keep their names, which quarantines go by.
func PlaceAgain(machines []Machine, file *cluster.File, ports Ports) ([]cluster.Node, error) {
||||||| d9dab741
func PlaceAgain(machines []Machine, file *cluster.File, ports Ports) ([]cluster.Node, error) {
=======
func PlaceAgain(machines []cluster.Machine, file *cluster.File, ports layout.Ports) ([]cluster.Node, error) {
>>>>>>> faster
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
			if placed[n.Group]++; placed[n.Group] > max(replicas[n.Group], 1) || slices.Contains(file.RemovedGroups, n.Group) {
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

func placeNodes(machines []cluster.Machine, nodes []cluster.Node, ports layout.Ports) (_ []cluster.Node, err error) {
	l := layout.New(machines, nil, nil, ports)
	for i, n := range nodes {
		if nodes[i], err = l.Place(n); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
<<<<<<< HEAD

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
||||||| d9dab741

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
		cost := []float64{load, inZone, float64(s.total), firsts}
		if replica {
			cost[0], cost[1] = inZone, load
		}
		if role == cluster.History { // its large writes must not delay the syncs that every transaction waits for
			busy := s.nodes[cluster.Gateway] + s.nodes[cluster.Lane] + s.nodes[cluster.Relay]
			cost = slices.Insert(cost, 0, float64(s.nodes[cluster.Sequencer]), float64(min(busy, 1)))
		}
		if best == nil || slices.Compare(cost, bestCost) < 0 {
			best, bestCost = s, cost
		}
	}
	return best
}

func (s *site) address(port int) string { return net.JoinHostPort(s.Address, strconv.Itoa(port)) }
=======
>>>>>>> faster
