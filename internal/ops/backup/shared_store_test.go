package backup_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

// Bug 602.
func TestUploadsToHistorysOwnStoreDoNoHarm(t *testing.T) {
	if clocktest.Run(t, TestUploadsToHistorysOwnStoreDoNoHarm) {
		return
	}
	r, b := withBucket(t)
	schedule := backup.Schedule{Upload: r.File.History.Store}
	store, err := b.OpenStore()
	mustSucceed(t, err)
	mustFail(t, b.Keep(t.Context(), r.Operator, schedule), "is a store of history")
	if labels, err := store.List(t.Context(), objects.Labels, ""); err != nil || len(labels) != 1 {
		t.Fatalf("after the refusal, the labels are %v, %v", labels, err)
	}

	// Version 4 did not refuse. Uploads that it has begun there go on, also after a recovery.
	for _, name := range []string{upload.Place{Series: 7}.Label(), objects.Labels + "/desktop.ini"} {
		mustSucceed(t, store.Put(t.Context(), name, strings.NewReader("x"), 1))
	}
	round(t, r, b, schedule)
	sealMore(t, r)
	loseNetwork(t, r)
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
	mustSucceed(t, b.Keep(t.Context(), r.Dial(certs.Operator), backup.Schedule{}))
}
