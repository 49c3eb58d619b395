package raftloop

import (
	"context"
	"testing"
)

// Each put that got through could follow one that did not.
func TestNothingIsPutOnceTheContextHasEnded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c := make(chan int, 200)
	for i := range cap(c) {
		Put(ctx, c, i)
	}
	if len(c) > 0 {
		t.Errorf("%d of %d values got through", len(c), cap(c))
	}
}
