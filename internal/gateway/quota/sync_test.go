package quota

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestTheKeysAreReadWhileTheLogSavesNoReport(t *testing.T) {
	if clocktest.Run(t, TestTheKeysAreReadWhileTheLogSavesNoReport) {
		return
	}
	c, m := nodetest.New(t, cluster.Shape{Gateways: 1}), NewMeter(cluster.NoQuota)
	m.countRefusal(m.teams[cluster.Anonymous])
	readings := make(chan struct{}, 1000)
	c.Start("sequencer-0", func(ctx context.Context, env *node.Env) error {
		protocol.ReportRefusals.HandleInline(env.Server, func(context.Context, *protocol.RefusalReport, func(*protocol.None, error)) {})
		protocol.Teams.Handle(env.Server, func(context.Context, *protocol.TeamsRequest) (*protocol.TeamsReply, error) {
			readings <- struct{}{}
			return &protocol.TeamsReply{Version: 1}, nil
		})
		<-ctx.Done()
		return nil
	})
	c.Start("gateway-0", func(ctx context.Context, env *node.Env) error { m.Run(ctx, env); return nil })
	for range 3 {
		select {
		case <-readings:
		case <-time.After(30 * time.Second):
			t.Fatal("the gateway does not read the teams, so its keys lapse")
		}
	}
}
