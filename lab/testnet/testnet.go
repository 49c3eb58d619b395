// Package testnet runs a network of real processes for one test, with the means to break it and to be its client and its operator.
//
//	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 2}}, testnet.WithLinks)
//	mend := n.Links.Part(n.Role(cluster.Lane), n.Role(cluster.Host))
//	n.Client(0).Call("eth_sendRawTransactionSync", testnet.Call(contract, nil))
//
// A step that goes wrong while a test sets its scene ends the test. Methods named Try return the error instead.
// Everything that is started here ends with the test. The tests that use it are in lab/cases.
// A program that is no test, such as lab/promises, uses Launch, Links and ServeIfNode.
package testnet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/lab/keep"
)

// Patience bounds the waits that are not what a test is about.
const Patience = time.Minute

// A Net is a running network. After Stop, Launch makes it another.
type Net struct {
	*devnet.Network
	T        *testing.T
	Dir      string
	Operator *peers.Network    // calls nodes with the operator's certificate
	Links    *Links            // nil without WithLinks
	Ports    ports.Reservation // keeps ports from other tests' networks, until the next Launch
	Crashes  atomic.Int64      // how often a node has ended by itself

	Binary     func() string // the path of weft, which is built at the first call
	nodes      string        // the program that the nodes run
	mayExit    func(launch.Process) bool
	machines   map[string]*exec.Cmd // only in a network from Init
	deaths     io.Writer            // the input of lab/promises, during UnderLoad
	unattended bool
}

// An Option is a way in which a network differs from that of weft dev.
type Option func(*Net)

// WithLinks runs every link between nodes through Net.Links.
func WithLinks(n *Net) {
	var err error
	n.nodes, err = devnet.BuildLab(n.T.Context(), n.T.TempDir())
	n.Must(err)
	n.Links, err = NewLinks()
	n.Must(err)
	n.T.Cleanup(n.Links.Close)
}

// Distant is WithLinks, and delays each way of the connections that one node makes.
func Distant(name string, delay time.Duration) Option {
	return func(n *Net) {
		WithLinks(n)
		n.Links.Delay(name, delay)
	}
}

// Unattended leaves the question of a lone sequencer whose machine has restarted to the test. Otherwise that gets a yes, as under weft dev.
func Unattended(n *Net) { n.unattended = true }

// NodesMayExit is for tests that damage nodes or give them cause to stop. Otherwise a node that ends by itself fails the test.
func NodesMayExit(n *Net) { n.mayExit = func(launch.Process) bool { return true } }

// NodesMayExitWith excuses only a node whose last line has some words.
func NodesMayExitWith(words string) Option {
	return func(n *Net) {
		n.mayExit = func(p launch.Process) bool { return strings.Contains(p.LogTail(1), words) }
	}
}

func newNet(t *testing.T) *Net {
	keep.IfFailed(t)
	n := &Net{T: t}
	t.Cleanup(n.Ports.Release)
	n.Binary = sync.OnceValue(func() string {
		path, err := devnet.Build(t.Context(), t.TempDir())
		n.Must(err)
		return path
	})
	return n
}

