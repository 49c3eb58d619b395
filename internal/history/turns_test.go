package history

import (
	"context"
	"errors"
	"testing"
	"time"

	"weft.dev/weft/internal/history/segment"
)

func TestAWriterThatGivesWaySealsItsDraft(t *testing.T) {
	b := newBench(t, 0)
	w, r := b.newWriter(0), &running{yield: make(chan struct{})}
	w.blocks = 20
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() { _ = w.store(ctx) }() // it ends with the context
	blocks := make(chan *block)
	go func() {
		for number := range uint64(3) {
			blocks <- &block{Block: segment.Block{Number: number + 1, First: 1}}
		}
		close(r.yield)
	}()
	if err := w.fill(ctx, r, blocks); !errors.Is(err, errGaveWay) || b.catalog.End().LastBlock != 3 {
		t.Errorf("the writer ends with %v, having sealed up to block %d", err, b.catalog.End().LastBlock)
	}
}

func TestANodeThatKeepsFailingLeavesTheLeadForLonger(t *testing.T) {
	h := newBench(t, 0).historian
	h.round = longestRound
	for failures, want := range []bool{true, true, true, false} { // it rests for 8, 16, 32 and 64 s
		h.writer = &running{stop: func() {}, done: make(chan error, 1)}
		h.writer.done <- errors.New("the upload hangs")
		h.noteFailure()
		h.failedAt, h.cutOff = h.failedAt.Add(-33*time.Second), false
		if got := h.couldWrite(t.Context()); got != want {
			t.Errorf("33 s after failure %d, the node calls itself able: %v", failures+1, got)
		}
	}
}
