// Package membership is the operator's side of changing a live network's nodes, and the rules that they follow.
//
// The log decides; the cluster file and the files beside it are then brought up
// to date. Each step may be repeated, so an interrupted command is simply run again.
package membership

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sockets"
)

const (
	changeTimeout = 30 * time.Second
	pollInterval  = 100 * time.Millisecond
)

// An Editor changes one network.
type Editor struct {
	// File is the cluster file, with the log's list of nodes.
	File *cluster.File
	// ShareMachines lets a replica be added beside another of the same data; there is no gain to measure. It is off because one machine's
	// failure then takes both. Turn it on while no other machine is at hand. See journal/bug-333-zones-and-shared-machines.md.
	ShareMachines bool

	path    string
	out     io.Writer
	network *peers.Network
	dev     *launch.Control // nil unless a launcher here runs every node
	retired []string        // the names of nodes that have been removed
}

// Open connects to the network of a cluster file, and tells out what happens.
func Open(ctx context.Context, path string, out io.Writer) (*Editor, error) {
	return OpenOver(ctx, sockets.TCP, path, out)
}

// OpenOver is Open with other sockets than TCP's.
func OpenOver(ctx context.Context, over sockets.Network, path string, out io.Writer) (*Editor, error) {
	file, err := cluster.Load(path)
	if err != nil {
		return nil, err
	}
	identity, err := certs.Load(certs.Beside(path), certs.Operator, cluster.Operator)
	if err != nil {
		return nil, err
	}
	n := peers.NewStrict(file, certs.Operator, identity).Over(over) // the file's settings are written out for every machine
	e := &Editor{File: file, path: path, out: out, network: n}
	if launcher, err := launch.Attach(filepath.Dir(path)); err == nil && launcher.RunsAll() { // most networks have no launcher
		e.dev = launcher
	}
	if err := e.change(ctx, &protocol.ChangeRequest{}); err != nil {
		n.Close()
		return nil, err
	}
	return e, nil
}

// Close releases the connections.
func (e *Editor) Close() { e.network.Close() }

// Add puts nodes on the list. Addresses that they lack are chosen on the machine,
// which on a dev network may be empty. It returns once all are ready, if asked to wait.
func (e *Editor) Add(ctx context.Context, nodes []cluster.Node, machine string, wait bool) error {
	return e.add(ctx, &protocol.ChangeRequest{Add: nodes}, "", machine, wait)
}

// Remove takes a node off the list, unless the network needs it.
func (e *Editor) Remove(ctx context.Context, name string, force bool) error {
	leaving, err := e.File.Node(name)
	if err != nil && !slices.Contains(e.retired, name) { // or else the command is being repeated
		return err
	}
	if err := e.change(ctx, &protocol.ChangeRequest{Remove: name, Force: force}); err != nil {
		return err
	}
	fmt.Fprintf(e.out, "Removed %s. Its folder is no longer needed.\n", name)
	if _, isStopped := e.File.MachineAt(leaving.Machine()); e.dev == nil && !isStopped {
		fmt.Fprintln(e.out, "  It does not exit: stop it, as the next node on its machine may be given its ports.")
	}
	e.awaitLeases(ctx, protocol.Roster{Version: e.File.Version})
	return nil
}

