package catalog_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

// A holding is a store's segments, each as its first and last block. Of those in dropped it has only a merged index.
type holding struct{ dropped, segments [][2]uint64 }

func (h holding) of(t *testing.T, side segmenttest.Side) *catalog.Catalog {
	return open(t, h.store(t, side))
}

func (h holding) store(t *testing.T, side segmenttest.Side) objects.Store {
	store := newStore(t)
	c := open(t, store)
	for _, blocks := range h.dropped {
		ref, data := side.Segment(blocks[0], blocks[1])
		must(t, c.Put(t.Context(), ref, data))
	}
	mergeAll(t, c)
	for _, ref := range c.Segments(0) {
		must(t, store.Delete(t.Context(), ref.Name()))
	}
	for _, blocks := range h.segments {
		ref, data := side.Segment(blocks[0], blocks[1])
		must(t, c.Put(t.Context(), ref, data))
	}
	return store
}

func TestACopyTakesOnlyItsOwnSideOfTheLog(t *testing.T) {
	if clocktest.Run(t, TestACopyTakesOnlyItsOwnSideOfTheLog) {
		return
	}
	short, fourHundred := holding{segments: [][2]uint64{{1, 10}, {11, 20}}}, [][2]uint64{{1, 100}, {101, 200}, {201, 300}, {301, 400}}
	long := holding{fourHundred, [][2]uint64{{401, 410}}}
	goneBack, forked := segmenttest.Side{Name: 1, LateSeconds: 5}, segmenttest.Side{Name: 1}
	for name, c := range map[string]struct {
		own, offered holding
		other        segmenttest.Side
	}{
		"that overlaps":                          {short, holding{segments: [][2]uint64{{1, 15}, {16, 30}, {31, 40}}}, goneBack},
		"that meets":                             {short, holding{segments: [][2]uint64{{21, 30}, {31, 40}}}, goneBack},
		"that meets, with equal times":           {short, holding{segments: [][2]uint64{{21, 30}, {31, 40}}}, forked},
		"after a short gap":                      {short, holding{segments: [][2]uint64{{200, 210}}}, goneBack},
		"after blocks that are dropped":          {short, long, goneBack},
		"after a long gap":                       {short, holding{segments: [][2]uint64{{400, 400}}}, goneBack},
		"before a long gap":                      {holding{segments: [][2]uint64{{400, 400}}}, holding{segments: [][2]uint64{{1, 20}}}, goneBack},
		"after an index and a long gap":          {holding{dropped: fourHundred}, holding{segments: [][2]uint64{{800, 800}}}, goneBack},
		"after dropped blocks, with equal times": {short, long, forked},
		"in a gap, with equal times":             {long, short, forked},
		"in a gap":                               {long, short, goneBack},
		"before its own segments":                {holding{segments: [][2]uint64{{21, 30}}}, holding{segments: [][2]uint64{{11, 20}}}, forked},
	} {
		t.Run(name, func(t *testing.T) {
			own := c.own.of(t, segmenttest.Side{})
			before := slices.Clone(own.Segments(0))
			err := copyFrom(t, own, c.offered.of(t, c.other))
			if !errors.Is(err, entry.ErrFork) || !errors.Is(err, catalog.ErrSource) || !slices.Equal(own.Segments(0), before) {
				t.Fatalf("a copy of the other side ends with %v, and leaves %v", err, own.Segments(0))
			}
			same := c.offered.of(t, segmenttest.Side{})
			must(t, copyFrom(t, own, same))
			if slices.ContainsFunc(same.Segments(0), func(r segment.Ref) bool { return !own.Has(r.LastBlock) }) {
				t.Errorf("a copy of the same side leaves %v", own.Segments(0))
			}
		})
	}
}

func TestACopyTakesNoIndexOfAnotherSideBeforeAGap(t *testing.T) {
	if clocktest.Run(t, TestACopyTakesNoIndexOfAnotherSideBeforeAGap) {
		return
	}
	early := [][2]uint64{{1, 5}, {6, 10}, {11, 15}, {16, 20}}
	own := holding{segments: [][2]uint64{{401, 410}}}.of(t, segmenttest.Side{})
	if err := copyFrom(t, own, holding{dropped: early}.of(t, segmenttest.Side{Name: 1, LateSeconds: 5})); !errors.Is(err, entry.ErrFork) || own.Indexes() != 1 {
		t.Errorf("the copy ends with %v, and leaves %d indexes", err, own.Indexes())
	}
}

// A writer's draft may be of one side while its node has just copied the other.
func TestASegmentOfAnotherSideIsNotAdded(t *testing.T) {
	c := holding{segments: [][2]uint64{{1, 10}, {11, 30}}}.of(t, segmenttest.Side{})
	ref, data := segmenttest.Side{Name: 1}.Segment(11, 20)
	if err := c.Add(t.Context(), ref, data); !errors.Is(err, entry.ErrFork) {
		t.Errorf("adding the other side gives %v", err)
	}
	ref, data = segmenttest.Side{}.Segment(11, 20)
	must(t, c.Add(t.Context(), ref, data))
}

// A neighbour that can't be read for the moment may be the only object of the other side.
func TestNothingIsAddedWhileItsNeighbourCannotBeCompared(t *testing.T) {
	store := &failingOnce{Store: holding{segments: [][2]uint64{{1, 10}, {11, 20}}}.store(t, segmenttest.Side{})}
	c := open(t, store)
	ref, data := segmenttest.Side{Name: 1, LateSeconds: 5}.Segment(401, 410)
	if err := c.Add(t.Context(), ref, data); err == nil {
		t.Fatal("the store has both sides")
	}
	ref, data = segmenttest.Side{}.Segment(401, 410)
	must(t, c.Add(t.Context(), ref, data))
}

type failingOnce struct {
	objects.Store
	failed atomic.Bool
}

func (s *failingOnce) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	if !s.failed.Swap(true) {
		return nil, errors.New("the store is away")
	}
	return s.Store.Read(ctx, name, offset, bytes)
}

func TestADamagedNeighbourNeitherStopsHistoryNorHidesASide(t *testing.T) {
	for _, rest := range []string{"", "what is left of a segment"} {
		store := holding{segments: [][2]uint64{{1, 20}, {21, 30}}}.store(t, segmenttest.Side{})
		last := open(t, store).End()
		c := open(t, store)
		must(t, store.Put(t.Context(), last.Name(), strings.NewReader(rest), int64(len(rest))))
		ref, data := segmenttest.Side{Name: 1, LateSeconds: 5}.Segment(401, 410)
		if err := c.Add(t.Context(), ref, data); !errors.Is(err, entry.ErrFork) {
			t.Errorf("adding the other side gives %v", err)
		}
		ref, data = segmenttest.Side{}.Segment(401, 410)
		must(t, c.Add(t.Context(), ref, data))
	}
}
