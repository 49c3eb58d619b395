package backup_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/lab/known"
)

// The last transactions are on no disk that is left. The recovery must not claim them, and must keep all that it names.
func TestARecoveryWithoutAnySurvivorNamesWhatItKeeps(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	recovery, err := b.Recover(t.Context(), nil)
	if mustSucceed(t, err); recovery.SavedPosition == 0 || recovery.SavedPosition != recovery.Position || recovery.Position > r.Last()-200 {
		t.Fatalf("history stopped 200 positions before %d, but the recovery is %+v", r.Last(), recovery)
	}
	bringBack(t, r, b)
	checkSums(t, r, recovery.SavedPosition)
}

func TestARecoveryKeepsReceiptsOfWhichNoDiskIsLeft(t *testing.T) {
	known.Bug(t, 107).FailsWith("had a receipt")
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	recovery, err := b.Recover(t.Context(), nil)
	if mustSucceed(t, err); recovery.Position < r.Last() {
		t.Errorf("position %d had a receipt, but the recovery ends at %d", r.Last(), recovery.Position)
	}
}
