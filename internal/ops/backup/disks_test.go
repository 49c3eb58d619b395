package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/sector/sectortest"
)

// The survivor has the log twice: in its Raft log, and in its archive.
func TestABadSectorInASurvivorStopsNoRecovery(t *testing.T) {
	if clocktest.Run(t, TestABadSectorInASurvivorStopsNoRecovery) {
		return
	}
	for _, file := range []string{"raft/log-", "raft/snapshot-", "relay/MANIFEST-", "label"} {
		t.Run(file, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, 600)
			b := newBackup(t, r)
			r.Run(100)
			backUp(t, r, b)
			r.Stop("history-0")
			r.Run(100)
			r.Check()
			r.Stop("sequencer-0")
			disk := sectortest.Spoil(t, r.FS("sequencer-0"), nodetest.Dir+"/"+file)
			wipeAll(r)
			result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{{FS: disk, Dir: nodetest.Dir}}})
			if mustSucceed(t, err); result.Position < r.Last() {
				t.Errorf("the recovery ends at position %d, before %d", result.Position, r.Last())
			}
		})
	}
}

// Linux refuses a link to another user's file.
func TestARestoreCopiesWhatItMayNotLink(t *testing.T) {
	if clocktest.Run(t, TestARestoreCopiesWhatItMayNotLink) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	b.FS = errorfs.Wrap(b.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return syscall.EPERM
		}
		return nil
	}))
	_, err := restore.Group(t.Context(), b, 0, b.FS, "/host")
	mustSucceed(t, err)
}

func TestARecoveryEndsAtDamageOnlyOnTheOperatorsWord(t *testing.T) {
	if clocktest.Run(t, TestARecoveryEndsAtDamageOnlyOnTheOperatorsWord) {
		return
	}
	r := hosttest.NewWithWholeRaftLog(t, 2, 600)
	b := newBackup(t, r)
	logs := outrunHistory(t, r, b)
	mustSucceed(t, logs[0].FS.RemoveAll(nodetest.Dir+"/relay"))
	logs[0].FS = sectortest.Spoil(t, logs[0].FS, nodetest.Dir+"/raft/log-")
	if result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: logs}); err == nil && result.Position < r.Last()-100 {
		t.Fatalf("the recovery ends at position %d of %d", result.Position, r.Last())
	}
	_, err := recovery.Run(t.Context(), b, recovery.Options{Logs: logs, UntilGap: true})
	mustSucceed(t, err)
}

func TestDamagedUnsealedBatchesAreFetchedAgainOrStopARecovery(t *testing.T) {
	if clocktest.Run(t, TestDamagedUnsealedBatchesAreFetchedAgainOrStopARecovery) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	backUp(t, r, b)
	r.Stop("history-0")
	sealed, store := catalogOf(t, b), copyOfHistory(b)
	end, err := sealed.EndOf(t.Context(), sealed.End())
	mustSucceed(t, errors.Join(err, b.FS.RemoveAll("/backup/history/"+history.UnsealedDirectory)))
	var rest history.Rest
	saveMore := func() {
		r.Run(100)
		mustSucceed(t, rest.Save(t.Context(), r.Operator, store, sealed.End().Log, end, 0))
	}
	flipFirst := func() {
		listed, err := store.List(t.Context(), history.UnsealedDirectory, "")
		mustSucceed(t, err)
		flipBit(t, b.FS, "/backup/history/"+listed[0].Name)
	}
	saveMore()
	flipFirst()
	saveMore()
	if _, err := history.ReadUnsealed(t.Context(), store, sealed.End().Log); err != nil {
		t.Error(err)
	} else {
		saveMore()
		flipFirst()
	}
	wipeAll(r)
	if result, err := recovery.FromStores(t.Context(), b, nil); err == nil {
		t.Fatalf("the recovery ends at position %d of %d", result.Position, r.Last())
	}
	_, err = recovery.Run(t.Context(), b, recovery.Options{UntilGap: true})
	mustSucceed(t, err)
}

