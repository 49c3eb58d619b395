package sequencer

import (
	"context"
	"testing"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
)

// Each put that got through could follow one that did not.
func TestNothingIsPutOnceTheContextHasEnded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c := make(chan int, 200)
	for i := range cap(c) {
		put(ctx, c, i)
	}
	if len(c) > 0 {
		t.Errorf("%d of %d values got through", len(c), cap(c))
	}
}

func TestTheApplierSkipsNoRecord(t *testing.T) {
	a := new(applier)
	apply := func(index uint64) error {
		return a.do(t.Context(), task{record: consensus.Record{LogEnd: protocol.LogEnd{Term: 1, Index: index}}})
	}
	if err := apply(1); err != nil {
		t.Fatal(err)
	}
	for _, index := range []uint64{1, 3} {
		if apply(index) == nil {
			t.Errorf("record %d was applied after record 1", index)
		}
	}
}
