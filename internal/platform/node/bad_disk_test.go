package node_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestABadDiskKeepsOnlyASequencerFromANewList(t *testing.T) {
	if clocktest.Run(t, TestABadDiskKeepsOnlyASequencerFromANewList) {
		return
	}
	for name, test := range map[string]struct {
		node         string
		hangs, takes bool
	}{
		"a gateway's is full":   {"gateway-0", false, true},
		"a host's hangs":        {"host-0-0", true, true},
		"a sequencer's is full": {"sequencer-0", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := nodetest.New(t, cluster.Shape{Gateways: 2})
			var bad atomic.Bool
			mended := make(chan struct{})
			c.SetFS(test.node, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if !bad.Load() || op.Kind != errorfs.OpCreate || !strings.Contains(op.Path, "label") {
					return nil
				} else if !test.hangs {
					return syscall.ENOSPC
				}
				<-mended
				return nil
			})))
			env := c.Start(test.node, idle)
			learn(t, env, 1)
			bad.Store(true)
			rest := slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == "gateway-1" })
			for _, r := range []protocol.Roster{{Version: 1, Nodes: c.File.Nodes}, {Version: 2, Nodes: rest}} {
				if err := env.Learn(&r); (err == nil) != test.takes {
					t.Errorf("version %d: %v", r.Version, err)
				}
			}
			if gone := env.Network.Member("gateway-1") == nil; gone != test.takes {
				t.Errorf("the removed node is gone from its list: %v", gone)
			}
			bad.Store(false)
			close(mended)
			c.Stop(test.node)
			if roster, _ := c.Start(test.node, idle).Roster(); test.takes && roster.Version != 2 {
				t.Errorf("once its disk worked again, it saved version %d", roster.Version)
			}
		})
	}
}

// The leader's list has the log's name, which must be on the disk first.
func TestAGatewayThatWaitsForItsDiskIsNotReady(t *testing.T) {
	if clocktest.Run(t, TestAGatewayThatWaitsForItsDiskIsNotReady) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	leader := c.Start("sequencer-0", idle)
	protocol.Latest.Handle(leader.Server, func(context.Context, *protocol.None) (*protocol.Head, error) {
		return &protocol.Head{Roster: 1}, nil
	})
	protocol.LatestRoster.Handle(leader.Server, func(context.Context, *protocol.None) (*protocol.Roster, error) {
		return &protocol.Roster{Log: 1, Version: 1, Nodes: c.File.Nodes}, nil
	})
	mended := make(chan struct{})
	defer close(mended)
	c.SetFS("gateway-0", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "label") {
			<-mended
		}
		return nil
	})))
	gateway := c.Start("gateway-0", func(ctx context.Context, env *node.Env) error {
		env.SetReady()
		env.ReadyWhileLed(ctx)
		return nil
	})
	for deadline := time.Now().Add(30 * time.Second); !strings.HasPrefix(gateway.NotReady(), "no sequencer answers"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it says %q", gateway.NotReady())
		}
	}
}
