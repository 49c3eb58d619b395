package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustFail(t *testing.T, err error, why string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("got %v, want %q", err, why)
	}
}

// afterPowerLoss returns the backup with only what it had synced.
func afterPowerLoss(b *backup.Backup) *backup.Backup {
	crashed := *b
	crashed.FS = b.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	return &crashed
}

func copyOfHistory(b *backup.Backup) objects.Store { return objects.Folder(b.FS, "/backup/history") }

func catalogOf(t *testing.T, b *backup.Backup) *catalog.Catalog {
	store, err := b.Segments()
	mustSucceed(t, err)
	c := catalog.New(store, b.Cluster)
	mustSucceed(t, c.Refresh(t.Context(), true))
	return c
}

// backUp makes rounds until history has passed every snapshot. One is enough unless the machine is busy.
func backUp(t *testing.T, r *hosttest.Rig, b *backup.Backup) {
	r.Until("the backup's history has passed its snapshots", func() bool {
		mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
		names, _ := b.FS.List(b.Dir)
		waiting, _ := b.FS.List(b.Dir + "/work")
		end := catalogOf(t, b).End().Last
		return !slices.ContainsFunc(append(names, waiting...), func(name string) bool {
			var g, position entry.Position
			_, err := fmt.Sscanf(name, "group-%d-%d", &g, &position)
			return err == nil && position > end
		})
	})
}

// flipBit changes a file's first byte.
func flipBit(t *testing.T, disk vfs.FS, path string) {
	file, err := disk.Open(path)
	mustSucceed(t, err)
	data, err := io.ReadAll(file)
	mustSucceed(t, errors.Join(err, file.Close()))
	data[0] ^= 1
	file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	mustSucceed(t, err)
	_, err = file.Write(data)
	mustSucceed(t, errors.Join(err, file.Sync(), file.Close()))
}

func wipeAll(r *hosttest.Rig) {
	for _, n := range r.File.Nodes {
		r.Stop(n.Name)
		r.SetFS(n.Name, vfs.NewCrashableMem())
	}
}

// checkSums relies on each transaction adding two to the counters: the state and the nonces must tell of as many.
func checkSums(t *testing.T, r *hosttest.Rig, at entry.Position) {
	t.Helper()
	operator := r.Dial(certs.Operator)
	var counted, relayed, ordered uint64
	for g, key := range r.Counters {
		read, err := protocol.Read.Call(t.Context(), operator.Hosts(entry.Group(g))[0].Peer, &protocol.ReadRequest{At: at, Keys: []entry.Key{key}})
		mustSucceed(t, err)
		counted += read.Values[0].Big().Uint64()
	}
	for _, sender := range r.Senders() {
		r.Until("the relay is ready", func() bool { // its disk may be behind
			reply, err := protocol.Sender.Call(t.Context(), operator.Relays()[0].Peer, &protocol.SenderRequest{Address: sender, At: at})
			if rpc.CodeOf(err) != rpc.NotReady {
				mustSucceed(t, err)
				relayed += reply.Nonce
			}
			return err == nil
		})
	}
	nonces, err := protocol.Nonces.Call(t.Context(), r.Dial("gateway-0").WithRole(cluster.Sequencer)[0].Peer, &protocol.NoncesRequest{Senders: r.Senders()})
	mustSucceed(t, err)
	for _, n := range nonces.Nonces {
		ordered += n.Next
	}
	if relayed == 0 || counted != 2*relayed || ordered != relayed {
		t.Errorf("the nonces add up to %d at the relay and %d at the sequencer, and the counters to %d", relayed, ordered, counted)
	}
}

// outrunHistory makes a backup, stops history, and runs on. Then the power fails. It returns the sequencer's disk.
func outrunHistory(t *testing.T, r *hosttest.Rig, b *backup.Backup) []backup.NodeFolder {
	r.Run(100)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	r.Stop("history-0")
	r.Run(200)
	r.Check()
	disk := r.CopyDisk("sequencer-0")
	wipeAll(r)
	return []backup.NodeFolder{{FS: disk, Dir: nodetest.Dir}}
}

