package backup_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/lab/known"
)

func TestARecoveryKeepsReceiptsOfWhichNoDiskIsLeft(t *testing.T) {
	known.Bug(t, 107)
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	recovery, err := b.Recover(t.Context(), nil)
	if mustSucceed(t, err); recovery.Position < r.Last() {
		t.Errorf("position %d had a receipt, but the recovery ends at %d", r.Last(), recovery.Position)
	}
}
