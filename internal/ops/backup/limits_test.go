package backup_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/known"
)

// The last transactions are on no disk that is left. The recovery must not claim them, and must keep all that it names.
func TestARecoveryWithoutAnySurvivorNamesWhatItKeeps(t *testing.T) {
	if clocktest.Run(t, TestARecoveryWithoutAnySurvivorNamesWhatItKeeps) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	result, err := recovery.Run(t.Context(), b, recovery.Options{First: true})
	if mustSucceed(t, err); result.SavedPosition == 0 || result.SavedPosition != result.Position || result.Position > r.Last()-200 {
		t.Fatalf("history stopped 200 positions before %d, but the recovery is %+v", r.Last(), result)
	}
	bringBack(t, r, b)
	checkSums(t, r, result.SavedPosition)
}

func TestARecoveryKeepsReceiptsOfWhichNoDiskIsLeft(t *testing.T) {
	known.Bug(t, 107).FailsWith("had a receipt")
	if clocktest.Run(t, TestARecoveryKeepsReceiptsOfWhichNoDiskIsLeft) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	result, err := recovery.FromStores(t.Context(), b, nil)
	if mustSucceed(t, err); result.Position < r.Last() {
		t.Errorf("position %d had a receipt, but the recovery ends at %d", r.Last(), result.Position)
	}
}

// This is what is kept of bug 483: a refusal that names the group, and no state that is made up.
func TestASecondBackupMakesUpForALostSnapshot(t *testing.T) {
	if clocktest.Run(t, TestASecondBackupMakesUpForALostSnapshot) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	second := afterPowerLoss(b)
	wipeAll(r)
	loseTables(t, b)
	if _, err := recovery.FromStores(t.Context(), b, nil); err == nil || !strings.Contains(err.Error(), "the state of group 0") {
		t.Fatalf("a recovery without the only snapshot of group 0 ended with %v", err)
	}
	result, err := recovery.Run(t.Context(), second, recovery.Options{First: true})
	if mustSucceed(t, err); result.SavedPosition != result.Position || result.Position < r.Last() {
		t.Errorf("the log ended at %d, but the second backup's recovery is %+v", r.Last(), result)
	}
}