// Start launches a dev network, in a folder of the test's unless the config names one, and waits until every node is ready.
func Start(t *testing.T, config devnet.Config, options ...Option) *Net {
	t.Helper()
	n := newNet(t)
	for _, option := range options {
		option(n)
	}
	if n.nodes = cmp.Or(n.nodes, config.Binary); n.nodes == "" {
		n.nodes = n.Binary()
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	n.Launch(config)
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	n.Must(n.WaitReady(ctx, launch.All))
	return n
}

// Launch is weft dev without its wait.
func (n *Net) Launch(config devnet.Config) {
	n.T.Helper()
	config.Binary = n.nodes
	var reported atomic.Int64
	config.OnCrash = func(p launch.Process) {
		if n.Crashes.Add(1); (n.mayExit == nil || !n.mayExit(p)) && reported.Add(1) <= 3 {
			n.T.Errorf("%s crashed (%s):\n%s", p.Name, p.Exit, p.LogTail(30))
		}
	}
	n.Ports.Release()
	network, err := Launch(config, n.Links)
	n.Must(err)
	n.T.Cleanup(func() {
		if n.T.Failed() && n.Network == network {
			n.describe()
		}
		_, _ = network.Do(context.Background(), launch.Kill, launch.All) // a node whose disk hangs would not stop gently
		network.Stop()
	})
	if !n.unattended && len(network.File.WithRole(cluster.Sequencer)) == 1 {
		go confirm.Follow(n.T.Context(), network.ClusterFile, protocol.TopicLone)
	}
	n.Network, n.Dir = network, config.Dir
	n.Operator = n.Dial()
}

// Stop ends every process. It keeps their ports, which a backup or the log's list of nodes may name.
func (n *Net) Stop() {
	n.Network.Stop()
	if file, err := cluster.Load(n.ClusterFile); err == nil { // a test may have damaged it
		for _, member := range file.Nodes {
			n.Ports.Keep(member)
		}
	}
}

// describe logs why nodes are not ready.
func (n *Net) describe() {
	processes, _ := n.Network.Do(context.Background(), launch.Status, launch.All)
	for _, p := range processes {
		if why := WhyNotReady(p.Ops); why != "" {
			n.T.Logf("  %-12s %s: %.200s", p.Name, p.State, why)
		}
	}
}

// Dial returns an operator who goes by the cluster file as it is now.
func (n *Net) Dial() *peers.Network {
	n.T.Helper()
	operator, err := node.Dial(n.ClusterFile)
	n.Must(err)
	n.T.Cleanup(operator.Close)
	return operator
}

// Editor returns what "weft node" changes the list of nodes with.
func (n *Net) Editor() *membership.Editor {
	n.T.Helper()
	editor, err := membership.Open(n.T.Context(), n.ClusterFile, io.Discard)
	n.Must(err)
	n.T.Cleanup(editor.Close)
	return editor
}

// Must ends the test if a step of its setting has failed.
func (n *Net) Must(err error) {
	n.T.Helper()
	if err != nil {
		n.T.Fatalf("setting up: %v", err)
	}
}

// Do acts on some targets, as weft dev's subcommands do. In a network from Init, the target is one node's name.
func (n *Net) Do(action launch.Action, targets ...string) []launch.Process {
	n.T.Helper()
	control := n.Control
	if n.machines != nil {
		var err error
		control, err = launch.Attach(filepath.Join(n.Dir, n.Node(targets[0]).Machine()))
		n.Must(err)
	}
	began := time.Now()
	processes, err := control.Do(context.Background(), action, strings.Join(targets, ","))
	n.Must(err)
	if n.deaths != nil && (action == launch.Kill || action == launch.Wipe) {
		for _, p := range processes {
			fmt.Fprintln(n.deaths, "killed", p.Name, began.UnixNano(), time.Now().UnixNano()) // a load with a -duration does not read it
		}
	}
	return processes
}

// Restart gives some nodes a cold start, so that they answer from their disks.
func (n *Net) Restart(target string) {
	n.T.Helper()
	n.StartAfter(launch.Kill, target)
	n.AwaitReady(target)
}

// StartAfter kills or wipes some targets, and starts them again without waiting.
func (n *Net) StartAfter(action launch.Action, targets ...string) {
	n.T.Helper()
	n.Do(action, targets...)
	n.Do(launch.Start, targets...)
}

// LoadFile returns the cluster file as it is now.
func (n *Net) LoadFile() *cluster.File {
	n.T.Helper()
	file, err := cluster.Load(n.ClusterFile)
	n.Must(err)
	return file
}

// AwaitReady waits until every running node of a target is ready. One that has crashed ends the test.
func (n *Net) AwaitReady(target string) {
	n.T.Helper()
	if n.machines != nil {
		n.Until(target+" is ready", func() bool { return WhyNotReady(n.Node(target).Ops) == "" })
		return
	}
	ctx, cancel := context.WithTimeout(n.T.Context(), Patience)
	defer cancel()
	n.Must(n.WaitReady(ctx, target))
}

// Process returns a node's process, which may have ended.
func (n *Net) Process(name string) launch.Process {
	n.T.Helper()
	return n.Do(launch.Status, name)[0]
}

// Node returns what File says of a node.
func (n *Net) Node(name string) cluster.Node {
	n.T.Helper()
	found, err := n.File.Node(name)
	n.Must(err)
	return found
}

// Role returns the names of File's nodes of a role.
func (n *Net) Role(role cluster.Role) (names []string) {
	for _, member := range n.File.WithRole(role) {
		names = append(names, member.Name)
	}
	return names
}

// Hosts returns the names of File's hosts of a group.
func (n *Net) Hosts(g entry.Group) []string {
	return slices.DeleteFunc(n.Role(cluster.Host), func(name string) bool { return n.Node(name).Group != g })
}

// Log returns what a node has logged, in all its starts.
func (n *Net) Log(name string) string {
	text, _ := os.ReadFile(n.Process(name).Log)
	return string(text)
}

// Within reports whether something comes to hold in time.
func Within(limit time.Duration, holds func() bool) bool {
	return poll(limit, 50*time.Millisecond, holds)
}

func poll(limit, every time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(every) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// Until waits for something that the test needs.
func (n *Net) Until(what string, holds func() bool) {
	n.T.Helper()
	if !Within(Patience, holds) {
		n.T.Fatalf("setting up: waited in vain until %s", what)
	}
}
