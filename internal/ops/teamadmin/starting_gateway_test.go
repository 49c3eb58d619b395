package teamadmin_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
)

// The gateway's pool has found the leader, and its meter has not.
func TestAStartingGatewayAdmitsNothingBeforeItHasReadTheTeams(t *testing.T) {
	if clocktest.Run(t, TestAStartingGatewayAdmitsNothingBeforeItHasReadTheTeams) {
		return
	}
	n := start(t)
	n.change(protocol.TeamChange{Name: cluster.Anonymous, GasPerSecond: new(int64(0))})
	n.Stop("gateway-1")
	answer := make(chan error, 1)
	n.Start("gateway-1", func(ctx context.Context, env *node.Env) error {
		meter := quota.NewMeter(env.Cluster.AnonymousQuota())
		pipeline := submit.New(ctx, env, dryrun.New(env.Network, env.Cluster.ChainID), meter)
		go func() {
			_, err := pipeline.Send(identity.With(ctx, "192.0.2.1"), sign(newSender(), 0, nil, setter))
			answer <- err
		}()
		time.Sleep(2 * time.Second)
		meter.Run(ctx, env)
		return nil
	})
	if err := <-answer; err == nil || !strings.Contains(err.Error(), "quota exceeded") {
		t.Errorf("a wallet whose quota is 0 got %v", err)
	}
}