func TestACrashedSequencersDiskHasAllThatHistoryLacks(t *testing.T) {
	if clocktest.Run(t, TestACrashedSequencersDiskHasAllThatHistoryLacks) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	logs := outrunHistory(t, r, b)
	b = afterPowerLoss(b)
	without, err := recovery.FromStores(t.Context(), b, nil)
	if mustSucceed(t, err); without.Position >= r.Last() {
		t.Fatal("the backup alone has everything")
	}
	var result *recovery.Result
	for _, options := range []recovery.Options{{Logs: logs}, {}, {Logs: logs}} { // to repeat it takes nothing away
		result, err = recovery.Run(t.Context(), b, options)
		if mustSucceed(t, err); result.Position < r.Last() {
			t.Fatalf("position %d had a receipt, but the recovery is %+v", r.Last(), result)
		}
	}
	bringBack(t, r, afterPowerLoss(b))
	checkSums(t, r, result.Position)
}

func TestARecoveryMayBeKilledAtAnyWrite(t *testing.T) {
	if clocktest.Run(t, TestARecoveryMayBeKilledAtAnyWrite) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	original := newBackup(t, r)
	options := recovery.Options{Logs: outrunHistory(t, r, original)}
	original.Log = slog.New(slog.DiscardHandler)
	before := catalogOf(t, original).End()
	var result *recovery.Result
	var b *backup.Backup
	for last, killed := int64(0), true; killed; last++ {
		b = afterPowerLoss(original)
		var writes atomic.Int64
		dying := *b
		dying.FS = errorfs.Wrap(b.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			changes := op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRemoveAll
			if changes && !strings.HasPrefix(op.Path, "/backup/recovering") && writes.Add(1) > last {
				return errorfs.ErrInjected
			}
			return nil
		}))
		_, err := recovery.Run(t.Context(), &dying, options)
		killed, b = err != nil, afterPowerLoss(b)

		// The backup is as it was, or it is whole again, or else a restore says what to do.
		position, err := restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir)
		if err != nil {
			mustFail(t, err, "run it again")
		} else if position < before.Last {
			t.Fatalf("after %d writes a restore reaches position %d, not %d", last, position, before.Last)
		}
		if result, err = recovery.Run(t.Context(), b, options); err != nil || result.Position < r.Last() {
			t.Fatalf("after %d writes: position %d had a receipt, but the recovery is %+v, %v", last, r.Last(), result, err)
		}
		if !killed && last < 5 {
			t.Fatalf("it made only %d writes", last)
		}
	}
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

func TestASequencerIsSeededOnlyOnce(t *testing.T) {
	if clocktest.Run(t, TestASequencerIsSeededOnlyOnce) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	self := r.File.WithRole(cluster.Sequencer)[0]
	for range 2 { // each recovery makes a new seed
		_, err := recovery.FromStores(t.Context(), b, nil)
		mustSucceed(t, err)
		disk := vfs.NewMem()
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "label") {
				return errorfs.ErrInjected
			}
			return nil
		}))
		_, err = restore.Node(t.Context(), b, self, failing, nodetest.Dir)
		mustFail(t, err, errorfs.ErrInjected.Error())
		for range 2 { // in the same folder it may be repeated
			_, err = restore.Node(t.Context(), b, self, disk, nodetest.Dir)
			mustSucceed(t, err)
		}
		_, err = restore.Node(t.Context(), afterPowerLoss(b), self, vfs.NewMem(), nodetest.Dir)
		mustFail(t, err, "restored only once")
	}
}

