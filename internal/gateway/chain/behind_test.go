package chain

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

// Three relays have pruned the block. Two are behind: they answer pings, and hold the question until they have caught up.
func TestAnOldBlockDoesNotWaitForRelaysThatAreBehind(t *testing.T) {
	if clocktest.Run(t, TestAnOldBlockDoesNotWaitForRelaysThatAreBehind) {
		return
	}
	nodes := nodetest.New(t, cluster.Shape{Gateways: 1, Sequencers: 5, History: 1})
	serve := func(ctx context.Context, env *node.Env) error {
		protocol.Block.Handle(env.Server, func(context.Context, *protocol.BlockRequest) (*protocol.BlockReply, error) {
			switch name := env.Self.Name; {
			case env.Self.Role == cluster.History:
				return &protocol.BlockReply{}, nil
			case name == "sequencer-3" || name == "sequencer-4":
				<-ctx.Done()
			}
			return nil, rpc.Errorf(rpc.Pruned, "ask history")
		})
		<-ctx.Done()
		return nil
	}
	nodes.StartAll(cluster.Sequencer, serve)
	nodes.StartAll(cluster.History, serve)
	c := New(nodes.Dial("gateway-0"), share.NewWork(1))
	quickest := time.Hour
	for range 3 {
		began := time.Now()
		if _, err := c.blockAt(t.Context(), &protocol.BlockRequest{Number: 1}); err != nil {
			t.Fatal(err)
		}
		quickest = min(quickest, time.Since(began))
	}
	if quickest >= slowPatience {
		t.Errorf("the block came from history after %v at best", quickest)
	}
}

// Relays prune at slightly different times. While history is down, the one that still has a block must be found.
func TestABlockThatOneRelayHasPrunedComesFromAnotherWhileHistoryIsDown(t *testing.T) {
	if clocktest.Run(t, TestABlockThatOneRelayHasPrunedComesFromAnotherWhileHistoryIsDown) {
		return
	}
	for _, keeper := range []string{"sequencer-0", "sequencer-1", "sequencer-2"} {
		nodes := nodetest.New(t, cluster.Shape{Gateways: 1, Sequencers: 3, History: 1})
		nodes.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
			protocol.Block.Handle(env.Server, func(context.Context, *protocol.BlockRequest) (*protocol.BlockReply, error) {
				if env.Self.Name == keeper {
					return &protocol.BlockReply{Number: 1}, nil
				}
				return nil, rpc.Errorf(rpc.Pruned, "ask history")
			})
			<-ctx.Done()
			return nil
		})
		c := New(nodes.Dial("gateway-0"), share.NewWork(1))
		var err error
		for range 5 { // the keeper may still be starting
			if _, err = c.blockAt(t.Context(), &protocol.BlockRequest{Number: 1}); err == nil {
				break
			}
		}
		if err != nil {
			t.Errorf("with the block at %s: %v", keeper, err)
		}
	}
}
