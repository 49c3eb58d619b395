package backup_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The store has no mark of its log, like an earlier release's or a snapshot. Its proof names the log that the new one continues.
func TestAStoreFromBeyondARecoverysEndIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAStoreFromBeyondARecoverysEndIsRefused) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	r.Run(300)
	r.Check()
	old := r.FS("host-0-0")
	wipeAll(r)
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	bringBack(t, r, b)
	expectRefusedStore(t, r, old)
}

func TestALostLogsStoreIsRefusedThoughTheNewLogHasPassedIt(t *testing.T) {
	if clocktest.Run(t, TestALostLogsStoreIsRefusedThoughTheNewLogHasPassedIt) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(10)
	r.Check()
	backUp(t, r, b)
	r.Move(0, 1)
	r.Check()
	lost, err := r.Operator.Latest(t.Context())
	mustSucceed(t, err)
	old := r.FS("host-0-0")
	wipeAll(r)
	_, err = recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	bringBack(t, r, b)
	awaitTimeAfter(t, r, lost.Time)
	for to := entry.Group(1); ; to = 1 - to {
		r.Move(0, to)
		if head, err := r.Operator.Latest(t.Context()); err == nil && head.Position > lost.Position {
			break
		}
	}
	expectRefusedStore(t, r, old)
}

// awaitTimeAfter connects the rig to a recovered network, and waits until the log's time has passed one.
func awaitTimeAfter(t *testing.T, r *hosttest.Rig, time uint64) {
	r.Operator = r.Dial(certs.Operator)
	r.Until("the new log's time is later", func() bool {
		head, err := r.Operator.Latest(t.Context())
		return err == nil && head.Time > time
	})
}

// expectRefusedStore gives the first host the store of an old disk, without its marks.
func expectRefusedStore(t *testing.T, r *hosttest.Rig, old vfs.FS) {
	const name, state = "host-0-0", nodetest.Dir + "/" + host.StateFolder
	r.Stop(name)
	mustSucceed(t, r.FS(name).RemoveAll(state))
	_, err := vfs.Clone(old, r.FS(name), state, state, vfs.CloneSkip(func(path string) bool { return strings.Contains(path, "owner-") }))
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

// A host has heard of more of the log than it has stored. Two recoveries later those positions are another log's, and later in time.
func TestAnOldSnapshotServesAllReplicasAfterTwoRecoveries(t *testing.T) {
	if clocktest.Run(t, TestAnOldSnapshotServesAllReplicasAfterTwoRecoveries) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(10)
	r.Check()
	backUp(t, r, b)
	wipeAll(r)
	s, err := store.Open(b.FS, pathWith(t, b, b.Dir, "/group-0-"), store.Options{})
	mustSucceed(t, err)
	heard := s.Reached()
	heard.Position += 1000
	s.ReplaceProof(heard)
	position, _ := s.Position()
	mustSucceed(t, errors.Join(s.ApplyChecked(nil, position), s.Close()))
	_, err = recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	bringBack(t, r, b)
	awaitTimeAfter(t, r, heard.Time)
	r.Move(0, 1) // which takes some positions
	r.Stop("sequencer-0")
	logs := []backup.NodeFolder{{FS: r.FS("sequencer-0"), Dir: nodetest.Dir}}
	wipeAll(r)
	_, err = recovery.Run(t.Context(), b, recovery.Options{Logs: logs})
	mustSucceed(t, err)
	bringBack(t, r, b) // in which the replicas copy the restored host
}
