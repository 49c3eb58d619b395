package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/release"
	"weft.dev/weft/internal/platform/wait"
)

// Restart has each machine in turn restart its nodes, from the binary that it has now. It goes on only while every node of the network is ready.
// The log knows which machines are done, so after an interruption it takes up the same restart.
// In the end it fails unless every node runs this program's release.
//
// skip names nodes that are not waited for, and machines that are neither waited for nor restarted.
func (e *Editor) Restart(ctx context.Context, dryRun bool, skip ...string) error {
	now, err := e.Fleet(ctx)
	if err != nil {
		return err
	}
	fleet := now.Roster.Fleet
	if i := slices.IndexFunc(now.Roster.Nodes, func(n cluster.Node) bool { return fleet.At(n.Machine()) == nil }); i >= 0 {
		n := now.Roster.Nodes[i]
		return fmt.Errorf(`refused: %s runs on %s, which takes no orders from the log. List it with "weft machine add", or restart the nodes yourself`, n.Name, n.Machine())
	}
	skipped, err := skipOf(&now.Roster, skip)
	if err != nil {
		return err
	}
	round := fleet.Restart + 1
	machines := slices.DeleteFunc(slices.Clone(fleet.Machines), func(m protocol.MachineState) bool { return m.Restart == round })
	if len(machines) < len(fleet.Machines) {
		fmt.Fprintf(e.out, "Taking up a restart that has reached %d of %d machines.\n", len(fleet.Machines)-len(machines), len(fleet.Machines))
	}
	machines = slices.DeleteFunc(machines, skipped.hasMachine)
	running := slices.DeleteFunc(slices.Clone(now.Roster.Nodes), skipped.has)
	for i, m := range machines {
		if !dryRun {
			if err := e.awaitWhole(ctx, skipped); err != nil {
				return err
			}
		}
		fmt.Fprintf(e.out, "Restart %d of %d: %s%s.\n", i+1, len(machines), m.Address, describeOutage(m.Machine, now.Roster.Nodes, running))
		if !dryRun {
			if _, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.RestartNodes, Machine: m.Machine, Restart: round}); err != nil {
				return err
			}
		}
	}
	if dryRun {
		return nil
	}
	if err := e.awaitWhole(ctx, skipped); err != nil {
		return err
	}
	if _, err = e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.EndRestart, Restart: round}); err != nil {
		return err
	}
	if err := e.checkReleases(skipped); err != nil {
		return err
	}
	if len(skip) > 0 {
		fmt.Fprintf(e.out, "Every node has restarted, and is ready, except for %s, where another release may still run.\n", strings.Join(skip, ", "))
	} else {
		fmt.Fprintln(e.out, "Every node has restarted, and is ready.")
	}
	return nil
}

// A skip is what a restart does without.
type skip struct {
	nodes    []string
	machines []cluster.Machine
}

func skipOf(r *protocol.Roster, names []string) (s skip, _ error) {
	for _, name := range names {
		if m := r.Fleet.At(name); m != nil {
			s.machines = append(s.machines, m.Machine)
		} else if slices.ContainsFunc(r.Nodes, func(n cluster.Node) bool { return n.Name == name }) || slices.Contains(r.Retired, name) { // it may have been healed since the last run
			s.nodes = append(s.nodes, name)
		} else {
			return s, fmt.Errorf(`%s is neither a node nor a machine's address: see "weft node list"`, name)
		}
	}
	return s, nil
}

func (s skip) has(n cluster.Node) bool {
	return slices.Contains(s.nodes, n.Name) || s.hasAddress(n.Machine())
}

func (s skip) hasMachine(m protocol.MachineState) bool { return s.hasAddress(m.Address) }

func (s skip) hasAddress(address string) bool {
	return slices.ContainsFunc(s.machines, func(m cluster.Machine) bool { return m.Is(address) })
}

// members returns those that are not skipped.
func (s skip) members(n *peers.Network) []*peers.Member {
	return slices.DeleteFunc(slices.Clone(n.Members()), func(m *peers.Member) bool { return s.has(m.Node) })
}

// checkReleases fails if a node runs another release than this program: its machine may have missed the new binary.
func (e *Editor) checkReleases(skipped skip) error {
	var others []string
	members := skipped.members(e.network)
	replies := health.AskAll(members, protocol.Health, &protocol.None{})
	for _, m := range members {
		if reply := replies[m.Name]; reply == nil {
			return fmt.Errorf("every node has restarted, but %s has stopped answering, so its release is unknown", m.Name)
		} else if reply.Release != release.Version() {
			others = append(others, m.Machine()+" runs "+reply.Release)
		}
	}
	if len(others) == 0 {
		return nil
	}
	slices.Sort(others)
	return fmt.Errorf(`every node has restarted, but this program is %s, and %s. If that is not meant, put the binary at the path by which "weft up" was started there, and run this again`,
		release.Version(), strings.Join(slices.Compact(others), ", "))
}

// describeOutage warns of a machine's nodes that clients can't do without. Only those of the nodes that are running can stand in.
func describeOutage(m cluster.Machine, nodes, running []cluster.Node) string {
	all, elsewhere := map[layout.Set]int{}, map[layout.Set]int{}
	for _, n := range nodes {
		all[layout.SetOf(n)]++
	}
	for _, n := range running {
		if !m.Is(n.Machine()) {
			elsewhere[layout.SetOf(n)]++
		}
	}
	needed := slices.DeleteFunc(nodesOn(m, running), func(n cluster.Node) bool {
		set := layout.SetOf(n)
		if n.Role == cluster.Sequencer {
			return elsewhere[set] > all[set]/2
		}
		return elsewhere[set] > 0 || n.Role == cluster.Relay || n.Role == cluster.Lane || n.Role == cluster.Forerunner
	})
	if len(needed) == 0 {
		return ""
	}
	return ". Clients will notice, as nothing stands in for " + namesOf(needed)
}

// awaitWhole waits until no restart is under way and every node is ready.
func (e *Editor) awaitWhole(ctx context.Context, skipped skip) error {
	for saidAt := time.Now(); ; {
		why, err := e.whyNotWhole(ctx, skipped)
		if why == "" || err != nil {
			return err
		}
		if time.Since(saidAt) > 5*time.Second {
			saidAt = time.Now()
			fmt.Fprintf(e.out, "Waiting for %s\n", why)
		}
		if !wait.For(ctx, watchInterval) {
			return errors.Join(ctx.Err(), errors.New("run the command again to go on"))
		}
	}
}

func (e *Editor) whyNotWhole(ctx context.Context, skipped skip) (string, error) {
	now, err := ask(ctx, e, protocol.ChangeFleet, &protocol.FleetRequest{})
	if err != nil {
		return "", err
	}
	for _, m := range now.Roster.Fleet.Machines { // first, so that no answer below is from a process that is yet to be stopped
		if now.Restarts[m.Name] < m.Restart && !skipped.hasMachine(m) && len(nodesOn(m.Machine, now.Roster.Nodes)) > 0 {
			return m.Address + ": it has yet to restart", nil
		}
	}
	e.network.SetNodes(now.Roster.Nodes)
	replies := health.AskAll(skipped.members(e.network), protocol.Health, &protocol.None{})
	for _, n := range slices.DeleteFunc(slices.Clone(now.Roster.Nodes), skipped.has) {
		if reply := replies[n.Name]; reply == nil {
			return n.Name + ": it does not answer. If it is dead, see --skip", nil
		} else if reply.NotReady != "" {
			return n.Name + ": " + reply.NotReady, nil
		}
	}
	return "", nil
}
