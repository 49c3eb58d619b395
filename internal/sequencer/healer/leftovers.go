package healer

import (
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
)

// noteLeftover records the folder of a node that the healer removes. That of a node in quarantine is evidence, and stays.
func (r *Round) noteLeftover(n cluster.Node) {
	m := r.decision.Fleet.At(n.Machine())
	if m != nil && !r.roster.Quarantines.Holds(n.Name) {
		m.Leftovers = append(slices.Clip(m.Leftovers), protocol.Leftover{Node: n.Name, Role: n.Role, Group: n.Group})
	}
}

// A Sweep decides which leftovers may be deleted now: those whose set has nodes, all of which have just said that they are ready.
// So a machine that returns after a month keeps what may by then be the last copy. Its verdict must not be kept for later.
type Sweep struct {
	// Ask has the nodes whose conditions Due needs.
	Ask []string

	sets   map[layout.Set][]string
	chosen map[string][]protocol.Leftover // by machine's name
}

// BeginSweep looks at a few leftovers of each machine that is heard. With each turn it takes others, so that none can keep the rest waiting.
func BeginSweep(roster *protocol.Roster, silent []string, turn int) *Sweep {
	s := &Sweep{sets: map[layout.Set][]string{}, chosen: map[string][]protocol.Leftover{}}
	for _, m := range roster.Fleet.Machines {
		if roster.Fleet.Paused || slices.Contains(silent, m.Name) {
			continue
		}
		for i := range min(len(m.Leftovers), atOnceOnMachine) {
			leftover := m.Leftovers[(turn*atOnceOnMachine+i)%len(m.Leftovers)]
			s.chosen[m.Name], s.sets[setOf(leftover)] = append(s.chosen[m.Name], leftover), nil
		}
	}
	for _, n := range roster.Nodes {
		if names, isNeeded := s.sets[layout.SetOf(n)]; isNeeded {
			s.sets[layout.SetOf(n)], s.Ask = append(names, n.Name), append(s.Ask, n.Name)
		}
	}
	return s
}

func setOf(l protocol.Leftover) layout.Set { return layout.Set{Role: l.Role, Group: l.Group} }

// Due returns the names of the nodes whose folders each machine may delete.
func (s *Sweep) Due(answers map[string]Condition) map[string][]string {
	due := map[string][]string{}
	for machine, leftovers := range s.chosen {
		for _, leftover := range leftovers {
			set := s.sets[setOf(leftover)]
			if len(set) > 0 && !slices.ContainsFunc(set, func(name string) bool { return answers[name] != Ready }) {
				due[machine] = append(due[machine], leftover.Node)
			}
		}
	}
	return due
}

// Forget returns the fleet without the leftovers that their machines, by name, have deleted, and the names of those.
func Forget(fleet *protocol.Fleet, deleted map[string][]string) (_ *protocol.Fleet, forgotten []string) {
	fleet = fleet.Clone()
	for i := range fleet.Machines {
		m := &fleet.Machines[i]
		var left []protocol.Leftover
		for _, leftover := range m.Leftovers {
			if slices.Contains(deleted[m.Name], leftover.Node) {
				forgotten = append(forgotten, leftover.Node)
			} else {
				left = append(left, leftover)
			}
		}
		m.Leftovers = left
	}
	return fleet, forgotten
}
