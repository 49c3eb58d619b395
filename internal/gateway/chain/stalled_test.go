package chain_test

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestEventsDoNotWaitForAGroupThatAnswersOnlyPings(t *testing.T) {
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	protocol.Share.Handle(c.Start("sequencer-0", idle).Server, func(_ context.Context, request *protocol.ShareRequest) (*protocol.ShareReply, error) {
		return &protocol.ShareReply{Through: request.Last}, nil
	})
	protocol.Logs.Handle(c.Start("host-0-0", idle).Server, func(ctx context.Context, _ *protocol.LogsRequest) (*protocol.LogsReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reader := chain.New(c.Dial("gateway-0"), share.NewWork(8))
	for range 20 { // more than the client may have open at one group
		if _, err := reader.Events(ctx, protocol.Filter{}, 1, 5); err != nil {
			t.Fatal(err)
		}
	}
}