// Only the damaged Raft log has the last request.
func TestARecoveryGivesUpNoSingleRequestToDamage(t *testing.T) {
	if clocktest.Run(t, TestARecoveryGivesUpNoSingleRequestToDamage) {
		return
	}
	for _, file := range []string{"raft/log-", "raft/snapshot-"} {
		t.Run(file, func(t *testing.T) {
			r := hosttest.NewWithWholeRaftLog(t, 2, 600)
			b := newBackup(t, r)
			r.Run(20)
			backUp(t, r, b)
			r.Stop("history-0")
			r.Check()
			earlier := r.CopyDisk("sequencer-0")
			_, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.ChangeTeam, &protocol.TeamChange{Name: "acme", Add: true})
			mustSucceed(t, err)
			disk := r.CopyDisk("sequencer-0")
			wipeAll(r)
			mustSucceed(t, disk.RemoveAll(nodetest.Dir+"/relay"))
			logs := []backup.NodeFolder{{FS: earlier, Dir: nodetest.Dir}, {FS: sectortest.Spoil(t, disk, nodetest.Dir+"/"+file), Dir: nodetest.Dir}}
			if _, err := recovery.Run(t.Context(), b, recovery.Options{Logs: logs}); err == nil || !strings.Contains(err.Error(), "is damaged") {
				t.Fatalf("the recovery lacks a saved request, and says: %v", err)
			}
			_, err = recovery.Run(t.Context(), b, recovery.Options{Logs: logs, UntilGap: true})
			mustSucceed(t, err)
		})
	}
}

// Bug 414. The first two releases leave no watermark, so a Raft log without its last write looks like one from before that write.
func TestARecoveryDoesNotVouchForTheEndOfALogWithoutAWatermark(t *testing.T) {
	if clocktest.Run(t, TestARecoveryDoesNotVouchForTheEndOfALogWithoutAWatermark) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(20)
	backUp(t, r, b)
	r.Stop("history-0")
	r.Run(20)
	r.Check()
	disk := r.CopyDisk("sequencer-0")
	wipeAll(r)
	expect := func(unconfirmed ...string) {
		t.Helper()
		result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{{FS: disk, Dir: nodetest.Dir}}, First: true})
		if mustSucceed(t, err); result.Position < r.Last() || !slices.Equal(result.UnconfirmedEnds, unconfirmed) {
			t.Errorf("want position %d and the unconfirmed ends %q, got %+v", r.Last(), unconfirmed, result)
		}
	}
	expect()
	mustSucceed(t, errors.Join(disk.Remove(nodetest.Dir+"/raft/end"), disk.Remove(nodetest.Dir+"/raft/spare-end")))
	expect(nodetest.Dir)
}

func TestARecoverySaysWhereHistorysUnsealedBatchesLackAnObject(t *testing.T) {
	if clocktest.Run(t, TestARecoverySaysWhereHistorysUnsealedBatchesLackAnObject) {
		return
	}
	for missing, name := range []string{"the first", "the second"} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, 600)
			b := newBackup(t, r)
			r.Run(100)
			backUp(t, r, b)
			r.Stop("history-0")
			sealed, store := catalogOf(t, b), objects.Folder(b.FS, "/survivor")
			end, err := sealed.EndOf(t.Context(), sealed.End())
			mustSucceed(t, errors.Join(err, b.FS.RemoveAll("/backup/history/"+history.UnsealedDirectory)))
			_, err = vfs.Clone(b.FS, b.FS, "/backup/history", "/survivor")
			mustSucceed(t, err)
			var rest history.Rest
			for range 3 {
				r.Run(20)
				mustSucceed(t, rest.Save(t.Context(), r.Operator, store, sealed.End().Log, end, 0))
			}
			listed, err := store.List(t.Context(), history.UnsealedDirectory, "")
			mustSucceed(t, err)
			mustSucceed(t, store.Delete(t.Context(), listed[missing].Name))
			wipeAll(r)
			_, refusal := recovery.FromStores(t.Context(), b, []objects.Store{store})
			result, err := recovery.Run(t.Context(), b, recovery.Options{Stores: []objects.Store{store}, UntilGap: true})
			mustSucceed(t, err)
			mustFail(t, refusal, fmt.Sprintf("missing after position %d.", result.Position))
		})
	}
}
