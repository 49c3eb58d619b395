package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/platform/objects"
)

// A holding is a store's segments, each as its first and last block. Of those in dropped it has only a merged index.
type holding struct {
	side              segmenttest.Side
	dropped, segments [][2]uint64
}

func (h holding) store(t *testing.T) objects.Store {
	ctx, store := t.Context(), objects.Folder(vfs.NewMem(), "/store")
	c, err := catalog.New(store, &cluster.File{}), store.Create(ctx)
	put := func(segments [][2]uint64) {
		for _, blocks := range segments {
			ref, data := h.side.Segment(blocks[0], blocks[1])
			err = errors.Join(err, c.Put(ctx, ref, data))
		}
	}
	put(h.dropped)
	_, failure := c.Merge(ctx, catalog.All)
	for _, ref := range c.Segments(0) {
		err = errors.Join(err, store.Delete(ctx, ref.Name()))
	}
	if put(h.segments); err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	return store
}

func TestStoresAreJoinedOnlyIfTheyAreOfOneSide(t *testing.T) {
	const differ = "are of different sides"
	goneBack, forked := segmenttest.Side{Name: 1, LateSeconds: 5}, segmenttest.Side{Name: 1}
	early, late := [][2]uint64{{1, 10}, {11, 20}}, [][2]uint64{{401, 410}}
	between := [][2]uint64{{1, 100}, {101, 200}, {201, 300}, {301, 400}}
	for name, c := range map[string]struct {
		own, other holding
	}{
		"segments that meet, with equal times": {holding{segments: [][2]uint64{{21, 30}}}, holding{forked, nil, early}},
		"a short gap":                          {holding{segments: [][2]uint64{{200, 210}}}, holding{goneBack, nil, early}},
		"a gap with an index":                  {holding{dropped: between, segments: late}, holding{goneBack, nil, early}},
		"a gap, and both ends in one store":    {holding{segments: [][2]uint64{{1, 30}, {401, 410}}}, holding{goneBack, nil, early}},
		"an index beyond the end":              {holding{segments: early}, holding{goneBack, between, nil}},
		"an index before the first segment":    {holding{segments: late}, holding{goneBack, between, nil}},
		"a long gap":                           {holding{segments: late}, holding{goneBack, nil, early}},
		"a long gap, after a shared past":      {holding{segments: [][2]uint64{{1, 10}, {401, 410}}}, holding{goneBack, nil, early}},
		"a long gap after an index":            {holding{segments: [][2]uint64{{801, 810}}}, holding{goneBack, between, nil}},
		"a gap with an index, and equal times": {holding{dropped: between, segments: late}, holding{forked, nil, early}},
	} {
		t.Run(name, func(t *testing.T) {
			check := func() error {
				u := &Union{Replicas: map[string][]*Replica{}}
				err := errors.Join(u.Add(t.Context(), c.own.store(t), catalog.Lineage{}), u.Add(t.Context(), c.other.store(t), catalog.Lineage{}))
				return errors.Join(err, u.CheckOneSide(t.Context(), func(*Replica) bool { return true }))
			}
			if err := check(); err == nil || !strings.Contains(err.Error(), differ) {
				t.Errorf("two sides give %v", err)
			}
			c.other.side = c.own.side
			if err := check(); err != nil {
				t.Errorf("one side gives %v", err)
			}
		})
	}
}

func TestALedgerOfAnotherSideIsRefused(t *testing.T) {
	b := &Backup{Cluster: &cluster.File{}}
	catalogOf := func(h holding) (*catalog.Catalog, objects.Store) {
		store := h.store(t)
		c := catalog.New(store, b.Cluster)
		if err := c.Refresh(t.Context(), true); err != nil {
			t.Fatal(err)
		}
		return c, store
	}
	l := ledger.New(b.Cluster)
	own, store := catalogOf(holding{segments: [][2]uint64{{1, 20}}})
	if err := errors.Join(b.AdvanceLedger(t.Context(), l, own, store, nil), b.CheckLedgerSide(t.Context(), own, l)); err != nil {
		t.Fatal(err)
	}
	for _, blocks := range [][2]uint64{{1, 30}, {401, 410}} {
		other, _ := catalogOf(holding{side: segmenttest.Side{Name: 1, LateSeconds: 5}, segments: [][2]uint64{blocks}})
		if err := b.CheckLedgerSide(t.Context(), other, l); !errors.Is(err, entry.ErrFork) {
			t.Errorf("blocks %v of the other side give %v", blocks, err)
		}
		same, _ := catalogOf(holding{segments: [][2]uint64{blocks}})
		var want error
		if blocks[0] > 1 { // the ledger ends in the gap
			want = ErrUnlinked
		}
		if err := b.CheckLedgerSide(t.Context(), same, l); !errors.Is(err, want) {
			t.Errorf("blocks %v of the same side give %v, not %v", blocks, err, want)
		}
	}
}
