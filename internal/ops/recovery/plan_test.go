package recovery

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/objects"
)

// The gap has no entries, so all positions are there. But those before it may be of a fork's other side.
func TestNothingIsReplayedFromBeforeAGapWithoutTheOperatorsWord(t *testing.T) {
	store := storeWith(t)
	for _, ref := range []segment.Ref{{FirstBlock: 1, LastBlock: 20, First: 1, Last: 5}, {FirstBlock: 31, LastBlock: 40, First: 6, Last: 9}} {
		if err := store.Put(t.Context(), ref.Name(), strings.NewReader(""), 0); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		state    entry.Position
		joinGaps bool
		refused  bool
	}{{4, false, true}, {4, true, false}, {5, false, false}} {
		r := &recovery{Backup: &backup.Backup{Cluster: &cluster.File{}}, Options: Options{JoinGaps: c.joinGaps}}
		sealed := catalog.New(store, r.vouching(40))
		err := errors.Join(sealed.Refresh(t.Context(), true), backup.CheckWhole(sealed, c.state))
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--join-gaps") {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

// storeWith returns a store with segments, each given as its first and last block.
func storeWith(t *testing.T, segments ...[2]uint64) objects.Store {
	store := objects.Folder(vfs.NewMem(), "/store")
	c, err := catalog.New(store, &cluster.File{}), store.Create(t.Context())
	for _, blocks := range segments {
		ref, data := segmenttest.Side{}.Segment(blocks[0], blocks[1])
		err = errors.Join(err, c.Put(t.Context(), ref, data))
	}
	if err != nil {
		t.Fatal(err)
	}
	return store
}
