package backup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The host stopped just as it had copied a replica. At its next start that copy would replace the restored store.
func TestARestoreLeavesNoCopyThatWouldReplaceIt(t *testing.T) {
	if clocktest.Run(t, TestARestoreLeavesNoCopyThatWouldReplaceIt) {
		return
	}
	const state = nodetest.Dir + "/state"
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b, disk := newBackup(t, r), vfs.NewMem()
	r.Run(10)
	backUp(t, r, b)
	_, err := restore.Group(t.Context(), b, 0, disk, nodetest.Dir)
	mustSucceed(t, err)
	_, err = vfs.Clone(disk, disk, state, state+".copy")
	mustSucceed(t, err)

	_, err = restore.Group(t.Context(), b, 0, disk, nodetest.Dir)
	mustSucceed(t, err)
	for suffix, stays := range map[string]bool{"": true, ".copy": false, ".aside": true, ".aside-2": true} {
		if _, err := disk.Stat(state + suffix); (err == nil) != stays {
			t.Errorf("state%s should exist: %v, but got %v", suffix, stays, err)
		}
	}
}
