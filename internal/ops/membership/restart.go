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
	"weft.dev/weft/internal/platform/release"
	"weft.dev/weft/internal/platform/wait"
)

// Restart has each machine in turn restart its nodes, from the binary that it has now. It goes on only while every node of the network is ready.
// The log knows which machines are done, so after an interruption it takes up the same restart.
// In the end it fails unless every node runs this program's release.
func (e *Editor) Restart(ctx context.Context, dryRun bool) error {
	now, err := e.Fleet(ctx)
	if err != nil {
		return err
	}
	fleet := now.Roster.Fleet
	if i := slices.IndexFunc(now.Roster.Nodes, func(n cluster.Node) bool { return fleet.At(n.Machine()) == nil }); i >= 0 {
		n := now.Roster.Nodes[i]
		return fmt.Errorf(`refused: %s runs on %s, which takes no orders from the log. List it with "weft machine add", or restart the nodes yourself`, n.Name, n.Machine())
	}
	round := fleet.Restart + 1
	machines := slices.DeleteFunc(slices.Clone(fleet.Machines), func(m protocol.MachineState) bool { return m.Restart == round })
	if len(machines) < len(fleet.Machines) {
		fmt.Fprintf(e.out, "Taking up a restart that has reached %d of %d machines.\n", len(fleet.Machines)-len(machines), len(fleet.Machines))
	}
	for i, m := range machines {
		if !dryRun {
			if err := e.awaitWhole(ctx); err != nil {
				return err
			}
		}
		fmt.Fprintf(e.out, "Restart %d of %d: %s%s.\n", i+1, len(machines), m.Address, describeOutage(m.Machine, now.Roster.Nodes))
		if !dryRun {
			if _, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.RestartNodes, Machine: m.Machine, Restart: round}); err != nil {
				return err
			}
		}
	}
	if dryRun {
		return nil
	}
	if err := e.awaitWhole(ctx); err != nil {
		return err
	}
	if _, err = e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.EndRestart, Restart: round}); err != nil {
		return err
	}
	if err := e.checkReleases(); err != nil {
		return err
	}
	fmt.Fprintln(e.out, "Every node has restarted, and is ready.")
	return nil
}

// checkReleases fails if a node runs another release than this program: its machine may have missed the new binary.
func (e *Editor) checkReleases() error {
	var others []string
	members := e.network.Members()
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

// describeOutage warns of a machine's nodes that clients can't do without.
func describeOutage(m cluster.Machine, nodes []cluster.Node) string {
	all, elsewhere := map[layout.Set]int{}, map[layout.Set]int{}
	for _, n := range nodes {
		if all[layout.SetOf(n)]++; !m.Is(n.Machine()) {
			elsewhere[layout.SetOf(n)]++
		}
	}
	needed := slices.DeleteFunc(nodesOn(m, nodes), func(n cluster.Node) bool {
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
func (e *Editor) awaitWhole(ctx context.Context) error {
	for saidAt := time.Now(); ; {
		why, err := e.whyNotWhole(ctx)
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

func (e *Editor) whyNotWhole(ctx context.Context) (string, error) {
	now, err := ask(ctx, e, protocol.ChangeFleet, &protocol.FleetRequest{})
	if err != nil {
		return "", err
	}
	for _, m := range now.Roster.Fleet.Machines { // first, so that no answer below is from a process that is yet to be stopped
		if now.Restarts[m.Name] < m.Restart && len(nodesOn(m.Machine, now.Roster.Nodes)) > 0 {
			return m.Address + ": it has yet to restart", nil
		}
	}
	e.network.SetNodes(now.Roster.Nodes)
	replies := health.AskAll(e.network.Members(), protocol.Health, &protocol.None{})
	for _, n := range now.Roster.Nodes {
		if reply := replies[n.Name]; reply == nil {
			return n.Name + ": it does not answer", nil
		} else if reply.NotReady != "" {
			return n.Name + ": " + reply.NotReady, nil
		}
	}
	return "", nil
}
