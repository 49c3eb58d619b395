package node_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func learn(t *testing.T, env *node.Env, log uint64) {
	t.Helper()
	if err := env.Learn(&protocol.Roster{Log: log}); err != nil {
		t.Fatal(err)
	}
}

func TestNodesOfDifferentLogsExchangeNothing(t *testing.T) {
	c := nodetest.New(t, cluster.Shape{})
	learn(t, c.Start("host-0-0", idle), 1)
	c.Stop("host-0-0")
	host, sequencer := c.Start("host-0-0", idle), c.Start("sequencer-0", idle)
	if err := host.Learn(&protocol.Roster{Log: 2}); !errors.Is(err, node.ErrOtherLog) {
		t.Errorf("after a restart, got %v", err)
	}
	// The sequencer begins its log while the host's call is open.
	protocol.Follow.Handle(sequencer.Server, func(context.Context, *protocol.FollowRequest) (*protocol.FollowReply, error) {
		return &protocol.FollowReply{}, sequencer.Learn(&protocol.Roster{Log: 2})
	})
	peer := c.Dial("host-0-0")
	peer.SetLog(1)
	for range 2 {
		if _, err := protocol.Follow.Call(t.Context(), peer.Leader().Peer, &protocol.FollowRequest{}); rpc.CodeOf(err) != rpc.OtherLog {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnotherNodesFolderIsRefused(t *testing.T) {
	c := nodetest.New(t, cluster.Shape{Groups: 2})
	env := c.Start("host-0-0", idle)
	learn(t, env, 1)
	c.Stop("host-0-0")
	other := *c.File
	other.ChainID++
	for want, config := range map[string]node.Config{
		"not of a sequencer":   {Self: c.File.Nodes[0], Cluster: c.File},
		"holds group 0, not 1": {Self: c.File.Nodes[2], Cluster: c.File},
		"another chain id":     {Self: env.Self, Cluster: &other},
	} {
		config.Certs, config.FS, config.Dir, config.Log = certs.Beside(c.Path), env.FS, env.Dir, env.Log
		if err := node.Serve(t.Context(), config, idle); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
