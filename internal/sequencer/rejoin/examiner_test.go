package rejoin

import (
	"errors"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The log has gone back, changed its list of nodes, and made more blocks than the lost branch, all within one block.timestamp.
func TestABranchThatWasLostWhileTheTimeStoodStillIsNoStray(t *testing.T) {
	const now = 1_800_000_000
	roster := &namedRoster{protocol.Roster{Version: 2}, now}
	lost, own := protocol.Proof{Roster: 1, Block: 1000, Time: now}, protocol.Proof{Block: 2000, Time: now}
	if roster.wasLeftBy(lost, own, now) {
		t.Error("the node that has seen lost transactions is called a stray")
	}
	if !roster.wasLeftBy(lost, own, now-1) {
		t.Error("under a time that moves, a branch that has missed so many blocks is no stray")
	}
}

func TestASequencerThatDerivesARecordInAnotherWayThanBeforeStops(t *testing.T) {
	before := protocol.Proof{Log: 1, Seq: 7, Block: 3, Time: 9, Tenure: 5, Hash: 100}
	var m ProofMemo
	m.proof.Store(&before)
	otherHash, otherLeader, otherLog := before, before, before
	otherHash.Hash = 101
	otherLeader.Hash, otherLeader.Tenure = 101, 7
	otherLog.Hash, otherLog.Log = 101, 3
	if err := m.Check(otherHash); !errors.Is(err, entry.ErrFork) {
		t.Errorf("another batch from the same record: %v", err)
	}
	if err := errors.Join(m.Check(before), m.Check(otherLeader), m.Check(otherLog)); err != nil {
		t.Error(err)
	}
}
