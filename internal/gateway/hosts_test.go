package gateway_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func awaitReason(t *testing.T, env *node.Env, words string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if why := env.NotReady(); (why == "") == (words == "") && strings.Contains(why, words) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s says %q, not %q", env.Self.Name, why, words)
		}
	}
}

func staysReady(t *testing.T, env *node.Env) {
	t.Helper()
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if why := env.NotReady(); strings.Contains(why, "no host") {
			t.Fatalf("with one group down, %s says %q", env.Self.Name, why)
		}
	}
}

func TestAGatewayIsReadyWhileAnyHostAnswers(t *testing.T) {
	if clocktest.Run(t, TestAGatewayIsReadyWhileAnyHostAnswers) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1})
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	gateway := c.Start("gateway-0", roles.Run)
	awaitReason(t, gateway, "")
	c.Stop("host-0-0")
	staysReady(t, gateway)
	c.Stop("host-1-0")
	awaitReason(t, gateway, "no host answers")
	c.Start("host-0-0", roles.Run)
	awaitReason(t, gateway, "")
}

func TestAGatewayTellsBeingCutOffFromTheOnlyGroupBeingDown(t *testing.T) {
	if clocktest.Run(t, TestAGatewayTellsBeingCutOffFromTheOnlyGroupBeingDown) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 1, Gateways: 2})
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	other := c.Start("gateway-0", roles.Run)
	cutOff := c.Start("gateway-1", runWithoutHosts)
	awaitReason(t, cutOff, "no host answers")
	c.Stop("host-0-0")
	awaitReason(t, cutOff, "")
	staysReady(t, other)
}

func runWithoutHosts(ctx context.Context, env *node.Env) error {
	if err := env.AwaitLog(ctx); err != nil {
		return err
	}
	nodes := slices.Clone(env.Cluster.Nodes)
	for i := range nodes {
		if nodes[i].Role == cluster.Host {
			nodes[i].Addr = "127.0.0.1:1"
		}
	}
	env.Network.SetNodes(nodes)
	return roles.Run(ctx, env)
}

func TestTheOnlyGatewayTellsThatItIsCutOffFromTheOnlyGroup(t *testing.T) {
	if clocktest.Run(t, TestTheOnlyGatewayTellsThatItIsCutOffFromTheOnlyGroup) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 1, Gateways: 1})
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	cutOff := c.Start("gateway-0", runWithoutHosts)
	awaitReason(t, cutOff, "no host answers")
	c.Stop("host-0-0")
	awaitReason(t, cutOff, "")
}

func TestAGatewayThatHasNeverReachedAHostIsNotReady(t *testing.T) {
	if clocktest.Run(t, TestAGatewayThatHasNeverReachedAHostIsNotReady) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1})
	c.StartAll(cluster.Sequencer, roles.Run)
	for gateway := c.Start("gateway-0", roles.Run); !strings.Contains(gateway.NotReady(), "no host"); time.Sleep(20 * time.Millisecond) {
		if gateway.NotReady() == "" {
			t.Fatal("it is ready, though no host runs")
		}
	}
}
