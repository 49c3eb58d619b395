package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"weft.dev/weft/internal/model/entry"
)

// HistoryCopies returns how many history nodes must have a block before it counts as sealed, and may be pruned.
func HistoryCopies(nodes int, storeIsShared bool) int {
	if storeIsShared {
		return min(nodes, 1)
	}
	return min(nodes, 2)
}

// A WeakZone is one that the network can't do without.
type WeakZone struct {
	Zone  string
	Stops []string // what its loss would stop, each with the reason
}

func (z WeakZone) String() string {
	return fmt.Sprintf("The loss of zone %s would stop %s", z.Zone, strings.Join(z.Stops, ", and "))
}

// WeakZones returns those zones, by name. A network that is all in one zone makes no claim to outlast it, and has none.
func WeakZones(nodes []Node, historyStoreIsShared bool) (weak []WeakZone) {
	byZone := map[string][]Node{}
	for _, n := range nodes {
		byZone[n.Zone] = append(byZone[n.Zone], n)
	}
	all := countNodes(nodes)
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		if zone == "" || len(byZone) == 1 {
			continue
		}
		lost, z := countNodes(byZone[zone]), WeakZone{Zone: zone}
		need := func(role Role, least int, work, nodes string) {
			if lost.roles[role] > 0 && all.roles[role]-lost.roles[role] < least {
				z.Stops = append(z.Stops, fmt.Sprintf("%s (it has %d of %d %s)", work, lost.roles[role], all.roles[role], nodes))
			}
		}
		need(Sequencer, all.roles[Sequencer]/2+1, "the log", "sequencers")
		need(History, HistoryCopies(all.roles[History], historyStoreIsShared), "the sealing of history", "history nodes")
		need(Gateway, 1, "all clients", "gateways")
		maps.DeleteFunc(lost.hosts, func(g entry.Group, hosts int) bool { return hosts < all.hosts[g] })
		if len(lost.hosts) > 0 {
			first := slices.Min(slices.Collect(maps.Keys(lost.hosts)))
			z.Stops = append(z.Stops, fmt.Sprintf("%d of %d groups (it has every host of group %d)", len(lost.hosts), len(all.hosts), first))
		}
		if len(z.Stops) > 0 {
			weak = append(weak, z)
		}
	}
	return weak
}

type nodeCounts struct {
	roles map[Role]int
	hosts map[entry.Group]int
}

func countNodes(nodes []Node) nodeCounts {
	counts := nodeCounts{map[Role]int{}, map[entry.Group]int{}}
	for _, n := range nodes {
		if counts.roles[n.Role]++; n.Role == Host {
			counts.hosts[n.Group]++
		}
	}
	return counts
}
