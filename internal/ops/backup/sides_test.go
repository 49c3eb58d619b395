package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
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

// Nothing links the segments of these across a long gap.
var bare, bareGoneBack = segmenttest.Side{NoTenures: true}, segmenttest.Side{Name: 1, LateSeconds: 5, NoTenures: true}

func TestStoresAreJoinedOnlyIfTheyAreOfOneSide(t *testing.T) {
	const differ, unlinked = "are of different sides", "--join-gaps"
	goneBack, forked := segmenttest.Side{Name: 1, LateSeconds: 5}, segmenttest.Side{Name: 1}
	early, late := [][2]uint64{{1, 10}, {11, 20}}, [][2]uint64{{401, 410}}
	between := [][2]uint64{{1, 100}, {101, 200}, {201, 300}, {301, 400}}
	for name, c := range map[string]struct {
		own, other holding
		refusal    string
	}{
		"segments that meet, with equal times": {holding{segments: [][2]uint64{{21, 30}}}, holding{forked, nil, early}, differ},
		"a short gap":                          {holding{segments: [][2]uint64{{200, 210}}}, holding{goneBack, nil, early}, differ},
		"a gap with an index":                  {holding{dropped: between, segments: late}, holding{goneBack, nil, early}, differ},
		"a gap, and both ends in one store":    {holding{segments: [][2]uint64{{1, 30}, {401, 410}}}, holding{goneBack, nil, early}, differ},
		"an index beyond the end":              {holding{segments: early}, holding{goneBack, between, nil}, differ},
		"an index before the first segment":    {holding{segments: late}, holding{goneBack, between, nil}, differ},
		"a long gap":                           {holding{segments: late}, holding{goneBack, nil, early}, differ},
		"a long gap, after a shared past":      {holding{segments: [][2]uint64{{1, 10}, {401, 410}}}, holding{goneBack, nil, early}, differ},
		"a long gap after an index":            {holding{segments: [][2]uint64{{801, 810}}}, holding{goneBack, between, nil}, differ},
		"a gap with an index, and equal times": {holding{dropped: between, segments: late}, holding{forked, nil, early}, differ},
		"a long gap, without tenures":          {holding{bare, nil, late}, holding{bareGoneBack, nil, early}, unlinked},
		"the same, after a shared past":        {holding{bare, nil, [][2]uint64{{1, 10}, {401, 410}}}, holding{bareGoneBack, nil, early}, unlinked},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(joinGaps bool) error {
				u := &union{replicas: map[string][]*replica{}}
				err := errors.Join(u.add(t.Context(), c.own.store(t), catalog.Lineage{}), u.add(t.Context(), c.other.store(t), catalog.Lineage{}))
				return errors.Join(err, u.checkOneSide(t.Context(), func(*replica) bool { return true }, joinGaps))
			}
			if err := check(c.refusal == differ); err == nil || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("two sides give %v", err)
			}
			c.other.side = c.own.side
			if err := check(c.refusal == unlinked); err != nil {
				t.Errorf("one side gives %v", err)
			}
		})
	}
}

// A store that has lost the middle of its history vouches for both ends. One that took them across a gap does not, until that is filled.
func TestAStoreDoesNotVouchAcrossAGapThatItNeverCompared(t *testing.T) {
	own, goneBack := bare, bareGoneBack
	early, late := [][2]uint64{{1, 10}, {11, 20}}, [][2]uint64{{401, 410}, {411, 420}}
	for name, c := range map[string]struct {
		held, added holding
		dropped     bool // the segments before block 411, once they have a merged index
		refused     bool
	}{
		"another side after its own":  {holding{own, nil, early}, holding{goneBack, nil, late}, false, true},
		"another side before its own": {holding{own, nil, late}, holding{goneBack, nil, early}, false, true},
		"another side in a gap":       {holding{own, nil, [][2]uint64{{1, 20}, {801, 810}}}, holding{goneBack, nil, late}, false, true},
		"its own side, unlinked":      {holding{own, nil, early}, holding{own, nil, late}, false, true},
		"after a short gap":           {holding{own, nil, early}, holding{own, nil, [][2]uint64{{200, 210}}}, false, false},
		"at the edge of a loss":       {holding{own, nil, [][2]uint64{{1, 20}, {401, 410}}}, holding{own, nil, [][2]uint64{{21, 30}, {411, 420}}}, false, false},
		"filled, and then dropped": {holding{own, nil, [][2]uint64{{1, 5}, {6, 10}, {11, 15}, {16, 20}}},
			holding{own, nil, [][2]uint64{{401, 410}, {411, 420}, {21, 100}, {101, 200}, {201, 400}}}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, store := t.Context(), c.held.store(t)
			sealed := catalog.New(store, &cluster.File{})
			err := sealed.Refresh(ctx, true)
			for _, blocks := range c.added.segments {
				ref, data := c.added.side.Segment(blocks[0], blocks[1])
				err = errors.Join(err, sealed.Add(ctx, ref, data))
			}
			for merged := c.dropped; merged && err == nil; {
				merged, err = sealed.Merge(ctx, catalog.All)
			}
			for _, ref := range sealed.Segments(0) {
				if c.dropped && ref.LastBlock < 411 {
					err = errors.Join(err, store.Delete(ctx, ref.Name()))
				}
			}
			heir := objects.Folder(vfs.NewMem(), "/heir") // as a restore makes it
			if err = errors.Join(err, heir.Create(ctx), catalog.CopyDisputes(ctx, store, heir), new(Backup).copyObjects(ctx, store, heir)); err != nil {
				t.Fatal(err)
			}
			for _, s := range []objects.Store{store, heir} {
				u, all := &union{replicas: map[string][]*replica{}}, func(*replica) bool { return true }
				if err := errors.Join(u.add(ctx, s, catalog.Lineage{}), u.checkOneSide(ctx, all, true)); err != nil {
					t.Fatalf("with the operator's word, %v gives %v", s, err)
				}
				if err := u.checkOneSide(ctx, all, false); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--join-gaps") {
					t.Errorf("%v gives %v", s, err)
				}
				k := &keeper{store: s, sealed: sealed}
				if err := k.checkLinks(ctx); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--join-gaps") {
					t.Errorf("a backup with %v gives %v", s, err)
				}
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
	if err := errors.Join(b.advanceLedger(t.Context(), l, own, store, nil), b.checkLedgerSide(t.Context(), own, l)); err != nil {
		t.Fatal(err)
	}
	for _, blocks := range [][2]uint64{{1, 30}, {401, 410}} {
		other, _ := catalogOf(holding{side: segmenttest.Side{Name: 1, LateSeconds: 5}, segments: [][2]uint64{blocks}})
		if err := b.checkLedgerSide(t.Context(), other, l); !errors.Is(err, entry.ErrFork) {
			t.Errorf("blocks %v of the other side give %v", blocks, err)
		}
		same, _ := catalogOf(holding{segments: [][2]uint64{blocks}})
		if err := b.checkLedgerSide(t.Context(), same, l); err != nil {
			t.Errorf("blocks %v of the same side give %v", blocks, err)
		}
	}
}
