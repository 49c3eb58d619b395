// Package machine is what runs on each machine beside its nodes: the agent, which keeps running whatever the log assigns to the machine,
// and the joining of a new machine.
package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
)

const (
	keepEvery    = 250 * time.Millisecond
	fetchTimeout = 2 * time.Second
	seekEvery    = 2 * protocol.AttendEvery
)

// ErrRestart ends Run when a rolling restart has reached the machine. The caller stops the nodes, and begins again.
var ErrRestart = errors.New("the operator has asked for a restart")

// An agent goes by the cluster file, and writes each newer list of nodes there. So a machine starts its nodes while no sequencer
// is up, and stops none because it is cut off: only a list that the log has saved takes a node away.
type agent struct {
	launcher      *launch.Launcher
	path, address string
	out           io.Writer
	caretaker     caretaker

	file      *cluster.File   // with the newest list that is known
	read      os.FileInfo     // of the file that it was read from
	unsaved   bool            // the list is newer than that file's
	certified map[string]bool // the nodes that have had a certificate. One that runs is not stopped for the loss of a file
	self      cluster.Machine
	network   *peers.Network // nil if the machine is not listed, and so goes by the file alone

	mu        sync.Mutex
	orders    *protocol.Assignment // with the newest fleet; nil until the leader has answered
	restarted uint64               // the Restart of the first orders
	source    *peers.Member        // the sequencer that has last shown a list with the version offered
	offered   uint64
	listed    *protocol.Roster // the file's, for seek
	heardAt   time.Time        // when a sequencer last answered
}

// Run keeps a machine's nodes running until the context ends, and tells out what it does. It calls started once it has first started them all.
func Run(ctx context.Context, launcher *launch.Launcher, out io.Writer, started func()) error {
	clusterFile, address := launcher.Config().ClusterFile, launcher.Config().Machine
	started = sync.OnceFunc(started)
	a := &agent{launcher: launcher, path: clusterFile, address: address, out: out, certified: map[string]bool{}, caretaker: caretaker{launcher: launcher, out: out}}
	if err := a.reread(); err != nil {
		return err
	}
	var listed bool
	if a.self, listed = identify(a.file, address, certs.MachinesIn(certs.Beside(clusterFile))); listed {
		identity, err := certs.AsAgent(certs.Beside(clusterFile), a.self)
		if err != nil {
			return fmt.Errorf("the key of the machine %s: %w", address, err)
		}
		a.network = peers.New(a.file, a.self.Name, identity)
		defer a.network.Close()
		beating, stop := context.WithCancel(ctx)
		defer stop()
		a.caretaker.setNodes(a.ownNodes())
		a.caretaker.start(beating)
		a.listed = protocol.RosterOf(a.file)
		go a.beat(beating)
		go a.seek(beating)
	} else if len(a.ownNodes()) == 0 {
		return fmt.Errorf("%s has no node on the machine %q", clusterFile, address)
	}
	for _, n := range a.ownNodes() {
		if slices.Contains(launcher.Held(), n.Name) {
			fmt.Fprintf(out, "%s stays down, since it was killed or paused, until \"weft up start %[1]s\".\n", n.Name)
		}
	}
	for said, more := "", true; more; more = wait.For(ctx, keepEvery) {
		err := a.step(ctx)
		if errors.Is(err, ErrRestart) {
			return err
		}
		if err == nil {
			started()
		} else if err.Error() != said {
			fmt.Fprintln(out, err)
		}
		said = fmt.Sprint(err)
	}
	return nil
}

// identify returns the machine that an agent speaks for, given the machines whose keys it has.
// Files are not told of later machines, so a machine that has joined is known by its key, whichever file it is given.
// A folder with the key of a machine elsewhere is the operator's, and shows nothing.
func identify(file *cluster.File, address string, keys []string) (self cluster.Machine, isKnown bool) {
	self, isKnown = file.MachineAt(address)
	if slices.ContainsFunc(file.Machines, func(m cluster.Machine) bool { return !m.Is(address) && slices.Contains(keys, m.Name) }) {
		return self, isKnown
	}
	for _, name := range keys { // a machine that has joined again has a higher number
		if m := (cluster.Machine{Name: name, Address: address}); m.Number() > self.Number() {
			self, isKnown = m, true
		}
	}
	return self, isKnown
}

// beat tells every sequencer that the machine is alive. It waits for no disk, and for no answer.
func (a *agent) beat(ctx context.Context) {
	var open sync.Map
	var complain sync.Once
	for more := true; more; more = wait.For(ctx, protocol.AttendEvery) {
		a.mu.Lock()
		attendance := &protocol.Attendance{Restart: a.restarted}
		a.mu.Unlock()
		a.caretaker.report(attendance)
		for _, m := range a.network.WithRole(cluster.Sequencer) {
			if _, isOpen := open.LoadOrStore(m, true); !isOpen {
				askedAt := uptime.Now()
				protocol.Attend.Go(m.Peer, attendance, func(orders *protocol.Assignment, err error) {
					if open.Delete(m); err == nil {
						a.take(m, orders, askedAt)
					} else if rpc.CodeOf(err) == rpc.Incompatible {
						complain.Do(func() { go fmt.Fprintln(a.out, "This machine is not heard until it runs another release:", err) })
					}
				})
			}
		}
	}
}

