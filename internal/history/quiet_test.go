package history_test

import (
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

// A segment is full after a minute here, so only the stop makes the writer seal.
func TestTheDraftIsSealedWhenTheLogOrTheNodeStops(t *testing.T) {
	if clocktest.Run(t, TestTheDraftIsSealedWhenTheLogOrTheNodeStops) {
		return
	}
	for _, stopped := range []string{"sequencer-0", "history-0"} {
		t.Run(stopped, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, 600)
			r.Run(100)
			last := r.Last()
			r.Until("the writer has run the entries", func() bool { return r.Metric("history-0", "weft_history_entries_total") >= float64(last) })
			r.Check()
			r.Stop(stopped)
			sealed := catalog.New(objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore), r.File)
			r.Until("they are sealed", func() bool { return sealed.Refresh(t.Context(), true) == nil && sealed.End().Last >= last })
		})
	}
}
