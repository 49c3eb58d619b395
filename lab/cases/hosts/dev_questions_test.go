//go:build slow

package hosts_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
)

// The test plays a host that has a question, and answers as "weft dev" does.
func TestADevNetworkAnswersAHostsQuestion(t *testing.T) {
	t.Parallel()
	const name = "host-0-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	n.Do(launch.Kill, name)
	self, err := n.File.Node(name)
	n.Must(err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	go confirm.Follow(ctx, n.ClusterFile, confirm.DevTopics...)
	config := node.Config{Self: self, Cluster: n.File, Certs: certs.Beside(n.ClusterFile), FS: vfs.NewMem(), Dir: "/node", Log: slog.New(slog.DiscardHandler)}
	answered := false
	n.Must(node.Serve(ctx, config, func(ctx context.Context, env *node.Env) error {
		select {
		case <-env.Ask(node.Question{Topic: protocol.TopicStoreSide, Unknown: "whether its store is of this log"}):
			answered = true
		case <-ctx.Done():
		}
		cancel()
		return nil
	}))
	if !answered {
		t.Error("nobody has answered the host")
	}
}
