package recovery

import (
	"bytes"
	"strings"
	"testing"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
)

// A deposed leader makes empty batches until it notices, so its log can be the longer and yet lack a receipt.
// The last try has one block, which ends with batch 10 and position 1 or 0.
func TestEmptyBatchesDoNotDecideARepeatedRecovery(t *testing.T) {
	const old, next = 7, 9
	for name, c := range map[string]struct {
		tried, planned          entry.Position
		batches, committedBlock uint64
		replaces, refused       bool
	}{
		"an entry more, in fewer batches":           {planned: 1, batches: 5, replaces: true},
		"an entry less, in more batches":            {tried: 1, batches: 20, refused: true},
		"the same, with that block known for saved": {tried: 1, batches: 20, committedBlock: 1, replaces: true},
		"less of both":       {tried: 1, batches: 5},
		"only more batches":  {batches: 20, replaces: true},
		"only fewer batches": {batches: 5},
	} {
		var records []*segment.Record
		if c.tried > 0 {
			records = append(records, &segment.Record{Entry: &entry.Entry{Place: entry.Place{Position: 1, Block: 1}}})
		}
		builder, store := segment.NewBuilder(), storeWith(t)
		builder.Add(&segment.Block{Number: 1, Ancestry: entry.Ancestry("").Next(1, [32]byte{1}), First: 1, Last: c.tried, Seq: 10}, records, nil)
		ref, data := builder.Finish()
		ref.Log = next
		if err := store.Put(t.Context(), ref.Name(), bytes.NewReader(data), ref.Bytes); err != nil {
			t.Fatal(err)
		}
		p := &plan{
			recovery: &recovery{Backup: &backup.Backup{Cluster: &cluster.File{}}, own: store}, base: backup.Identity{Log: old},
			ledger: &ledger.Ledger{Head: protocol.Head{Seq: c.batches, Position: c.planned}}, certain: segment.Ref{LastBlock: c.committedBlock},
		}
		replaces, err := p.replaces(t.Context(), backup.Identity{Log: next, FirstSeq: 11, Past: catalog.Ends{old: 0}})
		if replaces != c.replaces || (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "give all of them together") {
			t.Errorf("%s: the plan replaces the try: %v, %v", name, replaces, err)
		}
	}
}
