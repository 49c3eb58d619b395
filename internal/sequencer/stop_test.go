package sequencer

import (
	"testing"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
)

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
