package deploy

import (
	"cmp"
	"slices"
	"strings"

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

// leastForerunners leave two while one is down.
const leastForerunners = 3

// Forerunners returns how many forerunners suit the machines: one for each zone, and no two for one machine.
func Forerunners(machines []cluster.Machine) int {
	willing, zones := 0, map[string]bool{}
	for _, m := range machines {
		if m.Weights[cluster.Forerunner] > 0 {
			willing, zones[m.Zone] = willing+1, true
		}
	}
	return min(willing, max(len(zones), leastForerunners))
}

// A network gets a lane for every machinesPerLane, up to usualLanes. A smaller one can't fill the lane in a gateway.
const machinesPerLane, usualLanes = 12, 3

// Lanes returns how many lanes suit the machines: one for each whose line names that role, or else as many as their number calls for.
func Lanes(machines []cluster.Machine) int {
	named, willing := 0, 0
	for _, m := range machines {
		switch {
		case m.Weights[cluster.Lane] == 0:
		case len(m.Weights) < len(cluster.NodeRoles):
			named++
		default:
			willing++
		}
	}
	return cmp.Or(named, min(willing, len(machines)/machinesPerLane, usualLanes))
}

// Place gives each node of a shape its machine and ports.
func Place(machines []cluster.Machine, shape cluster.Shape, ports layout.Ports) ([]cluster.Node, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	return placeNodes(machines, shape.Nodes(), ports)
}

// PlaceAgain lays out as many nodes of each role as a network has, and as many hosts in each group, but no archive hosts.
// They keep their names, which quarantines go by. So it gives the machines numbers that none of those names ends in: see cluster.Machine.MaySignFor.
func PlaceAgain(machines []cluster.Machine, file *cluster.File, ports layout.Ports) ([]cluster.Node, error) {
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
	placed, names := map[entry.Group]int{}, map[layout.Set][]string{}
	for _, isArchive := range []bool{false, true} { // an archive host's name serves only if its group has no other host
		for _, n := range file.Nodes {
			if t := (layout.Set{Role: n.Role, Group: n.Group}); n.Archive == isArchive {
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
		if t := (layout.Set{Role: n.Role, Group: n.Group}); len(names[t]) > 0 {
			n.Name, names[t] = names[t][0], names[t][1:]
		}
		nodes = append(nodes, n)
	}
	var last int
	for _, n := range nodes {
		if dot := strings.LastIndex(n.Name, "."); dot >= 0 {
			last = max(last, cluster.Machine{Name: n.Name[dot+1:]}.Number())
		}
	}
	for i := range machines {
		machines[i].Name = cluster.MachineName(last + 1 + i)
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
