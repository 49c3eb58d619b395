package sequencer

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestASequencerEndsWhileItsDiskIsStillFull(t *testing.T) {
	if clocktest.Run(t, TestASequencerEndsWhileItsDiskIsStillFull) {
		return
	}
	c := nodetest.New(t, cluster.Shape{})
	var full atomic.Bool
	defer full.Store(false)
	c.SetFS("sequencer-0", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})))
	ended := make(chan error, 1)
	c.Start("sequencer-0", func(ctx context.Context, env *node.Env) error {
		ended <- Run(ctx, env)
		return nil
	})
	for operator := c.Dial(certs.Operator); !full.Load(); time.Sleep(10 * time.Millisecond) {
		head, err := operator.Latest(t.Context())
		full.Store(err == nil && head.Block > 3)
	}
	select {
	case err := <-ended:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("it ended with %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("it does not end")
	}
}
