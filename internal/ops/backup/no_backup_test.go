package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

func mustAsk(t *testing.T, err error, flag string) {
	t.Helper()
	if q, ok := errors.AsType[*backup.Question](err); !ok || !strings.Contains(q.Yes, flag) {
		t.Fatalf("got %v, want a question that %s answers", err, flag)
	}
}

// leave stops every node, and gives it an empty disk. It returns the old folders of some.
func leave(r *hosttest.Rig, names ...string) (survivors []backup.NodeFolder) {
	for _, name := range names {
		survivors = append(survivors, backup.NodeFolder{FS: r.FS(name), Dir: nodetest.Dir})
	}
	wipeAll(r)
	return survivors
}

func storeIn(f backup.NodeFolder) objects.Store {
	return objects.Folder(f.FS, f.Dir+"/"+history.OwnStore)
}

func TestANetworkComesBackWithoutABackup(t *testing.T) {
	if clocktest.Run(t, TestANetworkComesBackWithoutABackup) {
		return
	}
	for name, choose := range map[string]func(left []backup.NodeFolder) recovery.Options{
		"from history's store alone": func(left []backup.NodeFolder) recovery.Options {
			return recovery.Options{Stores: []objects.Store{storeIn(left[0])}}
		},
		"from the folders of history and of hosts": func(left []backup.NodeFolder) recovery.Options {
			return recovery.Options{Logs: left, JoinGaps: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
			stolen := protocol.KeyDigest("stolen")
			changeTeams(t, r,
				protocol.TeamChange{Name: "a", Add: true, NewKeys: []common.Hash{stolen, protocol.KeyDigest("kept")}},
				protocol.TeamChange{Name: "a", RevokedKeys: []common.Hash{stolen}})
			teams := teamsOf(t, r)
			r.Run(100)
			r.Move(0, 1)
			r.Run(100)
			r.Move(0, 0)
			r.Check()
			awaitSealed(t, r, r.Last())
			b, options := newBackup(t, r), choose(leave(r, "history-0", "host-0-1", "host-1-2"))
			result, err := recovery.Run(t.Context(), b, options)
			if err != nil || result.Position < r.Last() || (len(result.Replayed) == 0) != options.JoinGaps {
				t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
			}
			bringBack(t, r, afterPowerLoss(b))
			checkSums(t, r, result.Position)
			if got := teamsOf(t, r); fmt.Sprint(got) != fmt.Sprint(teams) {
				t.Errorf("the teams are\n%v, want\n%v", got, teams)
			}
		})
	}
}

// Only the segments say where the first log was ended, and the first recovery may have taken a revocation that they lack.
func TestARecoveredNetworkComesBackFromHistorysStoreAlone(t *testing.T) {
	if clocktest.Run(t, TestARecoveredNetworkComesBackFromHistorysStoreAlone) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(100)
	r.Check()
	awaitSealed(t, r, r.Last())
	first := newBackup(t, r)
	result, err := recovery.Run(t.Context(), first, recovery.Options{Logs: leave(r, "history-0")})
	mustSucceed(t, err)
	bringBack(t, r, first)
	r.Until("the new log has a segment", func() bool {
		sealed, err := protocol.Sealed.Call(t.Context(), r.Dial("operator").History()[0].Peer, &protocol.None{})
		return err == nil && sealed.EndBlock > result.Block
	})

	b, options := newBackup(t, r), recovery.Options{Stores: []objects.Store{storeIn(leave(r, "history-0")[0])}}
	_, err = recovery.Run(t.Context(), b, options)
	mustAsk(t, err, "--without-teams")
	if names, _ := b.FS.List(b.Dir); !slices.Equal(names, []string{"lock"}) {
		t.Errorf("a recovery that asked has left %v", names)
	}
	options.WithoutTeams = true
	second, err := recovery.Run(t.Context(), b, options)
	if err != nil || second.Block <= result.Block {
		t.Fatalf("the first log ended in block %d, and the second recovery is %+v, %v", result.Block, second, err)
	}
	bringBack(t, r, b)
	checkSums(t, r, second.Position)
}

func TestARecoveryWithoutABackupRefusesWhatIsNotTheNetworks(t *testing.T) {
	if clocktest.Run(t, TestARecoveryWithoutABackupRefusesWhatIsNotTheNetworks) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(10)
	r.Check()
	awaitSealed(t, r, r.Last())
	own, strangers := leave(r, "history-0"), objects.Folder(vfs.NewMem(), "/store")
	mustSucceed(t, errors.Join(strangers.Create(t.Context()), history.AddLabel(t.Context(), strangers, 7)))
	refused := func(b *backup.Backup, options recovery.Options, why string) {
		t.Helper()
		before, _ := b.FS.List(b.Dir)
		_, err := recovery.Run(t.Context(), b, options)
		mustFail(t, err, why)
		if after, _ := b.FS.List(b.Dir); len(after) != len(before) {
			t.Errorf("the folder had %v, and has %v", before, after)
		}
	}
	refused(newBackup(t, r), recovery.Options{}, "no survivor says which log")
	refused(newBackup(t, r), recovery.Options{Logs: own, Stores: []objects.Store{strangers}}, "two logs")
	b := newBackup(t, r)
	b.Cluster = new(*r.File)
	b.Cluster.ChainID++
	refused(b, recovery.Options{Logs: own}, "another chain id")
	b = newBackup(t, r)
	mustSucceed(t, b.FS.MkdirAll(b.Dir+"/work/thesis", 0o755))
	refused(b, recovery.Options{Logs: own}, "choose a new or empty folder")
}