func TestABackupMendsWhatEarlierRoundsCopied(t *testing.T) {
	if clocktest.Run(t, TestABackupMendsWhatEarlierRoundsCopied) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	r.Check() // so the next round has nothing new to copy
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	first := catalogOf(t, b).Segments(0)[0]
	flipBit(t, b.FS, "/backup/history/"+first.Name())
	names, _ := b.FS.List(b.Dir)
	snapshot := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "group-1-") })]
	files, _ := b.FS.List("/backup/" + snapshot)
	for _, name := range files {
		if strings.HasSuffix(name, ".sst") {
			flipBit(t, b.FS, "/backup/"+snapshot+"/"+name)
		}
	}

	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	mended := catalogOf(t, b)
	if err := mended.Scrub(t.Context(), func() bool { return true }); err != nil || len(mended.Damaged()) > 0 {
		t.Errorf("the copy of history still has %v: %v", mended.Damaged(), err)
	}
	if names, _ = b.FS.List(b.Dir); !slices.Contains(names, "damaged-"+snapshot) {
		t.Errorf("the damaged snapshot is not set aside: %v", names)
	}

	flipBit(t, b.FS, "/backup/history/"+first.Name())
	protocol.ReadSegment.Handle(r.Env("history-0").Server, func(context.Context, *protocol.ChunkRequest) (*protocol.Chunk, error) {
		return nil, errors.New("its copy is lost too")
	})
	mustFail(t, b.Keep(t.Context(), r.Operator, once), "no history node has given a good copy")
}

func TestARecoveryGivesUpDamagedBlocksOnlyIfToldTo(t *testing.T) {
	if clocktest.Run(t, TestARecoveryGivesUpDamagedBlocksOnlyIfToldTo) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	for range 3 {
		r.Run(100)
		backUp(t, r, b)
	}
	survivor := objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	wipeAll(r)
	segments := catalogOf(t, b).Segments(0)
	second := 1 + slices.IndexFunc(segments[1:], func(ref segment.Ref) bool { return ref.First <= ref.Last })
	for _, i := range []int{second, len(segments) - 1} {
		b := afterPowerLoss(b)
		mustSucceed(t, errors.Join(b.FS.RemoveAll("/backup/ledger"), b.FS.RemoveAll("/backup/ledger.spare")))
		flipBit(t, b.FS, "/backup/history/"+segments[i].Name())
		_, err := recovery.FromStores(t.Context(), b, nil)
		mustFail(t, err, "--until-gap")
		result, err := recovery.Run(t.Context(), b, recovery.Options{UntilGap: true})
		if mustSucceed(t, err); result.Position != segments[i-1].Last {
			t.Errorf("with %s damaged, the recovery is %+v", segments[i].Name(), result)
		}
		result, err = recovery.FromStores(t.Context(), b, []objects.Store{survivor})
		if mustSucceed(t, err); result.Position < segments[len(segments)-1].Last {
			t.Errorf("with a good copy of %s, the recovery is %+v", segments[i].Name(), result)
		}
		_, err = restore.Node(t.Context(), b, r.File.WithRole(cluster.History)[0], vfs.NewMem(), nodetest.Dir)
		mustSucceed(t, err)
	}
}

func TestABackupFailsIfItsHistoryTrails(t *testing.T) {
	if clocktest.Run(t, TestABackupFailsIfItsHistoryTrails) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	if end := catalogOf(t, afterPowerLoss(b)).End(); end.LastBlock == 0 {
		t.Error("a backup has succeeded without a block")
	}
	protocol.ListSegments.Handle(r.Env("history-0").Server, func(context.Context, *protocol.SegmentsRequest) (*protocol.SegmentsReply, error) {
		return &protocol.SegmentsReply{}, nil
	})
	r.Run(100)
	awaitSealed(t, r, r.Last())
	r.Check()
	mustFail(t, b.Keep(t.Context(), r.Operator, once), "history is too far behind")
}

// dropUpTo deletes the segments that begin no later than a position.
func dropUpTo(t *testing.T, b *backup.Backup, p entry.Position) {
	for _, ref := range catalogOf(t, b).Segments(0) {
		if ref.First <= p {
			b.Cluster.History.DroppedBeforeBlock = ref.LastBlock + 1
			mustSucceed(t, copyOfHistory(b).Delete(t.Context(), ref.Name()))
		}
	}
}

