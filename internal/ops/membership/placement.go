package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// place gives located nodes their machines' zones, and refuses to put a replica on a machine that has another.
// leaving names the node that they replace, if any.
func (e *Editor) place(added []cluster.Node, leaving string) error {
	isAdded := func(n cluster.Node) bool {
		return slices.ContainsFunc(added, func(a cluster.Node) bool { return a.Name == n.Name })
	}
	staying := slices.DeleteFunc(slices.Clone(e.File.Nodes), func(n cluster.Node) bool { return n.Name == leaving || isAdded(n) })
	for _, crowd := range cluster.Crowds(slices.Concat(staying, added)) {
		if slices.ContainsFunc(crowd, e.isNewOnItsMachine) && !e.ShareMachines {
			return fmt.Errorf("refused: %v. Add each replica on a machine of its own, or use --share-machine", crowd)
		}
	}
	for i := range added {
		if err := cmp.Or(e.checkSpelling(added[i]), e.checkSigner(added[i]), e.findZone(&added[i], leaving)); err != nil {
			return err
		}
	}
	return nil
}

// correctZone gives a listed node another zone. The node keeps its addresses, and goes on running.
func (e *Editor) correctZone(ctx context.Context, n cluster.Node, zone string) error {
	n.Zone = zone
	if err := e.checkSpelling(n); err != nil {
		return err
	}
	if err := e.change(ctx, &protocol.ChangeRequest{Add: []cluster.Node{n}}); err != nil {
		return err
	}
	fmt.Fprintf(e.out, "%s is now in zone %s.\n", n.Name, zone)
	return nil
}

// checkSpelling refuses a second spelling of a zone, which would count as another zone.
func (e *Editor) checkSpelling(n cluster.Node) error {
	others := slices.DeleteFunc(slices.Clone(e.File.Nodes), func(other cluster.Node) bool { return other.Name == n.Name || !strings.EqualFold(other.Zone, n.Zone) })
	if len(others) > 0 && !slices.ContainsFunc(others, func(other cluster.Node) bool { return other.Zone == n.Zone }) {
		return fmt.Errorf("refused: the list spells the zone %s as %s", n.Zone, others[0].Zone)
	}
	return nil
}

func (e *Editor) isNewOnItsMachine(n cluster.Node) bool {
	listed, err := e.File.Node(n.Name)
	return err != nil || !listed.IsBeside(n)
}

// findZone makes a node's zone that of its machine. To list a node again on its machine with another zone corrects that node's.
func (e *Editor) findZone(n *cluster.Node, leaving string) error {
	if listed, _ := e.File.Node(n.Name); !e.isNewOnItsMachine(*n) {
		n.Zone = cmp.Or(n.Zone, listed.Zone)
		return nil
	}
	if old, _ := e.File.Node(leaving); e.File.OnOneMachine() && n.IsBeside(e.File.Nodes[0]) { // its zones are only labels
		n.Zone = cmp.Or(n.Zone, old.Zone)
		return nil
	}
	var zones []string
	if m, _ := e.File.MachineAt(n.Machine()); m.Zone != "" && len(nodesOn(m, e.File.Nodes)) == 0 {
		zones = []string{m.Zone}
	}
	for _, other := range e.File.Nodes {
		if other.IsBeside(*n) && other.Zone != "" && !slices.Contains(zones, other.Zone) {
			zones = append(zones, other.Zone)
		}
	}
	switch {
	case n.Zone != "" && len(zones) > 0 && !slices.Contains(zones, n.Zone):
		return fmt.Errorf("refused: the list has %s in zone %s, and not in %s", n.Machine(), zones[0], n.Zone)
	case n.Zone != "":
	case len(zones) > 1:
		return fmt.Errorf("refused: the list has %s in the zones %v. Say which is right, with --zone", n.Machine(), zones)
	case len(zones) == 1:
		n.Zone = zones[0]
	case slices.ContainsFunc(e.File.Nodes, func(other cluster.Node) bool { return other.Zone != "" }):
		fmt.Fprintf(e.out, "%s is a new machine, and no --zone is given, so %s is listed in no zone.\n", n.Machine(), n.Name)
	}
	return nil
}

// checkSigner refuses a name that another machine than the node's own could sign for.
func (e *Editor) checkSigner(n cluster.Node) error {
	if m, _ := e.File.MachineAt(n.Machine()); strings.Contains(n.Name, ".") && !m.MaySignFor(n) {
		return fmt.Errorf("refused: the name %s ends in that of another machine than %s: choose another name", n.Name, n.Machine())
	}
	return nil
}
