package host

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
)

func TestOtherAnswersDoNotKeepAHungReplayAlive(t *testing.T) {
	if clocktest.Run(t, TestOtherAnswersDoNotKeepAHungReplayAlive) {
		return
	}
	if testing.Short() {
		t.Skip("it waits for a time-out")
	}
	t.Parallel()
	c := nodetest.New(t, cluster.Shape{History: 2})
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	env := c.Start("host-0-0", idle)
	nodes := env.Network.History()
	hung, sound := c.Start(nodes[0].Name, idle), c.Start(nodes[1].Name, idle)
	protocol.Replay.Handle(hung.Server, func(ctx context.Context, _ *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	protocol.Code.Handle(hung.Server, func(context.Context, *protocol.CodeRequest) (*protocol.CodeReply, error) {
		code := make([]byte, 16<<10)
		rand.Read(code)
		return &protocol.CodeReply{Code: code}, nil
	})
	protocol.Replay.Handle(sound.Server, func(context.Context, *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
		return &protocol.OutcomesReply{Through: 1, Stored: 1}, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 6*replayTimeout)
	defer cancel()
	go func() {
		for wait.For(ctx, time.Second) {
			protocol.Code.Go(nodes[0].Peer, new(protocol.CodeRequest), func(*protocol.CodeReply, error) {})
		}
	}()
	if _, err := new(replayer).next(ctx, env, 0); err != nil {
		t.Error(err)
	}
}
