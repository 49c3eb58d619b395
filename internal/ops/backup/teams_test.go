package backup_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/raftstore"
)

func changeTeams(t *testing.T, r *hosttest.Rig, changes ...protocol.TeamChange) {
	t.Helper()
	for _, change := range changes {
		_, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.ChangeTeam, &change)
		mustSucceed(t, err)
	}
}

func teamsOf(t *testing.T, r *hosttest.Rig) []protocol.Team {
	t.Helper()
	all, err := teamadmin.List(t.Context(), r.Dial(certs.Operator))
	mustSucceed(t, err)
	return all.Teams
}

func TestARecoveryKeepsTheChangesOfTeamsThatFollowedTheBackup(t *testing.T) {
	if clocktest.Run(t, TestARecoveryKeepsTheChangesOfTeamsThatFollowedTheBackup) {
		return
	}
	stolen, fresh, contract := []common.Hash{protocol.KeyDigest("stolen")}, []common.Hash{protocol.KeyDigest("fresh")}, []common.Address{{1}}
	for _, c := range []struct {
		name             string
		fromRelay, isGap bool
		hasOnlyRaft      bool // in place of the relay's archive
		retention        int  // in seconds. History seals sooner if it is short
	}{
		{"from history", false, false, false, retentionSeconds}, {"from history beyond a gap", false, true, false, retentionSeconds},
		{"from a relay", true, false, false, 600}, {"from a Raft log", true, false, true, 600},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := hosttest.NewWithWholeRaftLog(t, 2, c.retention)
			b := newBackup(t, r)
			changeTeams(t, r, protocol.TeamChange{Name: "a", Add: true, NewKeys: stolen, Sponsor: contract})
			r.Run(100)
			backUp(t, r, b)
			r.Run(100)
			beforeChanges := r.Last()
			if c.fromRelay {
				r.Stop("history-0")
			} else {
				awaitSealed(t, r, beforeChanges)
			}
			changeTeams(t, r,
				protocol.TeamChange{Name: "a", RevokedKeys: stolen, Unsponsor: contract, GasPerSecond: new(int64(1e6))},
				protocol.TeamChange{Name: "b", Add: true, NewKeys: fresh, Sponsor: contract, Deploy: new(false)},
			)
			want := teamsOf(t, r)
			r.Run(100)

			options := recovery.Options{UntilGap: c.isGap}
			if c.fromRelay {
				r.Check()
				r.Stop("sequencer-0")
				disk := r.FS("sequencer-0")
				lost := raftstore.RaftFolders
				if c.hasOnlyRaft {
					lost = []string{"relay"}
				}
				for _, name := range lost {
					mustSucceed(t, disk.RemoveAll(nodetest.Dir+"/"+name))
				}
				options.Logs = []backup.NodeFolder{{FS: disk, Dir: nodetest.Dir}}
				wipeAll(r)
			} else {
				store := objects.Folder(loseNetwork(t, r), nodetest.Dir+"/"+history.OwnStore)
				if options.Stores = []objects.Store{store}; c.isGap {
					loseSegmentWith(t, store, beforeChanges)
				}
			}
			var isUpToDate bool
			for range 2 { // to repeat it without the survivor takes nothing away
				result, err := recovery.Run(t.Context(), b, options)
				if mustSucceed(t, err); c.isGap != (result.Position < beforeChanges) {
					t.Fatalf("the changes followed position %d, and the recovery is %+v", beforeChanges, result)
				}
				isUpToDate = !result.TeamsTime.Before(result.Time)
				options.Stores, options.Logs = nil, nil
			}
			bringBack(t, r, b)
			if got := teamsOf(t, r); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("the teams are\n%v, want\n%v", got, want)
			}
			if !isUpToDate {
				t.Error("the operator is told that the teams are older than the log")
			}
		})
	}
}

// The first try goes on beyond a gap that hides a revocation. The second has the missing segment, which lies before the first try's end.
func TestARepeatedRecoveryTakesARevocationFromALateSurvivor(t *testing.T) {
	if clocktest.Run(t, TestARepeatedRecoveryTakesARevocationFromALateSurvivor) {
		return
	}
	r, stolen := hosttest.NewWithHistory(t, 2, 0, retentionSeconds), []common.Hash{protocol.KeyDigest("stolen")}
	b := newBackup(t, r)
	changeTeams(t, r, protocol.TeamChange{Name: "a", Add: true, NewKeys: stolen})
	r.Run(100)
	backUp(t, r, b)
	mustSucceed(t, vfs.Copy(b.FS, "/backup/teams", "/teams"))
	r.Run(10)
	changeTeams(t, r, protocol.TeamChange{Name: "a", RevokedKeys: stolen})
	r.Run(10)
	revokedBy, want := r.Last(), teamsOf(t, r)
	awaitSealed(t, r, revokedBy)
	r.Run(100)
	mustSucceed(t, b.FS.RemoveAll("/backup/ledger"))
	backUp(t, r, b)
	mustSucceed(t, vfs.Copy(b.FS, "/teams", "/backup/teams")) // as if no later round had got the teams from the leader
	survivor := objects.Folder(loseNetwork(t, r), nodetest.Dir+"/"+history.OwnStore)
	for _, ref := range catalogOf(t, b).Segments(0) {
		if ref.First <= revokedBy && ref.Last >= revokedBy-10 {
			mustSucceed(t, copyOfHistory(b).Delete(t.Context(), ref.Name()))
		}
	}
	for _, stores := range [][]objects.Store{nil, {survivor}} {
		result, err := recovery.Run(t.Context(), b, recovery.Options{Stores: stores, JoinGaps: true})
		if mustSucceed(t, err); result.Position <= revokedBy {
			t.Fatalf("the revocation preceded position %d, and the recovery is %+v", revokedBy, result)
		}
	}
	bringBack(t, r, b)
	if got := teamsOf(t, r); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the teams are\n%v, want\n%v", got, want)
	}
}

func loseSegmentWith(t *testing.T, store objects.Store, p entry.Position) {
	listed, err := store.List(t.Context(), segment.Segments, "")
	mustSucceed(t, err)
	for _, object := range listed {
		if ref, _ := segment.ParseRef(object.Name, object.Bytes); ref.First <= p && p <= ref.Last {
			mustSucceed(t, store.Delete(t.Context(), object.Name))
		}
	}
}
