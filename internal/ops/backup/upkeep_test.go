package backup_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects/objectstest"
)

func TestOneDamagedSmallFileStopsNoRecovery(t *testing.T) {
	if clocktest.Run(t, TestOneDamagedSmallFileStopsNoRecovery) {
		return
	}
	for _, name := range []string{"network", "teams"} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, 600)
			b := newBackup(t, r)
			r.Run(100)
			backUp(t, r, b)
			wipeAll(r)
			flipBit(t, b.FS, "/backup/"+name)
			result, err := recovery.FromStores(t.Context(), b, nil)
			mustSucceed(t, err)
			flipBit(t, b.FS, "/backup/"+name)
			bringBack(t, r, b)
			checkSums(t, r, result.Position)
		})
	}
}

func TestARunningBackupFillsAnEmptiedFolderAgain(t *testing.T) {
	if clocktest.Run(t, TestARunningBackupFillsAnEmptiedFolderAgain) {
		return
	}
	for _, kind := range []string{"own stores", "a bucket"} {
		t.Run(kind, func(t *testing.T) {
			var store []string
			if kind == "a bucket" {
				store = append(store, objectstest.Bucket(t))
			}
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds, store...)
			b := newBackup(t, r)
			ctx, stop := context.WithCancel(t.Context())
			done := make(chan struct{})
			defer func() { stop(); <-done }()
			go func() {
				defer close(done)
				t.Log(b.Keep(ctx, r.Operator, backup.Schedule{Groups: once.Groups, Every: time.Second}))
			}()
			isFull := func() bool {
				names, _ := b.FS.List(b.Dir)
				return !slices.ContainsFunc([]string{"network", "teams", "ledger"}, func(part string) bool { return !slices.Contains(names, part) }) &&
					slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "group-1-") })
			}
			r.Until("the backup has all its parts", isFull)
			mustSucceed(t, b.FS.Rename(b.Dir, "/gone"))
			mustSucceed(t, b.FS.MkdirAll(b.Dir, 0o755))
			r.Run(100)
			last := r.Last()
			r.Until("it has them again", isFull)
			r.Until("it has all of history", func() bool {
				sealed := catalogOf(t, b)
				return sealed.End().Last >= last && len(sealed.Gaps()) == 0
			})
			stop()
			<-done
			wipeAll(r)
			result, err := recovery.FromStores(t.Context(), b, nil)
			if mustSucceed(t, err); result.Position < last {
				t.Fatalf("the recovery ends at position %d, before %d", result.Position, last)
			}
			bringBack(t, r, b)
			checkSums(t, r, result.Position)
		})
	}
}
