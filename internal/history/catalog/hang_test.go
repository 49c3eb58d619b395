//go:build slow

package catalog_test

import (
	"context"
	"slices"
	"testing"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/lab/known"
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
	known.Bug(t, 130)
	store := &hanging{Store: newStore(t)}
	source := open(t, store)
	store.names = []string{small.seal(t, source, 1, 10).Name(), small.seal(t, source, 11, 20).Name()}
	small.seal(t, source, 21, 30)
	c := open(t, newStore(t))
	if err := copyFrom(t, c, source); c.End().LastBlock != 30 {
		t.Errorf("the copy ends at block %d: %v", c.End().LastBlock, err)
	}
}
