package backup_test

import (
	"errors"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// afterALostRecovery ends the log at an early disk, and loses that recovery's folder. It returns all survivors, of which one has more.
func afterALostRecovery(t *testing.T) (*hosttest.Rig, []backup.NodeFolder) {
	r, _ := withBucket(t)
	awaitSealed(t, r, r.Last())
	r.Stop("history-0")
	r.Run(10)
	early := backup.NodeFolder{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}
	r.Run(100)
	r.Check()
	late := leave(r, "sequencer-0")
	first, err := recovery.Run(t.Context(), newBackup(t, r), recovery.Options{Logs: []backup.NodeFolder{early}})
	if err != nil || first.Position >= r.Last() {
		t.Fatalf("only the late survivor has position %d, and the first recovery is %+v, %v", r.Last(), first, err)
	}
	return r, append(late, early)
}

// Bug 552.
func TestLateSurvivorsCountAfterTheFolderOfARecoveryIsLost(t *testing.T) {
	if clocktest.Run(t, TestLateSurvivorsCountAfterTheFolderOfARecoveryIsLost) {
		return
	}
	r, survivors := afterALostRecovery(t)
	b := newBackup(t, r)
	second, err := recovery.Run(t.Context(), b, recovery.Options{Logs: survivors, First: true})
	if mustSucceed(t, err); second.Position < r.Last() {
		t.Errorf("a survivor has position %d, but the second recovery ends at %d: %+v", r.Last(), second.Position, second)
	}
	bringBack(t, r, b)
	checkSums(t, r, second.Position)
}

// The lost recovery's log may have run and left no trace, and its clients then have other receipts for the later positions.
func TestALateSurvivorIsConfirmedOnlyOnTheOperatorsWordAfterALostRecovery(t *testing.T) {
	if clocktest.Run(t, TestALateSurvivorIsConfirmedOnlyOnTheOperatorsWordAfterALostRecovery) {
		return
	}
	r, survivors := afterALostRecovery(t)
	b := newBackup(t, r)
	for range 2 {
		second, err := recovery.Run(t.Context(), b, recovery.Options{Logs: survivors})
		if question, asks := errors.AsType[*backup.Question](err); asks && question.Yes == "add --first-recovery" { // the lost one has sealed nothing
			return
		}
		if mustSucceed(t, err); second.Position < r.Last() || second.SavedPosition > r.Last()-50 {
			t.Errorf("only the late survivor has the last positions up to %d, and the second recovery is %+v", r.Last(), second)
		}
	}
}

// A recovery of version 4 has left no note in the store.
func TestASecondRecoveryLeavesOutALateSurvivorOnlyOnTheOperatorsWord(t *testing.T) {
	if clocktest.Run(t, TestASecondRecoveryLeavesOutALateSurvivorOnlyOnTheOperatorsWord) {
		return
	}
	r, survivors := afterALostRecovery(t)
	store, err := newBackup(t, r).OpenStore()
	mustSucceed(t, err)
	notes, err := store.List(t.Context(), backup.NotesDirectory, "")
	mustSucceed(t, errors.Join(err, store.Delete(t.Context(), notes[0].Name)))
	options := recovery.Options{Logs: survivors, First: true}
	second, err := recovery.Run(t.Context(), newBackup(t, r), options)
	if _, asks := errors.AsType[*backup.Question](err); asks {
		options.UntilGap = true
		_, err = recovery.Run(t.Context(), newBackup(t, r), options)
		mustSucceed(t, err)
	} else if mustSucceed(t, err); second.Position < r.Last() {
		t.Errorf("a survivor has position %d, but the second recovery ends at %d without a question", r.Last(), second.Position)
	}
}
