package membership

import (
	"context"
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/healer"
)

// Drain replaces every node of a machine, dead or alive, by a node elsewhere. It first prints its plan, and refuses if a node has nowhere to go.
// The healer does most of the work, and goes on if this is interrupted. The nodes that the healer never touches are then replaced here, one at a time.
func (e *Editor) Drain(ctx context.Context, address string, dryRun bool) error {
	now, err := e.Fleet(ctx)
	if err != nil {
		return err
	}
	m := now.Roster.Fleet.At(address)
	if m == nil {
		return fmt.Errorf(`there is no machine %s: see "weft machine list"`, address)
	}
	m.Draining = true
	var homeless []cluster.Node
	plan := planOf(now, e.askHosts())
	hopeful := now.Roster // without the replacements that will be given up
	hopeful.Nodes = slices.DeleteFunc(slices.Clone(hopeful.Nodes), func(n cluster.Node) bool { return isAbandoned(n, now) })
	for _, n := range nodesOn(m.Machine, now.Roster.Nodes) {
		if old, isHeir := awaitedBy(n, now); isHeir && e.notReady(ctx, n.Name) != "" {
			fmt.Fprintf(e.out, "%s was to replace %s, and is removed.\n", n.Name, old)
		} else if heir, found := heirOf(n, &hopeful, plan); found {
			fmt.Fprintf(e.out, "%s goes to %s%s.\n", n.Name, heir.Machine(), describeCrowding(n, heir, now.Roster.Nodes))
		} else {
			homeless = append(homeless, n)
		}
	}
	if homeless != nil {
		return fmt.Errorf(`refused: no machine that is alive can take %s. Add one with "weft machine add"`, namesOf(homeless))
	}
	if dryRun {
		return nil
	}
	if _, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.DrainMachine, Machine: m.Machine}); err != nil {
		return err
	}
	for failed := []string(nil); ; {
		if err := e.watchHealer(ctx, func(r *protocol.Roster) (bool, error) { return healerHasDrained(r, m.Machine) }); err != nil {
			return err
		}
		left := nodesOn(m.Machine, e.File.Nodes)
		if len(left) == 0 {
			fmt.Fprintf(e.out, "%s has no nodes, and is given none. Their folders are no longer needed.\n", m.Address)
			return nil
		}
		if err := e.replaceElsewhere(ctx, left[0], &failed); err != nil {
			return err
		}
	}
}

// describeCrowding warns of a replica that leaves its zone for a zone that has another.
func describeCrowding(old, heir cluster.Node, nodes []cluster.Node) string {
	beside := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool {
		return layout.SetOf(n) != layout.SetOf(old) || n.Zone != heir.Zone || n.Name == heir.Name
	})
	if heir.Zone == old.Zone || heir.Zone == "" || len(beside) == 0 || !layout.SetOf(old).AreReplicas() {
		return ""
	}
	return fmt.Sprintf(", and then shares zone %s with %s. To avoid that, first add a machine for it in another zone", heir.Zone, namesOf(beside))
}

func healerHasDrained(r *protocol.Roster, m cluster.Machine) (bool, error) {
	left := nodesOn(m, r.Nodes)
	if state := r.Fleet.At(m.Address); len(left) > 0 && (state == nil || !state.Draining) {
		return false, fmt.Errorf("the drain of %s was cancelled", m.Address)
	}
	return !slices.ContainsFunc(left, healer.Replaces), nil
}

// heirOf returns the node that has been added to replace another, or else adds one to the plan.
func heirOf(old cluster.Node, r *protocol.Roster, plan *layout.Layout) (_ cluster.Node, found bool) {
	var names []string
	if repair := repairOf(r.Fleet, old.Name); repair != nil {
		names = append(names, repair.New)
	}
	for _, g := range r.Fleet.Grants() {
		if g.IsForHeir() && g.Replaces == old.Name {
			names = append(names, g.Node)
		}
	}
	if i := slices.IndexFunc(r.Nodes, func(n cluster.Node) bool { return slices.Contains(names, n.Name) }); i >= 0 {
		return r.Nodes[i], true
	}
	m, found := plan.Choose(old)
	if !found {
		return cluster.Node{}, false
	}
	name := "" // another run of this drain may be about to add the heir, and both must add the same node
	for _, g := range r.Fleet.At(m.Address).Grants {
		if slices.Contains(names, g.Node) && !slices.Contains(r.Retired, g.Node) {
			name = g.Node
		}
	}
	defer plan.Leave(old)
	return plan.Put(layout.SetOf(old), name, m), true
}
