package backup_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

func TestARecoveryTakesNoSegmentOfAnotherRecoverysLog(t *testing.T) {
	if clocktest.Run(t, TestARecoveryTakesNoSegmentOfAnotherRecoverysLog) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	outrunHistory(t, r, b)
	store := objects.Folder(b.FS, b.FS.PathJoin(b.Dir, history.OwnStore))
	// It is empty, so a recovery that counts it fails at its damage.
	foreign := segment.Ref{FirstBlock: 2, LastBlock: 1 << 20, Log: 2}
	mustSucceed(t, store.Put(t.Context(), foreign.Name(), strings.NewReader(""), 0))
	_, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
}
