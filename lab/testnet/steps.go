package testnet

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/fault"
)

// These are steps that tests of several subjects share.

// SetCondition says all that is wrong with some nodes' machines from now on. It needs WithLinks.
func (n *Net) SetCondition(c fault.Condition, names ...string) {
	n.Links.Set(names, func(old *fault.Condition) { *old = c })
}

// Leading waits until a sequencer leads, and returns its name.
func (n *Net) Leading() (name string) {
	n.T.Helper()
	n.Until("a sequencer leads", func() bool { name, _ = n.Leader(n.T.Context()); return name != "" })
	return name
}

// DialAs calls nodes with the certificate of one of them.
func (n *Net) DialAs(name string) *peers.Network {
	n.T.Helper()
	identity, err := certs.Load(certs.Beside(n.ClusterFile), name, n.Node(name).Role)
	n.Must(err)
	network := peers.New(n.File, name, identity)
	n.T.Cleanup(network.Close)
	return network
}

// EditFile changes the cluster file, which nodes read when they next start.
func (n *Net) EditFile(edit func(*cluster.File)) {
	n.T.Helper()
	file := n.LoadFile()
	edit(file)
	n.Must(file.Save(n.ClusterFile))
}

// Background runs weft without the launcher, until stop is called or the test ends.
func (n *Net) Background(args ...string) (stop func()) {
	n.T.Helper()
	process := exec.Command(n.Binary(), args...)
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.Must(launch.Spawn(process))
	stop = func() { _, _ = process.Process.Kill(), process.Wait() }
	n.T.Cleanup(stop)
	return stop
}

// CopyDisks pauses or kills some nodes, and returns copies of their folders by name. Nodes that it has paused go on.
func (n *Net) CopyDisks(stop launch.Action, targets ...string) (copies map[string]string) {
	n.T.Helper()
	copies = map[string]string{}
	for _, p := range n.Do(stop, targets...) {
		time.Sleep(20 * time.Millisecond) // for a write to end
		copies[p.Name] = filepath.Join(n.T.TempDir(), p.Name)
		n.Must(os.CopyFS(copies[p.Name], os.DirFS(p.Dir)))
	}
	if stop == launch.Pause {
		n.Do(launch.Resume, targets...)
	}
	return copies
}

// RollBack kills the nodes, and gives them those copies. It does not start them.
func (n *Net) RollBack(copies map[string]string) {
	n.T.Helper()
	for _, p := range n.Do(launch.Wipe, slices.Collect(maps.Keys(copies))...) {
		n.Must(os.CopyFS(p.Dir, os.DirFS(copies[p.Name])))
	}
}

// Isolate cuts some nodes off from all the others. It needs WithLinks.
func (n *Net) Isolate(names ...string) (mend func()) {
	var others []string
	for _, node := range n.File.Nodes {
		if !slices.Contains(names, node.Name) {
			others = append(others, node.Name)
		}
	}
	return n.Links.Part(names, others)
}

// Health returns what a node says of itself.
func (n *Net) Health(name string) *protocol.HealthReply {
	n.T.Helper()
	if n.Operator.Member(name) == nil {
		n.Operator = n.Dial()
	}
	said, err := protocol.Health.Call(n.T.Context(), n.Operator.Member(name).Peer, &protocol.None{})
	n.Must(err)
	return said
}

// AwaitStored waits until each host of a group has stored some result.
func (n *Net) AwaitStored(g entry.Group) {
	n.T.Helper()
	for _, host := range n.Operator.Hosts(g) {
		n.Until(host.Name+" has stored a result", func() bool {
			stock, err := protocol.Stock.Call(n.T.Context(), host.Peer, &protocol.StockRequest{})
			n.Must(err)
			return stock.Results > 0
		})
	}
}
