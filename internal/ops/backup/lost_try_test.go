package backup_test

import (
	"testing"

	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/known"
)

func TestLateSurvivorsCountAfterTheFolderOfARecoveryIsLost(t *testing.T) {
	known.Bug(t, 552).MayFailWith("but the second recovery ends at") // only if the early disk ends in an open block
	if clocktest.Run(t, TestLateSurvivorsCountAfterTheFolderOfARecoveryIsLost) {
		return
	}
	r, _ := withBucket(t)
	awaitSealed(t, r, r.Last())
	r.Stop("history-0")
	r.Run(10)
	early := backup.NodeFolder{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}
	r.Run(100)
	r.Check()
	late := leave(r, "sequencer-0")
	first, err := newBackup(t, r).RecoverWith(t.Context(), backup.RecoverOptions{Logs: []backup.NodeFolder{early}})
	if err != nil || first.Position >= r.Last() {
		t.Fatalf("only the late survivor has position %d, and the first recovery is %+v, %v", r.Last(), first, err)
	}

	second, err := newBackup(t, r).RecoverWith(t.Context(), backup.RecoverOptions{Logs: append(late, early), First: true})
	if mustSucceed(t, err); second.Position < r.Last() {
		t.Errorf("a survivor has position %d, but the second recovery ends at %d: %+v", r.Last(), second.Position, second)
	}
}