// withoutHistorysStart returns a network under load, and a backup that has dropped the first segments.
func withoutHistorysStart(t *testing.T) (*hosttest.Rig, *backup.Backup) {
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	b.Cluster = new(*r.File)
	r.Run(100)
	dropped := r.Last()
	backUp(t, r, b)
	r.Run(100)
	backUp(t, r, b)
	dropUpTo(t, b, dropped)
	return r, b
}

// leaveAfterADrop is leave for such a network. A copy of the backup's history stands in for that of the history node.
func leaveAfterADrop(t *testing.T, names ...string) (*hosttest.Rig, *backup.Backup, recovery.Options) {
	r, b := withoutHistorysStart(t)
	r.Check()
	left := leave(r, names...)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	return r, b, recovery.Options{Logs: left, Stores: []objects.Store{copyOfHistory(afterPowerLoss(b))}}
}

func TestARecoveryNeedsNoParticularFileOfABackup(t *testing.T) {
	if clocktest.Run(t, TestARecoveryNeedsNoParticularFileOfABackup) {
		return
	}
	r, whole, left := leaveAfterADrop(t, "sequencer-0", "host-0-0", "host-1-0")
	names, err := whole.FS.List(whole.Dir)
	mustSucceed(t, err)
	for _, name := range append(names, "history/network") {
		b := afterPowerLoss(whole)
		mustSucceed(t, errors.Join(b.FS.RemoveAll(b.Dir+"/"+name), b.FS.RemoveAll(b.Dir+"/"+name+".spare")))
		result, err := recovery.Run(t.Context(), b, left)
		if err != nil || result.Position < r.Last() {
			t.Errorf("without %s, the recovery is %+v, %v", name, result, err)
		} else if _, err := restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir); err != nil {
			t.Errorf("without %s, a restore gives %v", name, err)
		}
	}
}

func TestAfterADropANetworkComesBackFromASequencerAndHostsWithoutItsBackup(t *testing.T) {
	if clocktest.Run(t, TestAfterADropANetworkComesBackFromASequencerAndHostsWithoutItsBackup) {
		return
	}
	r, _, left := leaveAfterADrop(t, "host-0-2", "host-1-1", "sequencer-0")
	b := newBackup(t, r)
	_, err := recovery.Run(t.Context(), b, recovery.Options{Logs: left.Logs[:2], Stores: left.Stores})
	mustFail(t, err, "give a sequencer's folder")
	result, err := recovery.Run(t.Context(), b, left)
	if err != nil || result.Position < r.Last() || result.Keyless {
		t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
	}
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}

// History is lost too, and the sequencer has pruned the log's start. A backup, if there is one, ends long before what it still has.
func TestANetworkComesBackFromASequencerAndHostsWithoutHistory(t *testing.T) {
	if clocktest.Run(t, TestANetworkComesBackFromASequencerAndHostsWithoutHistory) {
		return
	}
	for _, hasBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("with a backup: ", hasBackup), func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
			b := newBackup(t, r)
			if r.Run(100); hasBackup {
				backUp(t, r, b)
			}
			r.Run(100)
			r.Check()
			time.Sleep(time.Minute) // for the Raft log to be cut too
			r.Outlast()
			left := leave(r, "host-0-2", "sequencer-0", "host-1-1")
			_, err := recovery.Run(t.Context(), b, recovery.Options{Logs: left[:2]})
			mustFail(t, err, "the state of group 1")
			result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: left})
			if err != nil || result.Position < r.Last() || len(result.Gaps) != 1 {
				t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
			}
			r.File.History.DroppedBeforeBlock = result.Gaps[0].Last + 1 // as the command advises
			bringBack(t, r, b)
			checkSums(t, r, result.Position)
		})
	}
}

// outrunAfterADrop returns a backup that lacks history's start, and the folder of a host of group 0 that has run on beyond it.
func outrunAfterADrop(t *testing.T) (*hosttest.Rig, *backup.Backup, backup.NodeFolder) {
	r, b := withoutHistorysStart(t)
	r.Run(100)
	r.Check()
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	return r, b, leave(r, replicas[0])[0]
}

