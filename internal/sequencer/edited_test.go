package sequencer

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/relay"
)

// The log's version 1 has removed a gateway. A file from before that was given version 1 by hand.
func TestTheLogsListWinsOverAnotherOfItsVersion(t *testing.T) {
	if clocktest.Run(t, TestTheLogsListWinsOverAnotherOfItsVersion) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3, Gateways: 2, Replicas: 2}, Run)
	if _, _, err := peers.AskLeader(t.Context(), g.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "gateway-1"}); err != nil {
		t.Fatal(err)
	}
	_, followers := g.roles()
	edited := *g.File
	edited.Version = 1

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
		if err := g.serveOn(vfs.NewMem(), &edited, name, role); err == nil || !strings.Contains(err.Error(), "out-of-date copy") {
			t.Errorf("%s, with that file and an empty disk: %v", name, err)
		}
	}
}

func idle(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }

// serveOn runs a node with a file of its own until it fails.
func (g *group) serveOn(disk vfs.FS, file *cluster.File, name string, role node.Role) error {
	ctx, cancel := context.WithTimeout(g.t.Context(), patience)
	defer cancel()
	self, _ := file.Node(name)
	config := node.Config{Self: self, Cluster: file, Certs: certs.Beside(g.Path), Sockets: clocktest.Sockets(), FS: disk, Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)}
	return node.Serve(ctx, config, role)
}

func (g *group) fileWithout(name string) *cluster.File {
	edited := *g.File
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(n cluster.Node) bool { return n.Name == name })
	return &edited
}

func TestASequencerRefusesAFileThatLacksAVoter(t *testing.T) {
	if clocktest.Run(t, TestASequencerRefusesAFileThatLacksAVoter) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	_, followers := g.roles()
	g.checkAll()
	g.Stop(followers[0])
	if err := g.serveOn(g.FS(followers[0]), g.fileWithout(followers[1]), followers[0], Run); err == nil || !strings.Contains(err.Error(), followers[1]) {
		t.Errorf("with a file that lacks %s: %v", followers[1], err)
	}
	g.start(followers[0])
	g.submit(1)
	g.checkAll()
}

func TestANodeRefusesAFileThatLacksHistory(t *testing.T) {
	if clocktest.Run(t, TestANodeRefusesAFileThatLacksHistory) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3, Relays: 1, History: 1}, Run)
	_, followers := g.roles()
	if err := g.Start("relay-0", idle).AwaitLog(t.Context()); err != nil {
		t.Fatal(err)
	}
	for name, start := range map[string]struct {
		disk vfs.FS
		role node.Role
	}{"relay-0": {g.FS("relay-0"), idle}, followers[0]: {vfs.NewMem(), Run}} {
		g.Stop(name)
		if err := g.serveOn(start.disk, g.fileWithout("history-0"), name, start.role); err == nil || !strings.Contains(err.Error(), "history-0") {
			t.Errorf("%s, with a file that lacks history-0: %v", name, err)
		}
	}
}

func TestStatusNamesAVoterThatANewVersionOfTheFileLacks(t *testing.T) {
	if clocktest.Run(t, TestStatusNamesAVoterThatANewVersionOfTheFileLacks) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	leader, followers := g.roles()
	g.checkAll()
	g.Stop(followers[1])
	for _, name := range []string{leader, followers[0]} {
		if err := g.envs[name].Learn(&protocol.Roster{Version: 1, Nodes: g.fileWithout(followers[1]).Nodes}); err != nil {
			t.Fatal(err)
		}
	}
	g.eventually("status names the voter", func() bool {
		return slices.ContainsFunc(health.NewMonitor(g.operator).Look().Problems, func(p health.Problem) bool {
			return p.Severe && strings.Contains(p.Text, followers[1]+" still counts")
		})
	})
}

func TestAWipedRelayRefusesAFileThatLacksHistory(t *testing.T) {
	if clocktest.Run(t, TestAWipedRelayRefusesAFileThatLacksHistory) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Relays: 1, History: 1}, Run)
	g.submit(1)
	if err := g.serveOn(vfs.NewMem(), g.fileWithout("history-0"), "relay-0", relay.Run); err == nil || !strings.Contains(err.Error(), "history-0") {
		t.Errorf("with a file that lacks history-0, it ends with: %v", err)
	}
}
