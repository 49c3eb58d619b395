// Package launch runs some of a cluster file's nodes as child processes, and lets
// other processes on the machine kill, pause, wipe and start them.
//
// A launcher owns a folder: nodes/NAME is a node's disk and logs/NAME.log its
// output. A node that was killed stays down until it is started, on a machine also under
// later launchers. So does a node that crashed, unless the launcher's owner calls Keep. No node outlives the launcher.
package launch

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/ports"
)

// A Config says what to launch.
type Config struct {
	Binary      string // weft; by default, this process's executable
	ClusterFile string
	Machine     string // only the nodes with this host in their address; by default, all
	Dir         string
	Env         []string // added to each node's environment
	// OnCrash, if set, is told of each node that ends without being asked to.
	OnCrash func(Process)
}

// NodeFolder returns a node's own folder within a launcher's. The systemd units use the same.
func NodeFolder(dir, name string) string { return filepath.Join(dir, "nodes", name) }

// A Launcher is the parent of the nodes' processes.
type Launcher struct {
	config  Config
	lock    *flock.Flock
	control *http.Server

	holds    holds
	stopping sync.Map // has the names of the nodes that are being stopped gently

	mu       sync.Mutex // held for the whole of an action
	children map[string]*child
	stopped  bool
	ports    ports.Reservation // of nodes that were added later, so that nobody takes them while those are down
}

// Lock claims a launcher's folder, so that its files can be prepared in peace.
// Nothing runs until Start. The caller must call Stop.
func Lock(config Config) (*Launcher, error) {
	var errs [3]error
	if config.Binary == "" {
		config.Binary, errs[0] = os.Executable()
	}
	config.Dir, errs[1] = filepath.Abs(config.Dir)
	config.ClusterFile, errs[2] = filepath.Abs(config.ClusterFile)
	if err := errors.Join(append(errs[:], os.MkdirAll(filepath.Join(config.Dir, "logs"), 0o755))...); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(config.Dir, "launcher.lock"))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("a network is already running in %s: stop it, or choose another --dir", config.Dir)
	}
	l := &Launcher{config: config, lock: lock, children: map[string]*child{}}
	if config.Machine != "" { // a whole network is only ever started whole
		if err := l.holds.load(filepath.Join(config.Dir, holdsFolder)); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return l, nil
}

// Config returns what the launcher was made with.
func (l *Launcher) Config() Config { return l.config }

// Start starts every node, and returns the means to control them.
func (l *Launcher) Start() (*Control, error) {
	if _, err := l.do(Start, All); err != nil {
		return nil, err
	}
	return l.Listen()
}

// Listen returns the means to control the nodes, and starts none.
func (l *Launcher) Listen() (*Control, error) {
	c, err := l.serveControl()
	if err == nil {
		err = l.publish(c)
	}
	if err != nil {
		return nil, err
	}
	return &Control{ClusterFile: c.ClusterFile, dir: l.config.Dir, contact: c}, nil
}

// CutPower kills every node, as a loss of power would. Unlike Kill it holds none, so the next launcher starts them.
func (l *Launcher) CutPower() {
	l.mu.Lock()
	for _, c := range l.children {
		c.kill()
	}
	l.mu.Unlock()
	l.Stop()
}

// Stop ends every node, gently at first, and gives up the folder.
func (l *Launcher) Stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return
	}
	l.stopped = true
	if l.control != nil {
		l.control.Close()
		_ = l.writeContact(nil) // or else Attach finds a port that is closed
	}
	othersRemain := l.config.Machine != "" // otherwise the whole network stops
	var stopping sync.WaitGroup
	for _, c := range l.children {
		stopping.Go(func() { c.terminate(othersRemain) })
	}
	stopping.Wait()
	l.ports.Release()
	l.lock.Close()
}

