package handover

import (
	"context"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

// A stand-in for each follower gives the time of its probe, and answers the leader's probe or does not.
func TestALeaderYieldsOnlyToOneThatIsFarQuicker(t *testing.T) {
	if clocktest.Run(t, TestALeaderYieldsOnlyToOneThatIsFarQuicker) {
		return
	}
	for _, test := range []struct {
		name           string
		theirs         time.Duration // 0 if they decline
		echoes, yields bool
	}{
		{"its own probe is lost", time.Millisecond, false, true},
		{"its own probe is slow, and so are theirs", 400 * time.Millisecond, true, false},
		{"they decline", 0, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := nodetest.New(t, cluster.Shape{Sequencers: 3})
			for _, name := range []string{"sequencer-1", "sequencer-2"} {
				c.Start(name, func(ctx context.Context, env *node.Env) error {
					protocol.TimeLinks.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.TimeLinksReply, error) {
						if test.theirs == 0 {
							return nil, rpc.Errorf(rpc.NotReady, "declined")
						}
						return &protocol.TimeLinksReply{Micros: test.theirs.Microseconds()}, nil
					})
					protocol.Echo.HandleInline(env.Server, func(_ context.Context, _ *protocol.EchoRequest, reply func(*protocol.None, error)) {
						if test.echoes {
							time.AfterFunc(slowEcho+slowEcho/2, func() { reply(&protocol.None{}, nil) })
						}
					})
					env.SetReady()
					<-ctx.Done()
					return nil
				})
			}
			network := c.Dial("sequencer-0")
			others := network.Others(network.WithRole(cluster.Sequencer))
			for _, m := range others {
				for { // until it serves
					if _, err := protocol.TimeLinks.Call(t.Context(), m.Peer, &protocol.None{}); err == nil || strings.Contains(err.Error(), "declined") {
						break
					}
					time.Sleep(10 * time.Millisecond)
				}
			}
			view := linkView{others: others, heirs: others, needed: 1}
			if view.echoesPromptly(t.Context()) {
				t.Error("the echoes count as prompt")
			}
			if heir, _ := view.compare(t.Context()); (heir != nil) != test.yields {
				t.Errorf("the heir is %v", heir)
			}
		})
	}
}
