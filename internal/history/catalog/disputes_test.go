package catalog_test

import (
	"testing"

	"weft.dev/weft/internal/history/catalog"
)

func TestADisputeGoesWithItsSegment(t *testing.T) {
	source, store, record := open(t, newStore(t)), newStore(t), small.record(150)
	ref := small.seal(t, source, 1, 10)
	source.Dispute(record)
	copied := open(t, store)
	for _, when := range []string{"at first", "after its store was lost"} {
		must(t, copyFrom(t, copied, source))
		restarted := open(t, store)
		must(t, restarted.ShareDamage(t.Context()))
		if copied.Undisputed(150, 150) == nil || restarted.Undisputed(150, 150) == nil || restarted.Undisputed(1, 149) != nil {
			t.Fatalf("%s, the copy has the disputes %v, and after a restart %v", when, copied.Disputes(), restarted.Disputes())
		}
		must(t, store.Delete(t.Context(), ref.Name()))
		must(t, store.Delete(t.Context(), source.Disputes()[0]))
		must(t, copied.Refresh(t.Context(), true))
	}
}

func TestADisputeOfABlockThatARecoveryGaveUpDoesNotCount(t *testing.T) {
	store, record := newStore(t), small.record(150)
	old := open(t, store)
	ref := small.seal(t, old, 1, 10)
	old.Dispute(record)
	must(t, old.ShareDamage(t.Context()))
	for end, counts := range map[uint64]bool{record.Entry.Block - 1: false, record.Entry.Block: true} {
		c := open(t, catalog.Lineage{Log: ownLog, Past: catalog.Ends{ref.Log: end}}.In(store))
		must(t, c.ShareDamage(t.Context()))
		if err := c.Undisputed(150, 150); (err != nil) != counts {
			t.Errorf("with the old log ended at block %d, a receipt of block %d gives %v", end, record.Entry.Block, err)
		}
	}
}
