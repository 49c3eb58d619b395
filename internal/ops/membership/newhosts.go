package membership

import (
	"cmp"
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// planHosts returns the hosts of those added groups that have none yet.
func (e *Editor) planHosts(now *protocol.FleetReply, r *protocol.Regrouping) (hosts []cluster.Node, err error) {
	plan, sizes := planOf(now, e.askHosts()), sizesOf(&now.Roster)
	for _, g := range r.Adds {
		if _, hasHosts := sizes[g]; hasHosts {
			continue
		}
		size := sizeForNewGroup(g, r.Moves, sizes)
		for i := range size.replicas + size.archives {
			n := cluster.Node{Role: cluster.Host, Group: g, Archive: i >= size.replicas}
			if e.dev == nil {
				if n, err = plan.Place(n); err != nil {
					return nil, fmt.Errorf(`%w: see "weft machine list"`, err)
				}
			} else if n.Archive {
				n.Name = fmt.Sprintf("archive-%d-%d", g, i-size.replicas)
			} else {
				n.Name = fmt.Sprintf("host-%d-%d", g, i)
			}
			hosts = append(hosts, n)
		}
	}
	return hosts, nil
}

// A groupSize counts a group's ordinary hosts and its archive hosts.
type groupSize struct{ replicas, archives int }

// sizesOf counts a host and its replacement as one, while both are listed.
func sizesOf(r *protocol.Roster) map[entry.Group]groupSize {
	hasHeir := map[string]bool{}
	for _, g := range r.Fleet.Grants() {
		if g.IsForHeir() && slices.ContainsFunc(r.Nodes, func(n cluster.Node) bool { return n.Name == g.Node }) {
			hasHeir[g.Replaces] = true
		}
	}
	sizes := map[entry.Group]groupSize{}
	for _, n := range r.Nodes {
		if n.Role != cluster.Host || hasHeir[n.Name] || repairOf(r.Fleet, n.Name) != nil {
			continue
		}
		size := sizes[n.Group]
		if n.Archive {
			size.archives++
		} else {
			size.replicas++
		}
		sizes[n.Group] = size
	}
	return sizes
}

// sizeForNewGroup goes by most of the groups. But one that is split off keeps old state just as its giver does.
func sizeForNewGroup(g entry.Group, moves []protocol.PlannedMove, sizes map[entry.Group]groupSize) groupSize {
	var replicas, archives []int
	for _, size := range sizes {
		replicas, archives = append(replicas, size.replicas), append(archives, size.archives)
	}
	size := groupSize{max(commonest(replicas), 1), commonest(archives)}
	if i := slices.IndexFunc(moves, func(m protocol.PlannedMove) bool { return m.To == g }); i >= 0 {
		size.archives = sizes[moves[i].From].archives
	}
	return size
}

// commonest returns the largest of the numbers that come most often.
func commonest(numbers []int) (best int) {
	times := map[int]int{}
	for _, n := range numbers {
		if times[n]++; cmp.Or(times[n]-times[best], n-best) > 0 {
			best = n
		}
	}
	return best
}

// unarchivedTakers returns the groups without an archive host that take addresses from a group with one.
func unarchivedTakers(moves []protocol.PlannedMove, nodes []cluster.Node) (takers []entry.Group) {
	isArchived := map[entry.Group]bool{}
	for _, n := range nodes {
		isArchived[n.Group] = isArchived[n.Group] || n.Archive
	}
	for _, m := range moves {
		if isArchived[m.From] && !isArchived[m.To] && !slices.Contains(takers, m.To) {
			takers = append(takers, m.To)
		}
	}
	return takers
}
