package backup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestAnEmptyMountPointIsNotTakenForALostDisk(t *testing.T) {
	if clocktest.Run(t, TestAnEmptyMountPointIsNotTakenForALostDisk) {
		return
	}
	r := hosttest.NewWithWholeRaftLog(t, 2, 600)
	b := newBackup(t, r)
	survivor := outrunHistory(t, r, b)[0]
	for _, point := range []string{"/machine/nodes/sequencer-0", "/machine/nodes/sequencer-0/raft", "/machine/nodes/sequencer-0/relay"} {
		machine := vfs.NewMem()
		_, err := vfs.Clone(survivor.FS, machine, nodetest.Dir, "/machine/nodes/sequencer-0")
		mustSucceed(t, err)
		mustSucceed(t, machine.MkdirAll("/machine/nodes/host-0-0/state", 0o755))
		mustSucceed(t, machine.RemoveAll(point))
		mustSucceed(t, machine.MkdirAll(point, 0o755))
		options := recovery.Options{Logs: []backup.NodeFolder{{FS: machine, Dir: "/machine"}}}
		if result, err := recovery.Run(t.Context(), afterPowerLoss(b), options); err != nil {
			mustFail(t, err, point+" is empty")
		} else {
			t.Errorf("without %s it recovers %d positions of %d, and says nothing", point, result.Position, r.Last())
		}
		mustSucceed(t, machine.RemoveAll(point))
		_, err = recovery.Run(t.Context(), afterPowerLoss(b), options)
		mustSucceed(t, err)
	}
}

func TestADisksLostAndFoundIsNotTakenForANode(t *testing.T) {
	if clocktest.Run(t, TestADisksLostAndFoundIsNotTakenForANode) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b, machine := newBackup(t, r), vfs.NewMem()
	_, err := vfs.Clone(outrunHistory(t, r, b)[0].FS, machine, nodetest.Dir, "/machine/nodes/sequencer-0")
	mustSucceed(t, err)
	mustSucceed(t, machine.MkdirAll("/machine/nodes/lost+found", 0o700))
	result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{{FS: machine, Dir: "/machine"}}})
	if mustSucceed(t, err); result.Position < r.Last() {
		t.Errorf("that machine has position %d, but the recovery ends at %d", r.Last(), result.Position)
	}
}
