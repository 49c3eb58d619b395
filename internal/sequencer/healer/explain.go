package healer

import (
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/model/protocol"
)

// IsIdle reports whether a round would do nothing, and have nothing to say. It costs nothing for each node.
func IsIdle(fleet *protocol.Fleet, silence protocol.Silence) bool {
	drains := slices.ContainsFunc(fleet.Machines, func(m protocol.MachineState) bool { return m.Draining })
	return !fleet.Paused && !drains && fleet.Regrouping == nil && len(silence.Silent)+len(fleet.Repairs)+len(fleet.Transfers) == 0
}

// explain writes the decision's notes.
func (r *Round) explain() {
	fleet := r.decision.Fleet
	note := func(format string, args ...any) {
		r.decision.Notes = append(r.decision.Notes, fmt.Sprintf(format, args...))
	}
	if fleet.Paused {
		note(`Healing is paused, and so are drains, until "weft heal resume"`)
	} else if r.silence.Hold != "" {
		note(`Healing waits, because %s. If a machine is gone for good, run "weft machine drain"`, r.silence.Hold)
	}
	for _, repair := range fleet.Repairs {
		var waits string
		if r.waits[repair.New] != "" {
			waits = ". The healer waits for " + r.waits[repair.New]
		}
		note("%s is being replaced by %s, because %s%s", repair.Old, repair.New, repair.Why, waits)
	}
	var obstacles []string
	stuck := map[string][]string{}
	for _, w := range r.wishes {
		if why := r.postponed[w.Name].why; why != "" {
			if stuck[why] = append(stuck[why], w.Name); len(stuck[why]) == 1 {
				obstacles = append(obstacles, why)
			}
		}
	}
	for _, why := range obstacles {
		note("%s can't be replaced, because %s", someOf(stuck[why]), why)
	}
	movable, others := map[string]int{}, map[string][]string{}
	for _, n := range r.roster.Nodes {
		if machine := r.machineOf(n).Name; !Replaces(n) {
			others[machine] = append(others[machine], n.Name)
		} else if !slices.Contains(r.decision.Remove, n.Name) {
			movable[machine]++
		}
	}
	for _, m := range fleet.Machines {
		switch left := movable[m.Name]; {
		case left > 0 && m.Draining:
			note("Machine %s is being drained. Nodes left to replace: %d", m.Address, left)
		case left > 0 && r.isDead(m):
			note("Machine %s is dead. Nodes left to replace: %d", m.Address, left)
		case left > 0 && r.isSilent(m) && r.silence.Hold == "":
			note("Machine %s is silent. Its nodes are replaced once no sequencer has heard it for %v", m.Address, fleet.DeadAfter())
		case others[m.Name] != nil && (m.Draining || r.isDead(m)):
			note(`Only the operator replaces %s: run "weft machine drain %s"`, strings.Join(others[m.Name], " and "), m.Address)
		}
	}
	if fleet.Regrouping != nil {
		note(`"weft %s" has not ended. If it is not running, run it again`, fleet.Regrouping.Command)
	}
	if len(fleet.Transfers) > 0 {
		note("Nodes that wait to be moved, for balance: %d", len(fleet.Transfers))
	}
}

func someOf(names []string) string {
	if len(names) == 1 {
		return names[0]
	}
	return fmt.Sprintf("%s (and %d more)", names[0], len(names)-1)
}
