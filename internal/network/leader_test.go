package network_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/cluster"
	"weft.dev/weft/internal/network"
	"weft.dev/weft/internal/node"
	"weft.dev/weft/internal/node/nodetest"
	"weft.dev/weft/internal/protocol"
	"weft.dev/weft/internal/wire"
)

func TestSilentLeaderIsAskedOnceAndLeftForTheNext(t *testing.T) {
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	envs := c.StartAll(cluster.Sequencer, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	var silentCalls, refusals atomic.Int32
	for i, env := range envs {
		protocol.Latest.HandleInline(env.Server, func(_ context.Context, _ *protocol.None, reply func(*protocol.Head, error)) {
			switch {
			case i == 0:
				silentCalls.Add(1)
			case i == 2 && refusals.Add(1) > 30: // an election takes a while
				reply(&protocol.Head{Seq: 7}, nil)
			default:
				reply(nil, wire.Errorf(wire.NotLeader, "not me"))
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	head, doubt, err := network.AskLeader(ctx, c.Dial("gateway-0"), protocol.Latest, &protocol.None{})
	if err != nil || head.Seq != 7 || !doubt || silentCalls.Load() != 1 {
		t.Errorf("got %v, %v, doubt %v, after %d calls to the silent one", head, err, doubt, silentCalls.Load())
	}
}