func TestALedgerIsTakenFromTheSequencersUnderLoad(t *testing.T) {
	if clocktest.Run(t, TestALedgerIsTakenFromTheSequencersUnderLoad) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	file := *r.File
	b.Cluster = &file
	r.Move(0, 1)
	r.Move(0, 0)
	dropped := r.Last()
	sealedBeyond(t, r, b, dropped)
	sealedBeyond(t, r, b, r.Last()+100)
	dropUpTo(t, b, dropped)
	mustSucceed(t, b.FS.Remove("/backup/ledger"))
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	wipeAll(r)

	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = file.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
	operator := r.Dial(certs.Operator)
	if head, err := operator.Latest(t.Context()); err != nil || head.Placements != 2 {
		t.Errorf("the log has the head %+v after two moves: %v", head, err)
	}
}

// The index is the only record of the dropped blocks, and it also has blocks that the recovery gives up.
func TestAnIndexOfBothDroppedAndLostBlocksIsCut(t *testing.T) {
	if clocktest.Run(t, TestAnIndexOfBothDroppedAndLostBlocksIsCut) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	file := *r.File
	b.Cluster = &file
	for range 2 {
		r.Run(100)
		backUp(t, r, b)
	}
	early := afterPowerLoss(b)
	end := catalogOf(t, early).End()
	r.Until("an index goes from the first block to beyond that", func() bool {
		r.Run(100)
		backUp(t, r, b)
		listed, _ := copyOfHistory(b).List(t.Context(), segment.Indexes, "")
		return slices.ContainsFunc(listed, func(o objects.Object) bool {
			ref, _ := segment.ParseRef(o.Name, 0)
			return ref.FirstBlock == 1 && ref.Last > end.Last
		})
	})
	wipeAll(r)
	dropped, err := catalogOf(t, early).Record(t.Context(), 1)
	mustSucceed(t, err)
	lost, err := catalogOf(t, b).Record(t.Context(), end.Last+1)
	mustSucceed(t, err)
	indexes, _ := b.FS.List("/backup/history/" + segment.Indexes)
	mustSucceed(t, early.FS.MkdirAll("/backup/history/"+segment.Indexes, 0o755))
	for _, name := range indexes {
		path := "/backup/history/" + segment.Indexes + "/" + name
		mustSucceed(t, vfs.CopyAcrossFS(b.FS, path, early.FS, path))
	}
	dropUpTo(t, early, 1)

	result, err := recovery.FromStores(t.Context(), early, nil)
	mustSucceed(t, err)
	recovered := catalogOf(t, early)
	if attempts, err := recovered.Attempts(t.Context(), lost.Entry.Hash, result.Block); err != nil || slices.ContainsFunc(attempts, func(e *entry.Entry) bool { return e.Position > result.Position }) {
		t.Errorf("a lost transaction has the attempts %v: %v", attempts, err)
	}
	_, err = recovered.Attempts(t.Context(), dropped.Entry.Hash, result.Block)
	mustFail(t, err, "no longer in history's store")
}

// Hosts keep results, from which no transaction can be brought back. But the operator must learn that some are lost.
func TestASurvivingHostTellsHowFarTheLostLogHadGot(t *testing.T) {
	if clocktest.Run(t, TestASurvivingHostTellsHowFarTheLostLogHadGot) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	r.Stop("history-0")
	r.Run(200)
	r.Check()
	r.Stop("host-0-0")
	disk := r.CopyDisk("host-0-0")
	wipeAll(r)
	result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{{FS: disk, Dir: nodetest.Dir}}})
	if mustSucceed(t, err); result.Known < r.Last() || result.Position >= r.Last() {
		t.Errorf("position %d had a receipt, but the recovery ends at %d, and knows of %d", r.Last(), result.Position, result.Known)
	}
}
