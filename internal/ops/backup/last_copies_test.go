package backup_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// Every relay and sequencer is lost. The writer has had the newest blocks, which it must not seal.
func TestARecoveryKeepsWhatHistoryHadNotSealed(t *testing.T) {
	if clocktest.Run(t, TestARecoveryKeepsWhatHistoryHadNotSealed) {
		return
	}
	for _, stopped := range []string{"sequencer-0", "history-0"} {
		t.Run(stopped, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, 600)
			b := newBackup(t, r)
			r.Run(100)
			mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
			r.Check()
			roster, _ := r.Env("history-0").Roster()
			store := objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
			r.Stop(stopped)
			var unsealed []*entry.Batch
			sealed := catalog.New(store, r.File)
			r.Until("the store has batches that follow its segments", func() bool {
				mustSucceed(t, sealed.Refresh(t.Context(), true))
				unsealed, _ = history.ReadUnsealed(t.Context(), store, roster.Log)
				return slices.ContainsFunc(unsealed, func(b *entry.Batch) bool { return b.Block == sealed.End().LastBlock+1 })
			})
			wipeAll(r)

			last := unsealed[len(unsealed)-1]
			var result *recovery.Result
			for _, stores := range [][]objects.Store{{store}, nil, {store}} { // to repeat it takes nothing away
				var err error
				result, err = recovery.FromStores(t.Context(), b, stores)
				if mustSucceed(t, err); result.Block < last.Block || result.Position < last.Last {
					t.Fatalf("history had block %d, up to position %d, but the recovery is %+v", last.Block, last.Last, result)
				}
			}
			bringBack(t, r, afterPowerLoss(b))
			checkSums(t, r, result.Position)
		})
	}
}

// Damage may be why the log was lost. A sequencer has the log twice, so one damaged file costs nothing.
func TestASurvivorWithADamagedArchiveStillGivesItsRaftLog(t *testing.T) {
	if clocktest.Run(t, TestASurvivorWithADamagedArchiveStillGivesItsRaftLog) {
		return
	}
	r := hosttest.NewWithWholeRaftLog(t, 2, 600)
	original := newBackup(t, r)
	survivor := outrunHistory(t, r, original)[0].FS.(*vfs.MemFS)
	names, err := survivor.List(nodetest.Dir + "/relay")
	mustSucceed(t, err)
	damaged := 0
	for _, name := range names {
		if info, _ := survivor.Stat(nodetest.Dir + "/relay/" + name); info.IsDir() || info.Size() == 0 {
			continue
		}
		disk := survivor.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, disk, nodetest.Dir+"/relay/"+name)
		result, err := recovery.Run(t.Context(), afterPowerLoss(original), recovery.Options{Logs: []backup.NodeFolder{{FS: disk, Dir: nodetest.Dir}}})
		if damaged++; err != nil || result.Position < r.Last() {
			t.Errorf("with %s damaged: position %d had a receipt, but the recovery is %+v, %v", name, r.Last(), result, err)
		}
	}
	if damaged == 0 {
		t.Error("the archive has no file")
	}

	// With nothing left to read, the recovery must not pass for one that has used a survivor.
	mustSucceed(t, survivor.RemoveAll(nodetest.Dir+"/"+raftstore.RaftFolders[0]))
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			mustSucceed(t, survivor.Remove(nodetest.Dir+"/relay/"+name)) // one flipped bit there would be set right
		}
	}
	_, err = recovery.Run(t.Context(), original, recovery.Options{Logs: []backup.NodeFolder{{FS: survivor, Dir: nodetest.Dir}}})
	mustFail(t, err, "has any of the log that can be read")
}

// Nothing can be recovered across a gap until the ledger has passed it, so that must not wait for the ledger's next round.
func TestARunningBackupTakesItsLedgerAcrossAGapAtOnce(t *testing.T) {
	if clocktest.Run(t, TestARunningBackupTakesItsLedgerAcrossAGapAtOnce) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	file := *r.File
	b.Cluster = &file
	r.Run(100)
	awaitSealed(t, r, r.Last())
	r.Until("an index covers the first segment", func() bool { // or else the backup takes that segment as its own index, and has no gap
		listed, err := protocol.ListSegments.Call(t.Context(), r.Operator.History()[0].Peer, &protocol.SegmentsRequest{Indexes: true})
		mustSucceed(t, err)
		first, _ := segment.ParseRef(listed.Segments[0].Name, 0)
		return first.Level > 0 && first.Last > 1
	})
	sealed, err := protocol.Sealed.Call(t.Context(), r.Operator.History()[0].Peer, &protocol.None{})
	mustSucceed(t, err)
	file.History.DroppedBeforeBlock = sealed.EndBlock + 1 // so the backup copies none of those
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- b.Keep(ctx, r.Operator, backup.Schedule{Every: time.Hour}) }()
	defer func() { stop(); <-done }()
	r.Until("the backup has a ledger", func() bool {
		names, _ := b.FS.List(b.Dir)
		return slices.Contains(names, "ledger")
	})
	if first := catalogOf(t, b).Segments(0)[0]; first.First <= 1 {
		t.Errorf("history begins with %s, so there is no gap", first.Name())
	}
}

// The recovered log runs, unseen by the backup, and is lost too. Its survivor turns up only after the next recovery.
func TestALateSurvivorOfARecoveredLogCounts(t *testing.T) {
	if clocktest.Run(t, TestALateSurvivorOfARecoveredLogCounts) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	first, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	bringBack(t, r, b)
	var reached uint64
	operator := r.Dial(certs.Operator)
	r.Until("the new log has blocks", func() bool {
		head, err := operator.Latest(t.Context())
		mustSucceed(t, err)
		reached = head.Block
		return reached > first.Block+2
	})
	logs := []backup.NodeFolder{{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}}
	wipeAll(r)

	for range 2 {
		_, err = recovery.FromStores(t.Context(), b, nil)
		mustSucceed(t, err)
	}
	var result *recovery.Result
	for _, options := range []recovery.Options{{Logs: logs}, {}, {Logs: logs}} {
		result, err = recovery.Run(t.Context(), b, options)
		if mustSucceed(t, err); result.Block < reached {
			t.Fatalf("the survivor has block %d, but the recovery is %+v", reached, result)
		}
	}
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

// The survivor has nothing after the first try's end, but it is the last copy of blocks before that.
func TestALateSurvivorFillsAGap(t *testing.T) {
	if clocktest.Run(t, TestALateSurvivorFillsAGap) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	for range 2 {
		r.Run(100)
		backUp(t, r, b)
	}
	logs := []backup.NodeFolder{{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}}
	r.Run(100)
	backUp(t, r, b)
	wipeAll(r)
	mustSucceed(t, copyOfHistory(b).Delete(t.Context(), catalogOf(t, b).Segments(0)[0].Name()))
	first, err := recovery.FromStores(t.Context(), b, nil)
	if mustSucceed(t, err); len(first.Gaps) == 0 {
		t.Fatal("the first try has no gap")
	}
	again, err := recovery.Run(t.Context(), b, recovery.Options{Logs: logs})
	if mustSucceed(t, err); len(again.Gaps) > 0 || again.Position != first.Position {
		t.Fatalf("after %+v, the recovery is %+v", first, again)
	}
	if gaps := catalogOf(t, afterPowerLoss(b)).Gaps(); len(gaps) > 0 {
		t.Errorf("the backup lacks %v", gaps)
	}
	bringBack(t, r, b)
	checkSums(t, r, again.Position)
}
