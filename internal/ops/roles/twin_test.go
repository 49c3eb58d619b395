package roles_test

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/gateway"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/internal/platform/wait"
)

func TestAGatewayThatRunsTwiceIsNotReadyTwice(t *testing.T) {
	if clocktest.Run(t, TestAGatewayThatRunsTwiceIsNotReadyTwice) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Gateways: 1})
	var ports ports.Reservation
	defer ports.Release()
	clone := []cluster.Node{{Name: "gateway-0", Role: cluster.Gateway}} // on one machine it needs other ports
	if err := ports.Assign(clone); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var why atomic.Value
	config := node.Config{Self: clone[0], Cluster: c.File, Certs: certs.Beside(c.Path), Sockets: clocktest.Sockets(), FS: vfs.NewMem(), Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)}
	err := node.Serve(ctx, config, func(ctx context.Context, env *node.Env) error {
		go func() {
			for wait.For(ctx, 10*time.Millisecond) {
				if now := env.NotReady(); strings.Contains(now, "another process") {
					why.Store(now)
					cancel()
				}
			}
		}()
		return gateway.Run(ctx, env)
	})
	if err != nil || why.Load() == nil {
		t.Errorf("the second process did not notice the first (%v)", err)
	}
}