// do applies an action to a target's nodes, and returns what they are like afterwards.
func (l *Launcher) do(action Action, target string) ([]Process, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return nil, errors.New("the network is stopping")
	}
	nodes, err := l.nodes(action)
	if err != nil {
		return nil, err
	}
	if nodes = slices.DeleteFunc(nodes, func(n cluster.Node) bool { return !matches(target, n) }); len(nodes) == 0 && target != All {
		return nil, fmt.Errorf("no node here matches %q: give a node's name, group:N, role:ROLE, leader or all", target)
	}
	for _, n := range nodes { // they all get their signal before the wait for any
		switch c := l.children[n.Name]; action {
		case Kill, Wipe:
			l.holds.note(hold{n.Name, Kill}, true)
			c.kill()
		case Pause:
			l.holds.note(hold{n.Name, Pause}, true)
			c.setPaused(true)
		case Resume:
			c.setPaused(false)
		}
	}
	processes := make([]Process, len(nodes))
	for i, n := range nodes {
		if err := l.apply(action, n); err != nil {
			return nil, fmt.Errorf("%s %s: %w", action, n.Name, err)
		}
		processes[i] = l.describe(n, l.children[n.Name])
	}
	return processes, nil
}

func (l *Launcher) apply(action Action, n cluster.Node) error {
	c := l.children[n.Name]
	switch action {
	case Status:
	case Resume:
		return l.holds.release(n.Name, Pause)
	case Kill:
		c.wait()
		return l.saveHold(hold{n.Name, Kill})
	case Wipe:
		c.wait()
		if err := os.RemoveAll(l.describe(n, c).Dir); err != nil {
			return err
		}
		return l.saveHold(hold{n.Name, Kill})
	case Pause:
		if c.alive() {
			awaitStop(c.cmd.Process.Pid)
		}
		return l.saveHold(hold{n.Name, Pause})
	case Restart:
		l.terminate(c)
		return l.apply(Start, n)
	case Start:
		if !c.alive() {
			l.ports.Keep(n)
			return errors.Join(l.holds.release(n.Name, Kill, Pause), l.spawn(n))
		}
	default:
		return errors.New("no such action")
	}
	return nil
}

func (l *Launcher) saveHold(which hold) error {
	if err := l.holds.save(which); err != nil {
		return fmt.Errorf(`it is done, but could not be saved, so it lasts only while this "weft up" runs: %w`, err)
	}
	return nil
}

// nodes reads the file anew each time, so that a node added to it can be started.
// One that has been removed or moved does not exit, so while it runs it is there for any other action.
func (l *Launcher) nodes(action Action) ([]cluster.Node, error) {
	file, err := cluster.Load(l.config.ClusterFile)
	if err != nil {
		return nil, err
	}
	machine := l.config.Machine
	nodes := slices.DeleteFunc(file.Nodes, func(n cluster.Node) bool {
		return machine != "" && !(cluster.Machine{Address: machine}).Is(n.Machine())
	})
	for _, name := range slices.Sorted(maps.Keys(l.children)) {
		if c := l.children[name]; action != Start && action != Restart && (c.alive() || c.dismissed && (action == Kill || action == Wipe)) && !slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Name == name }) {
			nodes = append(nodes, c.node)
		}
	}
	if _, isListed := file.MachineAt(machine); len(nodes) == 0 && !isListed && action == Start {
		return nil, fmt.Errorf("%s has no node on the machine %q", l.config.ClusterFile, machine)
	}
	return nodes, nil
}

// All is the target that matches every node.
const All = "all"

// Group returns the target that matches a group's hosts.
func Group[G ~uint16 | ~int](g G) string { return fmt.Sprint("group:", g) }

func matches(target string, n cluster.Node) bool {
	if first, rest, several := strings.Cut(target, ","); several {
		return matches(first, n) || matches(rest, n)
	}
	if role, ok := strings.CutPrefix(target, "role:"); ok {
		return role == string(n.Role)
	}
	return target == All || target == n.Name || n.Role == cluster.Host && target == Group(n.Group)
}
