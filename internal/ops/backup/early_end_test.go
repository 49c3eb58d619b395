package backup_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

func TestARecoveryMayEndBeforeItsLedger(t *testing.T) {
	if clocktest.Run(t, TestARecoveryMayEndBeforeItsLedger) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	early := afterPowerLoss(b)
	r.Run(100)
	r.Check()
	backUp(t, r, b)
	survivor := objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	wipeAll(r)
	mustSucceed(t, vfs.CopyAcrossFS(b.FS, "/backup/ledger", early.FS, "/backup/ledger")) // so that only the ledger tells of what is lost

	_, err := recovery.FromStores(t.Context(), early, nil)
	mustFail(t, err, "ledger is of block")
	var result *recovery.Result
	for range 2 {
		result, err = recovery.Run(t.Context(), early, recovery.Options{UntilGap: true})
		if mustSucceed(t, err); result.Position >= r.Last() || result.Known < r.Last() {
			t.Fatalf("position %d had a receipt, and the recovery is %+v", r.Last(), result)
		}
	}
	whole, err := recovery.FromStores(t.Context(), afterPowerLoss(early), []objects.Store{survivor})
	if mustSucceed(t, err); whole.Position < r.Last() {
		t.Errorf("a survivor has position %d, but the recovery is %+v", r.Last(), whole)
	}
	bringBack(t, r, afterPowerLoss(early))
	checkSums(t, r, result.Position)
}

func TestALedgerBeyondTheEndAddsNoNonceToASurvivors(t *testing.T) {
	if clocktest.Run(t, TestALedgerBeyondTheEndAddsNoNonceToASurvivors) {
		return
	}
	r, b := withBucket(t)
	sealMore(t, r)
	sealed := r.Last()
	r.Until("the snapshots are after some segments", func() bool { backUp(t, r, b); return lastSnapshots(b) >= sealed })
	awaitCompaction(t, r, b)
	r.Stop("history-0")
	r.Check()
	logs := []backup.NodeFolder{{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}}
	wipeAll(r)
	dropByHand(t, b, lastSnapshots(b))
	late := common.Address{1} // whose first transaction is lost
	mustSucceed(t, b.ChangeLedger(func(l *ledger.Ledger) { l.Head.Block, l.Nonces[late] = 1_000_000, 1 }))

	result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: logs, UntilGap: true})
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, afterPowerLoss(b))
	checkSums(t, r, result.Position)
	reply, err := protocol.Nonces.Call(t.Context(), r.Dial("gateway-0").WithRole(cluster.Sequencer)[0].Peer, &protocol.NoncesRequest{Senders: []common.Address{late}})
	if mustSucceed(t, err); reply.Nonces[0].Next != 0 {
		t.Errorf("the sender has the nonce %+v", reply.Nonces[0])
	}
}
