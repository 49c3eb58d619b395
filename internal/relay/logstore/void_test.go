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
	for before := compat.Version1; before < compat.Written; before++ { // the switch may skip versions
		log := []*entry.Batch{batch(1, before), batch(2, compat.Written)}
		log[1].Settled = []entry.Settlement{{Position: 1, Verdict: entry.Void}, {Position: 2, Verdict: entry.Void}}
		a := open(t, vfs.NewMem(), "", 0)
		must(t, a.Write(log))
		must(t, a.Read(func(v *logstore.View) error {
			for _, b := range log {
				for _, rules := range []compat.Version{compat.Version1, compat.Written} {
					hash := entry.Voided(rules, b.Last).Hash
					block, found := v.Locate(hash)
					if isOwn := hash == entry.Voided(b.Rules, b.Last).Hash; found != isOwn || found && block != b.Block {
						t.Errorf("a void of rules %d, by its hash under rules %d: block %d, %t", b.Rules, rules, block, found)
					}
				}
			}
			return nil
		}))
	}
}
