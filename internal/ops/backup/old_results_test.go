package backup

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

// longPast has four segments. The first three have one entry each, and the last very many. It returns the records
// of group 0, which has the first entry, the third and the last. The first can't be run.
func longPast(t *testing.T) (_ Past, own []*segment.Record) {
	p, next := holding{}.past(t), entry.Position(1)
	p.FS, p.Dir = vfs.NewMem(), "/backup"
	for i, b := range (segmenttest.Side{}).Blocks(1, 4) {
		b.First, b.Last = next, []entry.Position{1, 2, 3, ComparedPositions + 10}[i]
		var records []*segment.Record
		for ; next <= b.Last; next++ {
			e := &entry.Entry{Place: entry.Place{Position: next, Block: b.Number, Rules: compat.Rules.Newest, Groups: []entry.Group{1}}}
			if records = append(records, &segment.Record{Entry: e, Verdict: entry.Void}); next == b.Last && next != 2 {
				e.Groups[0] = 0
				own = append(own, &segment.Record{Entry: new(*e), Verdict: entry.Void})
			}
			if next == 1 {
				e.Rules += 100
			}
		}
		builder := segment.NewBuilder()
		builder.Add(&b, records, nil)
		ref, data := builder.Finish()
		if err := p.Sealed.Put(t.Context(), ref, data); err != nil {
			t.Fatal(err)
		}
	}
	p.End = p.Sealed.End()
	return p, own
}

func TestARestoreComparesEveryResultOfAStoreThatNoHashConfirms(t *testing.T) {
	if testing.Short() {
		t.Skip("it seals a quarter of a million entries")
	}
	t.Parallel()
	p, own := longPast(t)
	for name, c := range map[string]struct {
		change func([]protocol.Result) []protocol.Result
		want   error
	}{
		"the same": {func(r []protocol.Result) []protocol.Result { return r }, nil},
		"an old one differs": {func(r []protocol.Result) []protocol.Result {
			r[1].Outcome.Digest++
			return r
		}, otherResult(3)},
		"one more": {func(r []protocol.Result) []protocol.Result {
			return []protocol.Result{r[0], {Record: protocol.Record{Position: 2}, Outcome: &entry.Outcome{Position: 2}}, r[1], r[2]}
		}, otherResult(2)},
	} {
		results, err := RunRecords(t.Context(), p.NewRunners(p.Sealed, p.LoadLedger(Identity{})), 0, own, entry.Forever)
		if err != nil {
			t.Fatal(err)
		}
		snapshot := Folder{vfs.NewMem(), "/snapshot"}
		s, err := store.Open(snapshot.FS, snapshot.Path, store.Options{})
		if err != nil {
			t.Fatal(err)
		}
		beyond := headAt(forkedSide, 20, firstBatch)
		s.Reach(beyond.Proof())
		if err := errors.Join(s.Apply([]protocol.Result{{Outcome: &entry.Outcome{}}}, 0), s.Apply(c.change(results), p.End.Last), s.Close()); err != nil {
			t.Fatal(err)
		}
		if err := p.CheckResults(t.Context(), ledger.New(p.Cluster), 0, snapshot, snapshot); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
