package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestAHostHearsTheLeaderThroughARelayOnlyWhileThereIsNoDoubt(t *testing.T) {
	if clocktest.Run(t, TestAHostHearsTheLeaderThroughARelayOnlyWhileThereIsNoDoubt) {
		return
	}
	const toHost, toRelay = 1, 2 // as the head's Block
	for name, doubt := range map[string]func(*nodetest.Cluster, *atomic.Pointer[protocol.Head]){
		"the relay stops": func(c *nodetest.Cluster, _ *atomic.Pointer[protocol.Head]) { c.Stop("relay-0") },
		"another leader": func(_ *nodetest.Cluster, h *atomic.Pointer[protocol.Head]) {
			h.Store(&protocol.Head{Seq: 9, Tenure: 2})
		},
		"the log has gone back": func(_ *nodetest.Cluster, h *atomic.Pointer[protocol.Head]) {
			h.Store(&protocol.Head{Seq: 4, Tenure: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, first := nodetest.New(t, cluster.Shape{Relays: 1, Sequencers: 3}), protocol.Head{Seq: 5, Tenure: 1}
			var end atomic.Pointer[protocol.Head]
			end.Store(&first)
			leader := c.Start("sequencer-0", idle)
			protocol.Latest.Handle(leader.Server, func(ctx context.Context, _ *protocol.None) (*protocol.Head, error) {
				head := *end.Load()
				if head.Block = toHost; rpc.CallerRole(ctx) == cluster.Relay {
					head.Block = toRelay
				}
				return &head, nil
			})
			learn(t, leader, 1)
			for _, other := range []string{"relay-0", "sequencer-1", "sequencer-2"} {
				learn(t, c.Start(other, idle), 1)
			}
			taken := make(chan protocol.Head, 1000)
			c.Start("host-0-0", func(ctx context.Context, env *node.Env) error {
				if err := env.AwaitLog(ctx); err != nil {
					return err
				}
				env.Network.Reach(first.Proof())
				new(node.Lag).Watch(ctx, env, func(head *protocol.Head) bool {
					if _, sequencers := env.Network.RelaysByRole(); head.Block == toRelay && sequencers[2].Name != "sequencer-0" {
						t.Error("the host would turn to the leader before a follower")
					}
					taken <- *head
					return true
				})
				return ctx.Err()
			})
			await := func(way uint64) {
				for deadline := time.After(time.Minute); ; {
					select {
					case head := <-taken:
						if head.Block == toRelay && head.Seq != first.Seq {
							t.Fatalf("the host took a head whose leader has not seen its proof: %+v", head)
						} else if head.Block == way {
							return
						}
					case <-deadline:
						t.Fatalf("no head came by way %d", way)
					}
				}
			}
			await(toRelay)
			doubt(c, &end)
			await(toHost)
		})
	}
}