func TestAHostThatIsBeyondHistoryStandsInForALostSnapshotOnTheOperatorsWord(t *testing.T) {
	if clocktest.Run(t, TestAHostThatIsBeyondHistoryStandsInForALostSnapshotOnTheOperatorsWord) {
		return
	}
	r, b, survivor := outrunAfterADrop(t)
	mustSucceed(t, b.FS.RemoveAll(pathWith(t, b, b.Dir, "/group-0-")))
	options := recovery.Options{Logs: []backup.NodeFolder{survivor}}
	_, err := recovery.Run(t.Context(), b, options)
	mustAsk(t, err, "--join-gaps")
	options.JoinGaps = true
	result, err := recovery.Run(t.Context(), b, options)
	if err != nil || result.Position >= r.Last() {
		t.Fatalf("the host has position %d, and the recovery is %+v, %v", r.Last(), result, err)
	}
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
	if origin, err := store.OriginOf(survivor.FS, survivor.Dir+"/"+host.StateFolder); err != nil || origin.Position < r.Last() {
		t.Errorf("the survivor is now %+v, %v", origin, err)
	}
}

// pastOf returns what a closed store says of each position up to one.
func pastOf(t *testing.T, f backup.NodeFolder, key entry.Key, last entry.Position) (values []common.Hash) {
	s, err := store.Open(f.FS, f.Dir+"/"+host.StateFolder, store.Options{})
	mustSucceed(t, err)
	defer s.Close()
	for at := range last + 1 {
		value, err := s.Get(key, at)
		mustSucceed(t, err)
		values = append(values, value)
	}
	return values
}

func TestAnArchiveThatIsBeyondARecoveryKeepsItsOldStateAfterADrop(t *testing.T) {
	if clocktest.Run(t, TestAnArchiveThatIsBeyondARecoveryKeepsItsOldStateAfterADrop) {
		return
	}
	r, b, old := outrunAfterADrop(t)
	snapshot := pathWith(t, b, b.Dir, "/group-0-")
	s, err := store.Open(b.FS, snapshot, store.Options{})
	mustSucceed(t, err)
	mustSucceed(t, errors.Join(s.Prune(entry.Forever), s.Close(), b.FS.RemoveAll(snapshot+"/parity"))) // as any host but an archive does
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	want := pastOf(t, old, r.Counters[0], result.Position)
	archive := cluster.Node{Name: replicas[0], Role: cluster.Host, Archive: true}

	said, err := restore.Node(t.Context(), b, archive, vfs.NewMem(), nodetest.Dir)
	if err != nil || !strings.Contains(said, "--old") {
		t.Errorf("without its old folder, it %s: %v", said, err)
	}
	copied := backup.NodeFolder{FS: vfs.NewMem(), Dir: nodetest.Dir}
	_, err = vfs.Clone(old.FS, copied.FS, old.Dir+"/"+host.StateFolder, copied.Dir+"/"+host.StateFolder)
	mustSucceed(t, err)
	for to, from := range map[backup.NodeFolder]backup.NodeFolder{{FS: r.FS(replicas[0]), Dir: nodetest.Dir}: old, copied: {}} {
		for range 2 {
			_, err = restore.Survivor(t.Context(), b, archive, to.FS, to.Dir, from)
			mustSucceed(t, err)
		}
		origin, err := store.OriginOf(to.FS, to.Dir+"/"+host.StateFolder)
		if err != nil || origin.Position != result.Position || !slices.Equal(pastOf(t, to, r.Counters[0], result.Position), want) {
			t.Errorf("the recovery ends at %d, and the archive is %+v, or has another past: %v", result.Position, origin, err)
		}
	}

	// Its results before the drop can't be run again, but a wrong one changes its tally.
	mustSucceed(t, store.Rewind(old.FS, old.Dir+"/"+host.StateFolder, 0, 5))
	s, err = store.Open(old.FS, old.Dir+"/"+host.StateFolder, store.Options{})
	mustSucceed(t, err)
	whole, err := store.Open(copied.FS, copied.Dir+"/"+host.StateFolder, store.Options{})
	mustSucceed(t, err)
	results, through, err := whole.Results(5, 0, 1<<30)
	results[0].Outcome.Digest++
	mustSucceed(t, errors.Join(err, s.Apply(results, through), s.Close(), whole.Close()))
	_, err = restore.Survivor(t.Context(), b, archive, vfs.NewMem(), nodetest.Dir, old)
	mustFail(t, err, "other results than the backup")
}

func TestWithoutASharedStoreARecoveryVouchesOnlyOnTheOperatorsWord(t *testing.T) {
	if clocktest.Run(t, TestWithoutASharedStoreARecoveryVouchesOnlyOnTheOperatorsWord) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(10)
	backUp(t, r, b)
	left := leave(r, "history-0", "sequencer-0")
	result, err := recovery.Run(t.Context(), b, recovery.Options{Logs: left})
	if mustSucceed(t, err); result.SavedPosition != 0 || result.WholeBlock != 0 || result.Position < r.Last() {
		t.Fatalf("the recovery is %+v", result)
	}
	mustAsk(t, result.Unvouched, "--first-recovery")
	result, err = recovery.Run(t.Context(), b, recovery.Options{Logs: left, First: true})
	if mustSucceed(t, err); result.SavedPosition < r.Last() || result.Unvouched != nil {
		t.Errorf("position %d had a receipt, and the recovery is %+v", r.Last(), result)
	}
}
