package backup_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The store has no mark of its log, like an earlier release's or a snapshot. Its proof names the log that the new one continues.
func TestAStoreFromBeyondARecoverysEndIsRefused(t *testing.T) {
	const name, state = "host-0-0", nodetest.Dir + "/" + host.StateFolder
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	r.Run(300)
	r.Check()
	old := r.FS(name)
	wipeAll(r)
	_, err := b.Recover(t.Context(), nil)
	mustSucceed(t, err)
	bringBack(t, r, b)

	r.Stop(name)
	mustSucceed(t, r.FS(name).RemoveAll(state))
	_, err = vfs.Clone(old, r.FS(name), state, state, vfs.CloneSkip(func(path string) bool { return strings.Contains(path, "owner-") }))
	mustSucceed(t, err)
	var ended atomic.Pointer[error]
	env := r.Start(name, func(ctx context.Context, env *node.Env) error {
		ended.Store(new(host.Run(ctx, env)))
		return nil
	})
	r.Until("the host refuses the store, or takes it", func() bool { return ended.Load() != nil || env.HasOwnerMarks(host.StateFolder) })
	if ended.Load() == nil {
		t.Fatal("the host has taken the store for its own")
	}
	mustFail(t, *ended.Load(), "another log")
}
