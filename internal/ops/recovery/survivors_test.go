package recovery

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// raftRemnant returns a sequencer's, with an empty archive and batches of these hashes.
func raftRemnant(t *testing.T, term, committed uint64, hashes ...uint64) *remnant {
	archive, err := logstore.Open(logstore.Options{FS: vfs.NewMem(), Dir: "/relay", Log: slog.New(slog.DiscardHandler), Damaged: func(error) {}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = archive.Close() })
	raft := &raftstore.Remains{Committed: committed, End: protocol.LogEnd{Term: term, Index: uint64(len(hashes))}}
	for _, hash := range hashes {
		raft.Batches = append(raft.Batches, &entry.Batch{Seq: raft.Head.Seq + 1, Parent: raft.Head.Hash, Hash: hash})
		raft.Head = protocol.Head{Seq: raft.Head.Seq + 1, Hash: hash}
	}
	return &remnant{archive: archive, raft: raft}
}

func TestSurvivorsThatDifferAreAnError(t *testing.T) {
	all := remnants{raftRemnant(t, 1, 3, 10, 21, 31), raftRemnant(t, 1, 2, 10, 20)}
	if _, _, err := all.next(protocol.Head{}); !errors.Is(err, entry.ErrFork) {
		t.Errorf("got %v", err)
	}
}

func TestTheUncommittedRestComesFromTheBestRaftLog(t *testing.T) {
	all := remnants{raftRemnant(t, 1, 1, 10, 21, 31), raftRemnant(t, 2, 1, 10, 20)}
	batches, committed, err := all.next(protocol.Head{Seq: 1, Hash: 10})
	if err != nil || committed || len(batches) != 1 || batches[0].Hash != 20 {
		t.Errorf("got %v, committed %t, %v", batches, committed, err)
	}
	if batches, _, err = all.next(protocol.Head{Seq: 2, Hash: 20}); err != nil || len(batches) > 0 {
		t.Errorf("a replaced record follows: %v, %v", batches, err)
	}
}

func TestARaftLogLeadsPastWhatAnotherSurvivorCannotRead(t *testing.T) {
	unreadable := raftRemnant(t, 1, 3, 10, 20, 30)
	unreadable.raft.Batches = nil
	all := remnants{unreadable, raftRemnant(t, 1, 1, 10, 20)}
	if batches, _, err := all.next(protocol.Head{Seq: 1, Hash: 10}); err != nil || len(batches) != 1 {
		t.Errorf("got %v, %v", batches, err)
	}
	if _, _, err := all.next(protocol.Head{Seq: 2, Hash: 20}); !errors.Is(err, errUnreachable) {
		t.Errorf("the last batch is given up without a word: %v", err)
	}
}

func TestUnsealedBatchesNeverContradictASurvivor(t *testing.T) {
	all, unsealed := remnants{raftRemnant(t, 1, 2, 10, 20)}, raftRemnant(t, 1, 3, 10, 21, 31).raft.Batches
	if batches, _, err := all.next(protocol.Head{Seq: 1, Hash: 10}, unsealed); err != nil || len(batches) != 1 || batches[0].Hash != 20 {
		t.Errorf("got %v, %v", batches, err)
	}
	if batches, _, err := all.next(protocol.Head{Seq: 2, Hash: 20}, unsealed); err != nil || len(batches) > 0 {
		t.Errorf("the other side of the fork follows: %v, %v", batches, err)
	}
}

func TestTheTeamsComeFromTheBestRaftLog(t *testing.T) {
	deposed, best := raftRemnant(t, 1, 1, 10, 21, 31), raftRemnant(t, 2, 1, 10, 20)
	deposed.log, deposed.raft.Teams = 7, &protocol.TeamsExport{ClockMs: 300}
	best.log, best.raft.Teams = 7, &protocol.TeamsExport{ClockMs: 200}
	p := &plan{recovery: &recovery{Backup: &backup.Backup{FS: vfs.NewMem(), Dir: "/"}, survivors: remnants{deposed, best}}}
	if teams, err := p.newestTeams(backup.Identity{Log: 7}); err != nil || teams.Export != best.raft.Teams {
		t.Errorf("got %+v, %v", teams.Export, err)
	}
	for _, order := range []remnants{{deposed, best}, {best, deposed}} { // each in a recovery of its own
		p.FS = vfs.NewMem()
		var teams backup.SavedTeams
		for i := range order {
			var err error
			p.survivors = order[i : i+1]
			if teams, err = p.newestTeams(backup.Identity{Log: 7}); err == nil {
				err = p.Root().In(backup.TeamsFile).WriteChecked(teams)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if teams.Export.ClockMs != best.raft.Teams.ClockMs {
			t.Errorf("after two recoveries: %+v", teams.Export)
		}
	}
}

func TestTheTeamsComeFromTheLatestLogThatRan(t *testing.T) {
	former := backup.Identity{Log: 9, Past: map[uint64]uint64{7: 100, 8: 200, 5: 0}} // 5 was a try that never ran
	for _, c := range []struct {
		saved, offered uint64
		clockMs        int64 // the survivor's; the backup's is 200
		yields         bool
	}{
		{9, 7, 300, false}, {8, 7, 300, false}, {7, 5, 300, false}, {9, 9, 100, false}, {0, 9, 100, false},
		{7, 9, 100, true}, {7, 8, 100, true}, {9, 9, 300, true}, {0, 9, 300, true},
	} {
		survivor := raftRemnant(t, 1, 1, 10)
		survivor.log, survivor.raft.Teams = c.offered, &protocol.TeamsExport{ClockMs: c.clockMs}
		if teams := (backup.SavedTeams{Export: &protocol.TeamsExport{ClockMs: 200}, Log: c.saved}); yieldTo(teams, survivor, former) != c.yields {
			t.Errorf("%+v does not hold", c)
		}
	}
}
