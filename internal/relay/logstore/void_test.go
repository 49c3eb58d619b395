package logstore_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/relay/logstore"
)

// Position 1 is ordered before the switch of the rules, and settled after it.
func TestAVoidIsFoundByTheHashThatItsOwnRulesGiveIt(t *testing.T) {
	batch := func(n uint64, rules compat.Version) *entry.Batch {
		place := entry.Place{Position: entry.Position(n), Block: n, Index: 1, Rules: rules, Groups: []entry.Group{0}}
		return &entry.Batch{Seq: n, Block: n, Last: place.Position, Rules: rules, Entries: []*entry.Entry{{Place: place, Attempt: entry.Attempt{Raw: []byte{1}}}}}
	}
	log := []*entry.Batch{batch(1, compat.Version1), batch(2, compat.Version2)}
	log[1].Settled = []entry.Settlement{{Position: 1, Verdict: entry.Void}, {Position: 2, Verdict: entry.Void}}
	a := open(t, vfs.NewMem(), "", 0)
	must(t, a.Write(log))
	must(t, a.Read(func(v *logstore.View) error {
		for _, b := range log {
			block, _ := v.Locate(entry.Voided(b.Rules, b.Last).Hash)
			equal(t, "the void's block", block, b.Block)
		}
		return nil
	}))
}
