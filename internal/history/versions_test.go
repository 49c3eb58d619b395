package history

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
)

// setSpan plays another release, until the test ends.
func setSpan(t *testing.T, format *compat.Format, span compat.Span) {
	before := format.Span
	format.Span = span
	t.Cleanup(func() { format.Span = before })
}

func sealOne(block *segment.Block) (segment.Ref, []byte) {
	builder := segment.NewBuilder()
	builder.Add(block, nil, nil)
	return builder.Finish()
}

func TestASegmentHasTheVersionOfItsLayout(t *testing.T) {
	block := &segment.Block{Number: 1, First: 1, Ancestry: entry.Ancestry("").Next(1, [32]byte{1})}
	_, present := sealOne(block)
	setSpan(t, &compat.Segment, compat.Span{Oldest: 1, Newest: compat.Segment.Newest + 1})
	if _, next := sealOne(block); !bytes.Equal(next, present) {
		t.Error("before the switch, the next release writes another segment than this one")
	}
}

func TestARecoveryKeepsASwitchThatNoEntryHasFollowed(t *testing.T) {
	var a assembler
	a.add(&entry.Batch{Seq: 9, Block: 1, Last: 0, Rules: 2, Ancestry: entry.Ancestry("").Next(1, [32]byte{1})})
	store, file := objects.Folder(vfs.NewMem(), "/store"), &cluster.File{}
	sealed := catalog.New(store, file)
	ref, data := sealOne(&a.open[0].Block)
	if err := store.Create(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := sealed.Put(t.Context(), ref, data); err != nil {
		t.Fatal(err)
	}
	block, err := sealed.Block(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	l := ledger.New(file)
	l.Add(&entry.Entry{Place: entry.Place{Position: 1, Rules: 1}}, entry.Committed)
	l.EndBlock(protocol.Head{Position: 1, Block: 1, Rules: block.Rules})
	if l.Head.Rules != 2 || l.Head.RulesFrom != 2 {
		t.Errorf("the ledger has rules %d from position %d", l.Head.Rules, l.Head.RulesFrom)
	}
}

func TestOldEntriesRunAfterTheOldestRulesAreRaised(t *testing.T) {
	setSpan(t, &compat.Rules, compat.Span{Oldest: 2, Newest: 3})
	runner := NewRunner(1, NewLibrary(catalog.New(objects.Folder(vfs.NewMem(), "/"), &cluster.File{}), nil))
	for rules, runs := range map[compat.Version]bool{1: true, 3: true, 4: false} {
		work := &entry.Work{Entry: &entry.Entry{Place: entry.Place{Position: 1, Rules: rules}}, Doomed: true}
		if _, err := runner.Run(t.Context(), work); (err == nil) != runs {
			t.Errorf("an entry under rules %d gave %v", rules, err)
		}
	}
}