// Replace adds a node with an old one's role and group, waits until it is ready,
// and removes the old one. With the same name, it gives the node other addresses.
func (e *Editor) Replace(ctx context.Context, name string, heir cluster.Node, machine string, force bool) error {
	old, err := e.File.Node(name)
	if _, absent := e.File.Node(heir.Name); err != nil && absent == nil && slices.Contains(e.retired, name) {
		return e.Remove(ctx, name, force) // the command is being repeated, and only the files may be left to do
	} else if err != nil {
		return err
	}
	heir.Role, heir.Group, heir.Archive = old.Role, old.Group, old.Archive
	request := &protocol.ChangeRequest{Add: []cluster.Node{heir}}
	if heir.Name == name && machine == "" && heir.Zone != "" && heir.Addr+heir.Ops+heir.RPC == "" {
		return e.correctZone(ctx, old, heir.Zone)
	}
	if heir.Name == name {
		request.Remove, request.Force = name, force
		return e.add(ctx, request, name, machine, true)
	}
	// Only a note tells a repeated command from one that names a node which was there all along.
	note := e.replacementNote(name, heir.Name)
	if _, unlisted := e.File.Node(heir.Name); unlisted != nil {
		err = durable.WriteFile(note, nil, 0o600)
	} else if _, unnoted := os.Stat(note); unnoted != nil {
		err = fmt.Errorf("%s is on the list already, so that would only remove %s: give the new node a new name, or use \"weft node remove\"", heir.Name, name)
	}
	if err == nil {
		err = e.add(ctx, request, name, machine, true)
	}
	if err == nil {
		err = e.Remove(ctx, name, force)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(note)
}

func (e *Editor) replacementNote(name, heir string) string {
	return filepath.Join(filepath.Dir(e.path), ".replacing-"+url.PathEscape(name+" by "+heir))
}

func (e *Editor) add(ctx context.Context, request *protocol.ChangeRequest, leaving, machine string, wait bool) error {
	for i := range request.Add {
		if err := e.locate(ctx, &request.Add[i], machine, request); err != nil {
			return err
		}
	}
	if err := e.place(request.Add, leaving); err != nil {
		return err
	}
	if err := e.checkAuthority(request.Add); err != nil {
		return err
	}
	before := e.File.Nodes
	for _, n := range request.Add {
		if err := e.grant(ctx, n, leaving); err != nil {
			return err
		}
	}
	if err := e.change(ctx, request); err != nil {
		return err
	}
	for _, n := range request.Add {
		if slices.Contains(before, n) {
			fmt.Fprintf(e.out, "%s was on the list already, at %s, so the network has no more nodes than before.\n", n.Name, n.Addr)
		} else {
			fmt.Fprintf(e.out, "Added %s at %s.\n", n.Name, n.Addr)
		}
		if _, isStarted := e.File.MachineAt(n.Machine()); isStarted {
			continue
		}
		if e.dev == nil {
			fmt.Fprintf(e.out, "  Give %s its new files from %s, and start it there.\n", n.Machine(), filepath.Dir(e.path))
		} else if _, err := e.dev.Do(ctx, launch.Start, n.Name); err != nil {
			return err
		}
	}
	for _, n := range request.Add {
		if wait {
			if err := e.awaitReady(ctx, n.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkAuthority refuses nodes that can't be given a certificate. They would be of no use on the list.
func (e *Editor) checkAuthority(nodes []cluster.Node) error {
	if _, err := os.Stat(filepath.Join(certs.Beside(e.path), "ca.key")); err != nil && slices.ContainsFunc(nodes, e.needsAuthority) {
		return fmt.Errorf("adding a node needs the authority's key: %w", err)
	}
	return nil
}

// startAndAwait returns once some listed nodes are ready.
func (e *Editor) startAndAwait(ctx context.Context, nodes []cluster.Node) error {
	for _, n := range nodes {
		if e.dev != nil {
			if _, err := e.dev.Do(ctx, launch.Start, n.Name); err != nil {
				return err
			}
		}
		if err := e.awaitReady(ctx, n.Name); err != nil {
			return err
		}
	}
	return nil
}

// locate fills in the addresses that a node lacks.
func (e *Editor) locate(ctx context.Context, n *cluster.Node, machine string, request *protocol.ChangeRequest) (err error) {
	listed, _ := e.File.Node(n.Name)
	if machine == "" {
		machine = n.Machine()
	}
	if request.Remove == n.Name && machine != listed.Machine() { // one that is there already keeps the addresses that are not given
		listed = cluster.Node{}
	}
	addrs := []*string{&n.Addr, &n.Ops}
	if n.Role == cluster.Gateway {
		addrs = append(addrs, &n.RPC)
	}
	for i, addr := range addrs {
		switch {
		case *addr != "":
		case listed.Role == n.Role && (machine == "" || machine == listed.Machine()): // the command is being repeated
			*addr = listed.Addrs()[i]
		case e.dev != nil && machine == "":
			if *addr, err = e.dev.Reserve(ctx); err != nil {
				return err
			}
		case machine == "":
			return fmt.Errorf("say where %s will run, with --machine or --addr", n.Name)
		default:
			all := slices.Concat(e.File.Nodes, request.Add)
			*addr = layout.New(nil, all, nil, layout.PortsOf(all)).TakePort(machine, addr == &n.RPC)
		}
	}
	return n.Validate()
}

// change asks the leader, and then updates the files.
func (e *Editor) change(ctx context.Context, request *protocol.ChangeRequest) error {
	if request.Remove != "" && !request.Force {
		if err := e.findKeeper(ctx, request); err != nil {
			return err
		}
	}
	roster, err := askAfresh(ctx, e, protocol.ChangeNodes, func() (*protocol.ChangeRequest, error) {
		request.Known = &protocol.Roster{Version: e.File.Version, Nodes: e.File.Nodes}
		saved, err := cluster.Load(e.path)
		if err == nil && saved.Version == e.File.Version { // the leader's list must not replace an edit that was made since Open
			request.Known.Nodes = saved.Nodes
		}
		return request, err
	})
	if rpc.CodeOf(err) == rpc.Outdated {
		return e.repeatIfOvertaken(ctx, request, err)
	} else if err != nil {
		return err
	}
	// A change that is in effect already may have been interrupted after it saved the cluster file, and before it made the others.
	asksNothing := request.Add == nil && request.Remove == ""
	if e.retired = roster.Retired; roster.Version < e.File.Version || asksNothing && !e.isNews(roster) {
		return nil
	}
	return e.updateFiles(ctx, roster)
}

// isNews reports whether a roster has other nodes or machines than the file.
func (e *Editor) isNews(roster *protocol.Roster) bool {
	otherMachines := roster.Fleet != nil && !reflect.DeepEqual(roster.Fleet.Listed(), e.File.Machines)
	return roster.Version > e.File.Version || roster.Version == e.File.Version && otherMachines
}

// repeatIfOvertaken begins a change again if another command has changed the list meanwhile. Otherwise it returns the failure.
func (e *Editor) repeatIfOvertaken(ctx context.Context, request *protocol.ChangeRequest, failure error) error {
	before := e.File.Version
	if err := e.change(ctx, &protocol.ChangeRequest{}); err != nil || e.File.Version == before {
		return errors.Join(failure, err)
	}
	return e.change(ctx, request)
}

// updateFiles takes the log's list. Commands in one folder do so in turn, and none puts an older list over a newer.
func (e *Editor) updateFiles(ctx context.Context, roster *protocol.Roster) error {
	defer deploy.LockFolder(filepath.Dir(e.path))()
	saved, err := cluster.Load(e.path)
	if err != nil {
		return err
	}
	if e.dev != nil && saved.Version < roster.Version {
		for _, n := range saved.Nodes { // while the launcher still knows them
			if !slices.ContainsFunc(roster.Nodes, func(m cluster.Node) bool { return m.Name == n.Name && slices.Equal(m.Addrs(), n.Addrs()) }) {
				if _, err := e.dev.Do(ctx, launch.Kill, n.Name); err != nil {
					return err
				}
			}
		}
	}
	isEdit := func(n cluster.Node) bool {
		return !slices.Contains(e.File.Nodes, n) && !slices.Contains(roster.Nodes, n)
	}
	if i := slices.IndexFunc(saved.Nodes, isEdit); i >= 0 && saved.Version == e.File.Version { // made while the leader had the request
		if err := saved.Save(e.path + ".edited"); err != nil {
			return err
		}
		fmt.Fprintf(e.out, "%s was edited while the log took this change, so that edit is not in force. The edited file is kept as %s.edited.\n", saved.Nodes[i].Name, e.path)
	}
	roster.CopyTo(e.File)
	e.network.SetNodes(roster.Nodes)
	if saved.Version <= roster.Version {
		roster.CopyTo(saved) // its settings may have been edited since Open
		if err := saved.Save(e.path); err != nil {
			return err
		}
	}
	if e.dev != nil {
		err = certs.Make(certs.Beside(e.path), e.File.Nodes)
	} else if err = e.applyAnonymousEdit(ctx); err == nil {
		err = deploy.Refresh(e.path)
	}
	// Only adding needs the authority's key. A folder without it may lack other nodes' keys too, and the change is made all the same.
	if errors.Is(err, fs.ErrNotExist) && !certs.HasAuthority(certs.Beside(e.path)) {
		fmt.Fprintf(e.out, "%s is up to date, but not the files beside it: %v\n  Run \"weft node list\" in the folder that has ca.key, to update those there.\n", e.path, err)
		return nil
	}
	return err
}

// applyAnonymousEdit must come before deploy.Refresh, after which nothing shows that the quota was edited.
func (e *Editor) applyAnonymousEdit(ctx context.Context) error {
	edit := deploy.AnonymousEdit(e.path)
	if edit == nil {
		return nil
	}
	if _, err := ask(ctx, e, protocol.ChangeTeam, edit); err != nil {
		return fmt.Errorf(`put the edit of "anonymous" in the log: %w`, err)
	}
	fmt.Fprintln(e.out, `The edit of "anonymous" is in the log, and in force.`)
	return nil
}

// ask calls the leader until it answers or refuses.
func ask[Request, Reply any](ctx context.Context, e *Editor, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	return askAfresh(ctx, e, method, func() (*Request, error) { return request, nil })
}

// askAfresh is ask with a request that is made anew after each wait for a leader.
func askAfresh[Request, Reply any](ctx context.Context, e *Editor, method *rpc.Method[Request, Reply], makeRequest func() (*Request, error)) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for {
		if err := health.AwaitLeader(ctx, e.network, e.out); rpc.CodeOf(err) == rpc.Denied {
			return nil, fmt.Errorf("refused: %w", err)
		} else if err != nil {
			return nil, fmt.Errorf("no sequencer has confirmed the request; it is safe to try again: %w", err)
		}
		request, err := makeRequest()
		if err != nil {
			return nil, err
		}
		reply, err := method.Call(ctx, e.network.Leader().Peer, request)
		switch rpc.CodeOf(err) {
		case 0:
			return reply, nil
		case rpc.Invalid, rpc.Denied, rpc.Outdated:
			return nil, fmt.Errorf("refused: %w", err)
		}
		time.Sleep(pollInterval)
	}
}

func (e *Editor) awaitReady(ctx context.Context, name string) error {
	for said := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		why := e.notReady(ctx, name)
		if why == "" {
			fmt.Fprintf(e.out, "%s is ready.\n", name)
			return nil
		}
		if time.Since(said) > 5*time.Second {
			said = time.Now()
			fmt.Fprintf(e.out, "Waiting for %s: %s\n", name, why)
		}
	}
	return fmt.Errorf("%s is on the list, but not yet ready: %w", name, ctx.Err())
}

func (e *Editor) notReady(ctx context.Context, name string) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	head, err := e.network.Latest(ctx)
	if err != nil {
		return err.Error()
	}
	time.Sleep(pollInterval)
	m := e.network.Member(name)
	if m == nil {
		return "it is not on the list"
	}
	reply, err := protocol.Health.Call(ctx, m.Peer, &protocol.None{})
	switch {
	case err != nil:
		return err.Error()
	case reply.Misplaced(m.Node) != "":
		return reply.Misplaced(m.Node)
	case reply.NotReady == "" && m.Role == cluster.Sequencer && reply.Block < head.Block:
		return fmt.Sprintf("its relay is at block %d of %d", reply.Block, head.Block)
	}
	return reply.NotReady
}
