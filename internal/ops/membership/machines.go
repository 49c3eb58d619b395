package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/machine"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/healer"
)

// watchInterval is the time between looks at something that the network does by itself.
const watchInterval = 500 * time.Millisecond

// ChangeFleet puts a request about machines or healing in the log, and updates the files.
func (e *Editor) ChangeFleet(ctx context.Context, request protocol.FleetRequest) (*protocol.FleetReply, error) {
	reply, err := ask(ctx, e, protocol.ChangeFleet, &request)
	if err == nil && e.isNews(&reply.Roster) {
		err = e.updateFiles(ctx, &reply.Roster)
	}
	return reply, err
}

// Fleet returns the machines, and what the leader knows of them.
func (e *Editor) Fleet(ctx context.Context) (*protocol.FleetReply, error) {
	return e.ChangeFleet(ctx, protocol.FleetRequest{})
}

// Invite adds a machine, or gives a listed machine other weights. It returns the token with which the machine joins.
func (e *Editor) Invite(ctx context.Context, m cluster.Machine) (string, error) {
	if e.dev != nil {
		return "", errors.New("a dev network has no machines")
	}
	now, err := e.Fleet(ctx)
	if err != nil {
		return "", err
	}
	m.Name = cluster.MachineName(now.Roster.Fleet.Numbered + 1)
	listed := now.Roster.Fleet.At(m.Address)
	if listed != nil {
		m.Name, m.Address = listed.Name, listed.Address
	}
	if m.Zone == "" && slices.ContainsFunc(e.File.Machines, func(other cluster.Machine) bool { return other.Zone != "" }) {
		fmt.Fprintf(e.out, "No zone=ZONE is given, so %s is listed in no zone.\n", m.Address)
	}
	token, invitation := machine.Token{Address: m.Address}, new(protocol.Invitation)
	if token.Pass, invitation.Guest, invitation.Sealed, err = certs.Invite(certs.Beside(e.path), m); err != nil {
		return "", err
	}
	if _, err := e.ChangeFleet(ctx, protocol.FleetRequest{Verb: protocol.InviteMachine, Machine: m, Invitation: invitation}); err != nil {
		return "", err
	}
	if listed != nil && listed.Roles() != m.Roles() {
		fmt.Fprintf(e.out, "%s was listed already. It took %q, and now takes %q.\n", m.Address, listed.Roles(), m.Roles())
	}
	for _, n := range e.File.WithRole(cluster.Sequencer) {
		token.Sequencers = append(token.Sequencers, machine.Contact{Name: n.Name, Addr: n.Addr})
	}
	return token.Encode()
}

// needsAuthority is false for a node that the healer could have made.
func (e *Editor) needsAuthority(n cluster.Node) bool {
	m, _ := e.File.MachineAt(n.Machine())
	return !m.MaySignFor(n) || !healer.Replaces(n)
}

// grant sends a new node's keys to its machine through the log, if that machine is listed.
func (e *Editor) grant(ctx context.Context, n cluster.Node, replaces string) error {
	m, listed := e.File.MachineAt(n.Machine())
	if !listed || !e.isNewOnItsMachine(n) || !e.needsAuthority(n) {
		return nil
	}
	sealed, err := certs.Grant(certs.Beside(e.path), m, n)
	if err == nil {
		_, err = ask(ctx, e, protocol.ChangeFleet, &protocol.FleetRequest{Verb: protocol.GrantToNode, Machine: m, Grant: protocol.Grant{Node: n.Name, Replaces: replaces, Sealed: sealed}})
	}
	return err
}

// planOf returns the layout as it will be after the repairs that are under way, with the machines that can take nodes now.
func planOf(now *protocol.FleetReply, hosts map[string]*protocol.HealthReply) *layout.Layout {
	r, taken := &now.Roster, slices.Clone(now.Roster.Retired)
	for _, g := range r.Fleet.Grants() { // another command may be about to add its node
		taken = append(taken, g.Node)
	}
	plan := layout.New(r.Fleet.Usable(now.Silence.Silent), r.Nodes, taken, layout.PortsOf(r.Nodes))
	plan.Weigh(r.Fleet.Busy)
	plan.Measure(disksOf(now, hosts), health.StoreSizes(r.Nodes, hosts))
	for _, n := range r.Nodes {
		if repairOf(r.Fleet, n.Name) != nil {
			plan.Leave(n)
		} else if slices.ContainsFunc(r.Fleet.Repairs, func(r protocol.Repair) bool { return r.New == n.Name }) {
			plan.Expect(n)
		}
	}
	return plan
}

func (e *Editor) askHosts() map[string]*protocol.HealthReply {
	return health.AskAll(e.network.WithRole(cluster.Host), protocol.Health, &protocol.None{})
}

// disksOf goes by a host's own word if that has less room than its machine has told of: its folder may be on a disk of its own.
func disksOf(now *protocol.FleetReply, hosts map[string]*protocol.HealthReply) map[string]protocol.Disk {
	disks := map[string]protocol.Disk{}
	maps.Copy(disks, now.Disks)
	for _, n := range now.Roster.Nodes {
		reply, m := hosts[n.Name], now.Roster.Fleet.At(n.Machine())
		if reply == nil || m == nil || reply.DiskBytes == 0 {
			continue
		}
		if known := disks[m.Name]; known.Bytes == 0 || reply.FreeBytes < known.Free {
			disks[m.Name] = protocol.Disk{Bytes: reply.DiskBytes, Free: reply.FreeBytes}
		}
	}
	return disks
}

func repairOf(fleet *protocol.Fleet, old string) *protocol.Repair {
	if i := slices.IndexFunc(fleet.Repairs, func(r protocol.Repair) bool { return r.Old == old }); i >= 0 {
		return &fleet.Repairs[i]
	}
	return nil
}

// watchHealer prints each new note of the healer until isDone says so or fails, and then updates the files.
func (e *Editor) watchHealer(ctx context.Context, isDone func(*protocol.Roster) (bool, error)) error {
	for said := []string(nil); wait.For(ctx, watchInterval); {
		now, err := ask(ctx, e, protocol.ChangeFleet, &protocol.FleetRequest{})
		if err != nil {
			return fmt.Errorf("the network goes on with this unwatched: %w", err)
		}
		if done, err := isDone(&now.Roster); done || err != nil {
			return errors.Join(err, e.change(ctx, &protocol.ChangeRequest{}))
		}
		for _, note := range now.Healing {
			if !slices.Contains(said, note) {
				fmt.Fprintln(e.out, note+".")
			}
		}
		said = now.Healing
	}
	return fmt.Errorf("the network goes on with this unwatched: %w", ctx.Err())
}

func namesOf(nodes []cluster.Node) string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return strings.Join(names, ", ")
}

func nodesOn(m cluster.Machine, nodes []cluster.Node) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return !m.Is(n.Machine()) })
}
