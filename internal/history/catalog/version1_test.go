package catalog_test

import (
	"fmt"
	"strings"
	"testing"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

// dispute leaves the note that version 1 wrote about position 150, which is in a segment.
func dispute(t *testing.T, store objects.Store, in segment.Ref) (note string) {
	note = fmt.Sprintf("damaged/receipt-150-%d-%016x", small.record(150).Entry.Block, in.Log)
	must(t, store.Put(t.Context(), note, strings.NewReader(""), 0))
	return note
}

func TestADisputeGoesWithItsSegment(t *testing.T) {
	if clocktest.Run(t, TestADisputeGoesWithItsSegment) {
		return
	}
	old, store := newStore(t), newStore(t)
	ref := small.seal(t, open(t, old), 1, 10)
	note := dispute(t, old, ref)
	source, copied := open(t, old), open(t, store)
	for _, when := range []string{"at first", "after its store was lost"} {
		must(t, copyFrom(t, copied, source))
		for _, c := range []*catalog.Catalog{source, copied, open(t, store)} {
			_, err := c.Linked().Record(t.Context(), 149)
			if err != nil || c.Undisputed(150, 150) == nil || c.Undisputed(1, 149) != nil {
				t.Fatalf("%s, position 149 gives %v and %v, and position 150 gives %v", when, err, c.Undisputed(1, 149), c.Undisputed(150, 150))
			}
		}
		must(t, store.Delete(t.Context(), ref.Name()))
		must(t, store.Delete(t.Context(), note))
		must(t, copied.Refresh(t.Context(), true))
	}
}

func TestADisputeOfABlockThatARecoveryGaveUpDoesNotCount(t *testing.T) {
	store, block := newStore(t), small.record(150).Entry.Block
	ref := small.seal(t, open(t, store), 1, 10)
	dispute(t, store, ref)
	for end, counts := range map[uint64]bool{block - 1: false, block: true} {
		c := open(t, catalog.Lineage{Log: ownLog, Past: catalog.Ends{ref.Log: end}}.In(store))
		if err := c.Undisputed(150, 150); (err != nil) != counts {
			t.Errorf("with the old log ended at block %d, a receipt of block %d gives %v", end, block, err)
		}
	}
}
