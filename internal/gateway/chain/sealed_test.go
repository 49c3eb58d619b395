package chain_test

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/known"
)

func TestASearchOfAGroupThatIsDownTakesFromHistoryWhatThatHasSealed(t *testing.T) {
	known.Bug(t, 529).FailsWith(`it rebuilt \d+ entries`)
	if clocktest.Run(t, TestASearchOfAGroupThatIsDownTakesFromHistoryWhatThatHasSealed) {
		return
	}
	const sealed, last = 390, 400
	c := nodetest.New(t, cluster.Shape{Gateways: 1, History: 1})
	g := stalledGroupIn(t, c, 0)
	history := c.Start("history-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }).Server
	protocol.Sealed.Handle(history, func(context.Context, *protocol.None) (*protocol.SealedReply, error) {
		return &protocol.SealedReply{Confirmed: true, Block: 1, Position: sealed}, nil
	})
	protocol.Logs.Handle(history, func(_ context.Context, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
		if request.Last > sealed {
			return &protocol.LogsReply{Next: sealed + 1}, nil
		}
		return new(protocol.LogsReply), nil
	})
	ctx, cancel := context.WithTimeout(chain.WithProgress(t.Context(), func() { g.rebuilt.Add(1) }), 3*time.Minute)
	defer cancel()
	if events, err := g.reader.Events(ctx, protocol.Filter{Addresses: []common.Address{{2}}}, 1, last); err != nil || len(events) > 0 {
		t.Fatal(events, err)
	}
	if rebuilt := g.rebuilt.Load(); rebuilt > last/2 {
		t.Errorf("it rebuilt %d entries", rebuilt)
	}
}
