package backup_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// The snapshot's last batch lies beyond history's end, where no hash tells a fork's sides apart.
func TestASnapshotBeyondHistoryIsJudgedByItsResults(t *testing.T) {
	if clocktest.Run(t, TestASnapshotBeyondHistoryIsJudgedByItsResults) {
		return
	}
	expectJudgedByResults(t, func(s *store.Store, proof protocol.Proof) {
		proof.Seq, proof.Block, proof.Position, proof.Hash = proof.Seq+1e6, proof.Block+1e6, proof.Position+1e6, 7
		s.Reach(proof)
	}, restoreFrom)
}

// All the group's hosts would be restored from it, and agree.
func TestASnapshotThatOnlyOneHostHasComputedIsJudgedByItsResults(t *testing.T) {
	if clocktest.Run(t, TestASnapshotThatOnlyOneHostHasComputedIsJudgedByItsResults) {
		return
	}
	expectJudgedByResults(t, markAsUnconfirmed, restoreFrom)
}

// It would replace the last sound one.
func TestABackupPublishesNoSnapshotWithAnotherResultThanHistory(t *testing.T) {
	if clocktest.Run(t, TestABackupPublishesNoSnapshotWithAnotherResultThanHistory) {
		return
	}
	expectJudgedByResults(t, markAsUnconfirmed, func(t *testing.T, r *hosttest.Rig, b *backup.Backup, snapshot string) error {
		mustSucceed(t, b.FS.Rename(snapshot, b.Dir+"/work/"+b.FS.PathBase(snapshot)))
		err := b.Keep(t.Context(), r.Operator, once)
		backUp(t, r, b)
		mustSucceed(t, restoreFrom(t, r, b, ""))
		return err
	})
}

func markAsUnconfirmed(s *store.Store, proof protocol.Proof) {
	s.Reach(proof)
	s.NoteKeeper(1)
}

func restoreFrom(t *testing.T, _ *hosttest.Rig, b *backup.Backup, _ string) error {
	_, err := restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir)
	return err
}

// expectJudgedByResults uses a true snapshot, and one with another result. It gives mark a proof that history has.
func expectJudgedByResults(t *testing.T, mark func(*store.Store, protocol.Proof), use func(*testing.T, *hosttest.Rig, *backup.Backup, string) error) {
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	original := newBackup(t, r)
	r.Run(1)
	early, err := peers.Ask(t.Context(), r.Operator.Relays(), protocol.Follow, &protocol.FollowRequest{Need: 1}, peers.Patience)
	mustSucceed(t, err)
	r.Run(100)
	r.Check()
	backUp(t, r, original)
	for _, isForked := range []bool{false, true} {
		b := afterPowerLoss(original)
		names, err := b.FS.List(b.Dir)
		mustSucceed(t, err)
		path := b.Dir + "/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "group-0-") })]
		s, err := store.Open(b.FS, path, store.Options{})
		mustSucceed(t, err)
		// A relay's proof names no log, and so would not be compared with history.
		if early.Reached.Log = s.Reached().Log; early.Reached.Log == 0 {
			t.Fatal("the snapshot names no log")
		}
		results, through, err := s.Results(0, 0, math.MaxInt)
		mustSucceed(t, errors.Join(err, s.Close(), b.FS.RemoveAll(path)))
		if isForked {
			results[len(results)/2].Outcome.Digest++
		}
		s, err = store.Open(b.FS, path, store.Options{})
		mustSucceed(t, err)
		mustSucceed(t, s.Apply([]protocol.Result{{Outcome: r.File.GenesisOutcome(0)}}, 0))
		mark(s, early.Reached)
		mustSucceed(t, errors.Join(s.Apply(results, through), s.Close()))

		if err := use(t, r, b, path); isForked {
			mustFail(t, err, "has another result at position")
		} else {
			mustSucceed(t, err)
		}
	}
}
