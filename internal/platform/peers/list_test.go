package peers

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestAnOpenQuestionReachesNodesThatAreListedLater(t *testing.T) {
	if clocktest.Run(t, TestAnOpenQuestionReachesNodesThatAreListedLater) {
		return
	}
	lists := map[cluster.Role]func(*Network) []*Member{
		cluster.Host: func(n *Network) []*Member { return n.Hosts(0) }, cluster.Relay: (*Network).Relays, cluster.History: (*Network).History,
	}
	for role, members := range lists {
		for fault, behave := range map[string]behaviour{"dead": nil, "hung": hangs} {
			for _, change := range []string{"added", "replaced"} {
				t.Run(string(role)+" "+fault+" "+change, func(t *testing.T) {
					t.Parallel()
					n := start(t, role, behave, answers)
					old, next := n.Member("node0").Node, n.Member("node1").Node
					next.Group = 0
					n.SetNodes([]cluster.Node{old})

					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
					defer cancel()
					ofOne := make(chan error, 1)
					Go(ctx, []*Member{n.Member("node0")}, protocol.Latest, &protocol.None{}, time.Millisecond, func(_ *protocol.Head, err error) { ofOne <- err })
					head, err := rpc.Wait(ctx, func(done func(*protocol.Head, error)) {
						Go(ctx, members(n), protocol.Latest, &protocol.None{}, time.Millisecond, done)
						if change == "added" {
							n.SetNodes([]cluster.Node{old, next})
						} else {
							n.SetNodes([]cluster.Node{next})
						}
					})
					if err != nil || head.Seq != 1 {
						t.Errorf("got %+v, %v", head, err)
					}
					if cancel(); <-ofOne == nil {
						t.Error("a question to one node was answered by another")
					}
				})
			}
		}
	}
}
