package node_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestAFileThatReusesAVersionIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAFileThatReusesAVersionIsRefused) {
		return
	}
	const name = "sequencer-0"
	c := nodetest.New(t, cluster.Shape{Gateways: 2})
	rest := slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == "gateway-1" })
	if err := c.Start(name, idle).Learn(&protocol.Roster{Log: 1, Version: 1, Nodes: rest}); err != nil {
		t.Fatal(err)
	}
	c.Stop(name)
	start := func(nodes []cluster.Node) error {
		file := *c.File
		file.Version, file.Nodes = 1, nodes
		self, _ := file.Node(name)
		config := node.Config{Self: self, Cluster: &file, Certs: certs.Beside(c.Path), Sockets: clocktest.Sockets(), FS: c.FS(name), Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)}
		return node.Serve(t.Context(), config, func(context.Context, *node.Env) error { return nil })
	}
	if err := start(c.File.Nodes); err == nil || !strings.Contains(err.Error(), "out-of-date copy") {
		t.Errorf("with the removed gateway back on the list: %v", err)
	}
	if err := start(rest); err != nil {
		t.Errorf("with the log's own list: %v", err)
	}
}

// An empty folder has no list to compare the file with, and the log's list is then no newer than the file's.
func TestAnEmptyFolderDoesNotKeepAFileThatReusesAVersion(t *testing.T) {
	if clocktest.Run(t, TestAnEmptyFolderDoesNotKeepAFileThatReusesAVersion) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 2})
	c.File.Version = 1
	rest := slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == "gateway-1" })
	env := c.Start("sequencer-0", idle)
	err := env.Learn(&protocol.Roster{Log: 1, Version: 1, Nodes: rest})
	if roster, _ := env.Roster(); err == nil && len(roster.Nodes) != len(rest) {
		t.Error("it has heard the log's list, and keeps the removed gateway on its own")
	}
}

// The host has asked while it was one version behind, and hears the log's list elsewhere before the answer comes.
func TestALateAnswerDoesNotReplaceTheListOfItsVersion(t *testing.T) {
	if clocktest.Run(t, TestALateAnswerDoesNotReplaceTheListOfItsVersion) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Relays: 1, Gateways: 2})
	rest := slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == "gateway-1" })
	self, _ := c.File.Node("relay-0")
	identity, err := certs.Load(certs.Beside(c.Path), self.Name, self.Role)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := node.Listen(c.Sockets, self.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	asked, answer, askedAgain := make(chan struct{}), make(chan struct{}), make(chan struct{})
	noteAsked, noteAskedAgain := sync.OnceFunc(func() { close(asked) }), sync.OnceFunc(func() { close(askedAgain) })
	relay := &rpc.Server{Terms: c.Dial(self.Name).Terms(self)}
	relay.SetMembers(c.File.Nodes)
	protocol.WatchRoster.Handle(relay, func(ctx context.Context, known *protocol.Roster) (*protocol.Roster, error) {
		if known.Version > 0 {
			if known.Log != 0 { // SeekRoster asks without it
				noteAskedAgain()
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		noteAsked()
		<-answer
		return &protocol.Roster{Log: 1, Version: 1, Nodes: c.File.Nodes}, nil
	})
	go relay.Serve(t.Context(), listener, identity)
	var leaderAsked atomic.Bool
	protocol.LatestRoster.Handle(c.Start("sequencer-0", idle).Server, func(context.Context, *protocol.None) (*protocol.Roster, error) {
		leaderAsked.Store(true)
		return nil, rpc.Errorf(rpc.Invalid, "the leader is of no help")
	})

	host := c.Start("host-0-0", idle)
	<-asked
	err = host.Learn(&protocol.Roster{Log: 1, Version: 1, Nodes: rest})
	if close(answer); err != nil {
		t.Fatal(err)
	}
	<-askedAgain
	if host.Network.Member("gateway-1") != nil {
		t.Error("the removed gateway is back")
	}
	if !leaderAsked.Load() {
		t.Error("it has seen two lists of one version, and has not asked the leader")
	}
}
