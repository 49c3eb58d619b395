package node_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestAFileThatReusesAVersionIsRefused(t *testing.T) {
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
		config := node.Config{Self: self, Cluster: &file, Certs: certs.Beside(c.Path), FS: c.FS(name), Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)}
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
	c := nodetest.New(t, cluster.Shape{Gateways: 2})
	c.File.Version = 1
	rest := slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == "gateway-1" })
	env := c.Start("sequencer-0", idle)
	err := env.Learn(&protocol.Roster{Log: 1, Version: 1, Nodes: rest})
	if roster, _ := env.Roster(); err == nil && len(roster.Nodes) != len(rest) {
		t.Error("it has heard the log's list, and keeps the removed gateway on its own")
	}
}
