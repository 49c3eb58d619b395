package backup_test

import (
	"bytes"
	"slices"
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

// withAnUnsealedEntry returns history's store, and its object that has an entry which will not be sealed.
func withAnUnsealedEntry(t *testing.T, r *hosttest.Rig, b *backup.Backup) (store objects.Store, last objects.Object, saved entry.Position, isSaved func() bool) {
	r.Run(100)
	r.Check()
	backUp(t, r, b)
	saved, log := saveUnsettled(t, r), catalogOf(t, b).End().Log
	store = objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	isSaved = func() bool {
		batches, err := history.ReadUnsealed(t.Context(), store, log)
		return err == nil && slices.ContainsFunc(batches, func(b *entry.Batch) bool { return b.Last == saved && len(b.Entries) > 0 })
	}
	r.Until("history has saved the entry", isSaved)
	r.Until("the objects are listed", func() bool {
		listed, err := store.List(t.Context(), history.UnsealedDirectory, "")
		if err == nil {
			last = listed[len(listed)-1]
		}
		return err == nil
	})
	return store, last, saved, isSaved
}

func TestHistorySavesADamagedUnsealedObjectAgain(t *testing.T) {
	if clocktest.Run(t, TestHistorySavesADamagedUnsealedObjectAgain) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	_, last, _, isSaved := withAnUnsealedEntry(t, r, newBackup(t, r))
	flipBit(t, r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore+"/"+last.Name)
	r.Until("history has saved the entry again", isSaved)
}

// A writer of the old log was frozen during the recovery, and its upload ends after that.
func TestALateUnsealedObjectIsNoPartOfTheRecoveredLog(t *testing.T) {
	if clocktest.Run(t, TestALateUnsealedObjectIsNoPartOfTheRecoveredLog) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	store, late, lost, _ := withAnUnsealedEntry(t, r, b)
	data, err := store.Read(t.Context(), late.Name, 0, int(late.Bytes))
	mustSucceed(t, err)
	for range 2 { // the second recovery meets it too
		wipeAll(r)
		result, err := recovery.FromStores(t.Context(), b, nil)
		if mustSucceed(t, err); result.Position != lost-1 {
			t.Fatalf("only the late object has position %d, but the recovery is %+v", lost, result)
		}
		mustSucceed(t, copyOfHistory(b).Put(t.Context(), late.Name, bytes.NewReader(data), late.Bytes))
		bringBack(t, r, b)
		checkSums(t, r, result.Position)
		mustSucceed(t, b.Keep(t.Context(), r.Dial(certs.Operator), once))
	}
}
