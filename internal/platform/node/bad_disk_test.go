package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestABadDiskKeepsOnlyASequencerFromANewList(t *testing.T) {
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
