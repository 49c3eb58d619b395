// Package nodetest runs a network inside a test's process, with real certificates, and with
// disks and connections in memory. The test begins with clocktest.Run.
//
//	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Groups: 2, Replicas: 3})
//	c.StartAll(cluster.Sequencer, sequencer.Run)
//	env := c.Start("host-0-0", host.Run)
//	c.Stop("host-0-0")
//	c.SetFS("host-0-0", vfs.NewMem()) // it will come back with an empty disk
package nodetest

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/internal/platform/sockets"
)

// Dir is every node's folder on its own disk.
const Dir = "/node"

// A Cluster is a network whose nodes the test starts. They stop with the test.
type Cluster struct {
	// File has the dev genesis. The test may change it before it starts a node.
	File *cluster.File
	// Path is where the file was saved as New made it, with certificates beside it.
	Path string
	// ClockError, if set before a node starts, says how far its wall clock is ahead.
	ClockError func(name string) time.Duration
	// AwaitThaw, if set before a node starts, is called when its meter wakes. It blocks for as long as the node is to seem frozen.
	AwaitThaw func(name string)
	// Stolen, if set before a node starts, says how much time its machine has lost to a hypervisor in all.
	Stolen func(name string) time.Duration
	// Unsynchronised, if set before a node starts, says whether its kernel calls its clock so. Otherwise none does.
	Unsynchronised func(name string) bool
	// Unattended, if set before a sequencer starts, leaves its questions about its disk to the test. Otherwise they get a yes.
	Unattended bool
	// DoubtsLogEnd leaves only the question about the log's end unanswered. Without Memos it comes whenever most sequencers restart while a group is down.
	DoubtsLogEnd bool
	// Memos, if set before a node starts, lets it keep memos. Otherwise each start is like one after a restart of its machine.
	Memos bool
	// Sockets is the test's network. To change connections, see WrapConns.
	Sockets sockets.Network

	t       testing.TB
	mu      sync.Mutex
	disks   map[string]vfs.FS
	running map[string]func()
}

// New prepares a network on free ports, and starts nothing. A count of 0 is taken
// as 1 where a network needs one.
func New(t testing.TB, shape cluster.Shape) *Cluster {
	t.Helper()
	clocktest.Require(t)
	shape.Sequencers, shape.Groups, shape.Replicas = max(shape.Sequencers, 1), max(shape.Groups, 1), max(shape.Replicas, 1)
	c := &Cluster{
		File: &cluster.File{
			ChainID: cluster.DevChainID, Groups: shape.Groups, RetentionSeconds: cluster.DefaultRetentionSeconds,
			Nodes: shape.Nodes(), Genesis: cluster.DevGenesis(),
		},
		Path:    filepath.Join(t.TempDir(), cluster.FileName),
		Sockets: clocktest.Sockets(),
		t:       t, disks: map[string]vfs.FS{}, running: map[string]func(){},
	}
	var reserved ports.Reservation
	t.Cleanup(func() {
		for _, n := range c.File.Nodes {
			c.Stop(n.Name)
		}
		reserved.Release()
	})
	c.must(reserved.Assign(c.File.Nodes))
	c.must(c.File.Save(c.Path))
	c.must(cluster.AllowFounding(filepath.Dir(c.Path), c.File.Nodes))
	c.must(certs.Make(certs.Beside(c.Path), c.File.Nodes))
	return c
}

// FS returns a node's disk: a crashable vfs.MemFS, unless SetFS gave another.
func (c *Cluster) FS(name string) vfs.FS {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.disks[name] == nil {
		c.disks[name] = vfs.NewCrashableMem()
	}
	return c.disks[name]
}

// SetFS gives a node another disk for its next start.
func (c *Cluster) SetFS(name string, fs vfs.FS) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disks[name] = fs
}

// WrapConns changes the connections that are dialed by the nodes and views that start from now on.
func (c *Cluster) WrapConns(wrap func(conn net.Conn, addr string) net.Conn) {
	plain := c.Sockets
	c.Sockets = sockets.WithDial(plain, func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := plain.Dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return wrap(conn, addr), nil
	})
}

// Start runs the role as the named node. If the role fails, so does the test.
func (c *Cluster) Start(name string, role node.Role) *node.Env {
	c.t.Helper()
	self, err := c.File.Node(name)
	c.must(err)
	config := node.Config{
		Self: self, Cluster: c.File, Certs: certs.Beside(c.Path), FS: c.FS(name), Sockets: c.Sockets, Dir: Dir,
		Log: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
	}
	if c.Memos {
		config.Memo = memo.Path(config.Certs, name)
		c.t.Cleanup(func() { c.Stop(name); _ = memo.Drop(config.Memo) })
	}
	unsynchronised := c.Unsynchronised
	config.ClockSynchronised = func() bool { return unsynchronised == nil || !unsynchronised(name) }
	if !c.Unattended {
		config.Confirms = map[protocol.Topic]time.Duration{protocol.TopicLone: 0}
		if !c.DoubtsLogEnd {
			config.Confirms[protocol.TopicLogEnd] = 2 * time.Second // in which the nodes that run have answered
		}
	}
	if wrong := c.ClockError; wrong != nil {
		config.ClockError = func() time.Duration { return wrong(name) }
	}
	if stolen := c.Stolen; stolen != nil {
		config.Stolen = func() time.Duration { return stolen(name) }
	}
	if await := c.AwaitThaw; await != nil {
		config.Sleep = func(d time.Duration) { time.Sleep(d); await(name) }
	}
	ctx, cancel := context.WithCancel(context.Background())
	envs, done := make(chan *node.Env, 1), make(chan struct{})
	c.mu.Lock()
	c.running[name] = func() { cancel(); <-done }
	c.mu.Unlock()
	go func() {
		defer close(done)
		defer close(envs)
		err := node.Serve(ctx, config, func(ctx context.Context, env *node.Env) error {
			select {
			case envs <- env:
			default: // the role starts again after a quarantine, and nobody waits for that
			}
			return role(ctx, env)
		})
		if err != nil {
			c.t.Errorf("node failed: %v", err)
		}
	}()
	env := <-envs
	if env == nil {
		c.t.FailNow()
	}
	return env
}

// StartAll starts every node of a kind.
func (c *Cluster) StartAll(kind cluster.Role, role node.Role) []*node.Env {
	c.t.Helper()
	var envs []*node.Env
	for _, n := range c.File.WithRole(kind) {
		envs = append(envs, c.Start(n.Name, role))
	}
	return envs
}

// Stop ends a node, if it runs, and waits for its role to return.
func (c *Cluster) Stop(name string) {
	c.mu.Lock()
	stop := c.running[name]
	delete(c.running, name)
	c.mu.Unlock()
	if stop != nil {
		stop()
	}
}

// Dial returns the view of the named node, or of certs.Operator, without starting it.
func (c *Cluster) Dial(name string) *peers.Network {
	c.t.Helper()
	role := cluster.Operator
	if name != certs.Operator {
		self, err := c.File.Node(name)
		c.must(err)
		role = self.Role
	}
	identity, err := certs.Load(certs.Beside(c.Path), name, role)
	c.must(err)
	n := peers.New(c.File, name, identity).Over(c.Sockets)
	c.t.Cleanup(n.Close)
	return n
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
