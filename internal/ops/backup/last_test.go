package backup_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/sector/sectortest"
)

func TestALostHeartbeatStopsNoRecovery(t *testing.T) {
	if clocktest.Run(t, TestALostHeartbeatStopsNoRecovery) {
		return
	}
	r := hosttest.NewWithWholeRaftLog(t, 2, 600)
	b := newBackup(t, r)
	r.Run(20)
	r.Check()
	backUp(t, r, b)
	r.Stop("history-0")
	reply, _, err := peers.AskLeader(t.Context(), r.Dial("gateway-0"), protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0"})
	mustSucceed(t, err)
	disk := r.CopyDisk("sequencer-0")
	wipeAll(r)
	mustSucceed(t, disk.RemoveAll(nodetest.Dir+"/relay"))
	damaged := backup.NodeFolder{FS: sectortest.Spoil(t, disk, nodetest.Dir+"/raft/log-"), Dir: nodetest.Dir}
	result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{damaged}})
	mustSucceed(t, err)
	if result.Position != reply.Head.Position {
		t.Errorf("the recovery ends at position %d, not %d", result.Position, reply.Head.Position)
	}
}

func TestARecoveryDoesNotCallABlockWholeWhoseEndItLacks(t *testing.T) {
	if clocktest.Run(t, TestARecoveryDoesNotCallABlockWholeWhoseEndItLacks) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(20)
	backUp(t, r, b)
	r.Stop("history-0")
	r.Run(20)
	reply, _, err := peers.AskLeader(t.Context(), r.Dial("gateway-0"), protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0"})
	mustSucceed(t, err)
	survivor := backup.NodeFolder{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}
	wipeAll(r)
	for range 2 { // a repeated recovery builds on the first
		result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{survivor}, First: true})
		mustSucceed(t, err)
		if result.Block < reply.Head.Block || result.WholeBlock >= result.Block || result.WholeBlock == 0 {
			t.Errorf("the disk was copied in block %d or later; the recovery ends in block %d, and calls %d whole", reply.Head.Block, result.Block, result.WholeBlock)
		}
	}
}
