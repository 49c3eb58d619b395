package catalog_test

import (
	"context"
	"slices"
	"testing"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

// hanging is a store in which reads of some objects last until their deadline.
type hanging struct {
	objects.Store
	names []string
}

func (s *hanging) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	if slices.Contains(s.names, name) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.Read(ctx, name, offset, bytes)
}

func TestACopyGoesOnPastTwoSegmentsThatHang(t *testing.T) {
	if clocktest.Run(t, TestACopyGoesOnPastTwoSegmentsThatHang) {
		return
	}
	store := &hanging{Store: newStore(t)}
	source := open(t, store)
	store.names = []string{small.seal(t, source, 1, 10).Name(), small.seal(t, source, 11, 20).Name()}
	small.seal(t, source, 21, 30)
	c := open(t, newStore(t))
	if err := copyFrom(t, c, source); c.End().LastBlock != 30 {
		t.Errorf("the copy ends at block %d: %v", c.End().LastBlock, err)
	}
}

func TestACopyTakesAllThatFollowsTwoSegmentsThatHang(t *testing.T) {
	if clocktest.Run(t, TestACopyTakesAllThatFollowsTwoSegmentsThatHang) {
		return
	}
	store := &hanging{Store: newStore(t)}
	source := open(t, store)
	for block := uint64(1); block <= 40; block++ {
		if ref := small.seal(t, source, block, block); block == 5 || block == 6 {
			store.names = append(store.names, ref.Name())
		}
	}
	c := open(t, newStore(t))
	if err := copyFrom(t, c, source); c.End().LastBlock != 40 || !slices.Equal(c.Gaps(), []catalog.Gap{{First: 5, Last: 6}}) {
		t.Errorf("the copy ends at block %d, and lacks %v: %v", c.End().LastBlock, c.Gaps(), err)
	}
}
