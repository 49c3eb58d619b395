package sequencer

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// The log's version 1 has removed a gateway. A file from before that was given version 1 by hand.
func TestTheLogsListWinsOverAnotherOfItsVersion(t *testing.T) {
	g := newGroup(t, cluster.Shape{Sequencers: 3, Gateways: 2, Replicas: 2}, Run)
	if _, _, err := peers.AskLeader(t.Context(), g.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "gateway-1"}); err != nil {
		t.Fatal(err)
	}
	_, followers := g.roles()
	edited := *g.File
	edited.Version = 1
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	serve := func(file *cluster.File, name string, role node.Role) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		self, _ := file.Node(name)
		config := node.Config{Self: self, Cluster: file, Certs: certs.Beside(g.Path), FS: vfs.NewMem(), Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)}
		return node.Serve(ctx, config, role)
	}

	// This node has heard the edited list from one that was started with it.
	for name := range g.envs {
		g.Stop(name)
	}
	misled := g.Start("host-0-1", idle)
	if err := misled.Learn(&protocol.Roster{Version: 1, Nodes: edited.Nodes}); err != nil {
		t.Fatal(err)
	}
	for name := range g.envs {
		g.start(name)
	}
	g.eventually("the misled node drops the removed gateway", func() bool { return misled.Network.Member("gateway-1") == nil })

	g.ready(followers[0])
	g.ready(followers[1])
	g.Stop(followers[0])
	for name, role := range map[string]node.Role{followers[0]: Run, "host-0-0": idle} {
		if err := serve(&edited, name, role); err == nil || !strings.Contains(err.Error(), "out-of-date copy") {
			t.Errorf("%s, with that file and an empty disk: %v", name, err)
		}
	}
}