// seek asks any node for the present sequencers while none answers, since all may have been replaced while the machine was away.
// It only finds the way: the machine's own nodes change by a sequencer's word alone.
func (a *agent) seek(ctx context.Context) {
	var newest *protocol.Roster
	for turn := 0; wait.For(ctx, seekEvery); turn++ {
		a.mu.Lock()
		isLost := time.Since(a.heardAt) > seekEvery
		if newest == nil || a.listed.Version >= newest.Version {
			newest = a.listed
		}
		a.mu.Unlock()
		nodes := newest.Nodes
		if !isLost || len(nodes) == 0 {
			continue
		}
		call, cancel := context.WithTimeout(ctx, fetchTimeout)
		roster, err := a.network.RosterKnownTo(call, nodes[len(nodes)-1-turn%len(nodes)], newest.Version) // from the end: the sequencers come first
		if cancel(); err == nil && roster.Version > newest.Version {
			newest = roster
			a.network.SetNodes((&cluster.File{Nodes: roster.Nodes}).WithRole(cluster.Sequencer))
		}
	}
}

func (a *agent) take(from *peers.Member, orders *protocol.Assignment, askedAt time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heardAt = time.Now()
	// After orders from a sequencer that is behind, a restart that is long past would seem new.
	if a.orders == nil && orders.Current {
		a.orders, a.restarted = orders, orders.Restart
	} else if a.orders != nil && orders.Fleet > a.orders.Fleet {
		a.orders = orders
	}
	if orders.Current {
		a.caretaker.take(order{orders.Delete, askedAt})
	}
	if orders.Roster >= a.offered {
		a.source, a.offered = from, orders.Roster
	}
}

func (a *agent) step(ctx context.Context) error {
	a.mu.Lock()
	var orders protocol.Assignment
	if a.orders != nil {
		orders = *a.orders
	}
	restarted, source, offered := a.restarted, a.source, a.offered
	a.mu.Unlock()
	if orders.Restart > restarted {
		return ErrRestart
	}
	defer deploy.LockFolder(filepath.Dir(a.path))()
	err := a.reread()
	if offered > a.file.Version {
		err = errors.Join(err, a.fetch(ctx, source))
	}
	if orders.Removed {
		err = errors.Join(err, fmt.Errorf(`%s has been removed from the network. To use it again, stop "weft up", and add and join it as a new machine`, a.address))
	}
	if a.unsaved {
		failure := a.file.Save(a.path)
		a.unsaved, err = failure != nil, errors.Join(err, failure)
	}
	a.mu.Lock()
	a.listed = protocol.RosterOf(a.file)
	a.mu.Unlock()
	var nodes []cluster.Node
	own := a.ownNodes()
	a.caretaker.setNodes(own)
	for _, n := range own {
		failure := a.certify(n, orders.Grants)
		if err = errors.Join(err, failure); failure == nil {
			a.certified[n.Name] = true
		}
		if a.certified[n.Name] && !slices.Contains(orders.Stop, n.Name) {
			nodes = append(nodes, n)
		}
	}
	started, dismissed, failure := a.launcher.Keep(nodes)
	for _, name := range dismissed {
		fmt.Fprintf(a.out, "Stopping %s, which is no longer to run here.\n", name)
	}
	if len(started) > 0 {
		fmt.Fprintf(a.out, "Started %v.\n", started)
	}
	return errors.Join(err, failure)
}

// reread takes up a file that has changed. If the operator has copied an older list over it, only its settings are taken.
func (a *agent) reread() error {
	info, err := os.Stat(a.path)
	if err != nil || a.read != nil && os.SameFile(info, a.read) && info.ModTime().Equal(a.read.ModTime()) && info.Size() == a.read.Size() {
		return err
	}
	file, err := cluster.Load(a.path)
	if err != nil {
		return err
	}
	isOlder := a.file != nil && file.Version < a.file.Version
	if a.unsaved = isOlder && a.network != nil; isOlder {
		protocol.RosterOf(a.file).CopyTo(file)
	}
	if a.file, a.read = file, info; a.network != nil {
		a.network.SetNodes(file.WithRole(cluster.Sequencer))
	}
	return nil
}

func (a *agent) fetch(ctx context.Context, source *peers.Member) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	roster, err := protocol.WatchRoster.Call(ctx, source.Peer, &protocol.Roster{Version: a.file.Version})
	if err == nil && roster.Version > a.file.Version {
		roster.CopyTo(a.file)
		a.unsaved = true
		a.network.SetNodes(a.file.WithRole(cluster.Sequencer))
	}
	return err
}

func (a *agent) ownNodes() []cluster.Node {
	here := cluster.Machine{Address: a.address}
	return slices.DeleteFunc(slices.Clone(a.file.Nodes), func(n cluster.Node) bool { return !here.Is(n.Machine()) })
}

func (a *agent) certify(n cluster.Node, grants []protocol.Grant) error {
	if a.network == nil {
		return nil
	}
	var granted []byte
	if i := slices.IndexFunc(grants, func(g protocol.Grant) bool { return g.Node == n.Name }); i >= 0 {
		granted = grants[i].Sealed
	}
	return certs.Provide(certs.Beside(a.path), a.self, n, granted)
}
