package history

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/rpc"
)

// A bench is a history node without a network. The test hands batches to its writer.
type bench struct {
	*testing.T
	*historian
}

func newBench(t *testing.T, droppedBeforeBlock uint64) *bench {
	file := &cluster.File{ChainID: cluster.DevChainID, History: cluster.HistorySettings{DroppedBeforeBlock: droppedBeforeBlock}}
	store := objects.Folder(vfs.NewMem(), "/store")
	if err := store.Create(t.Context()); err != nil {
		t.Fatal(err)
	}
	counter := prometheus.NewCounter(prometheus.CounterOpts{})
	h := &historian{
		env:     &node.Env{Cluster: file, Log: slog.New(slog.DiscardHandler)},
		catalog: catalog.New(store, file), metrics: &metrics{entries: counter, sealedBytes: counter, contradictions: counter},
	}
	h.library = NewLibrary(h.catalog, nil)
	return &bench{t, h}
}

// logOf returns a batch for each block. The entries are in block 2, and the settlements in the given one.
func logOf(entries []*entry.Entry, settled []entry.Settlement, settledIn, blocks uint64) (log []*entry.Batch) {
	for number, last := uint64(1), entry.Position(0); number <= blocks; number++ {
		batch := &entry.Batch{Seq: number, Block: number, Rules: compat.Rules.Newest}
		if number == 2 {
			batch.Entries, last = entries, entry.Position(len(entries))
		}
		if number == settledIn {
			batch.Settled = settled
		}
		batch.Last, log = last, append(log, batch)
	}
	return log
}

// salvage has a recovery seal a log.
func (b *bench) salvage(log []*entry.Batch) error {
	s := &Salvage{Cluster: b.env.Cluster, Catalog: b.catalog}
	s.Next = func(after protocol.Head) ([]*entry.Batch, bool, error) { return log[after.Seq:], true, nil }
	return s.Seal(b.Context(), 1)
}

// seal has a new writer take a log of 40 blocks, in segments of 20.
func (b *bench) seal(entries []*entry.Entry, settled []entry.Settlement, settledIn uint64) error {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	w := b.newWriter(0)
	w.blocks = 20
	go func() { _ = w.store(ctx) }() // it ends with the context
	var a assembler
	for _, batch := range logOf(entries, settled, settledIn, 41) {
		a.add(batch)
		for next := a.next(); next != nil; next = a.next() {
			if err := w.add(ctx, next, 0); err != nil {
				_ = w.awaitStored(ctx) // the first error says more
				return err
			}
		}
	}
	return w.sealAll(ctx)
}

// calls returns entries for block 2, and the outcome that the first one has.
func (b *bench) calls(count int) (entries []*entry.Entry, first *entry.Outcome) {
	jobs := hashingJobs()[:count]
	for _, j := range jobs {
		j.Entry.Block = 2
		entries = append(entries, j.Entry)
	}
	first, err := NewRunner(cluster.DevChainID, b.library).Run(b.Context(), jobs[0].Work)
	if err != nil {
		b.Fatal(err)
	}
	return entries, first
}

func (b *bench) record(p entry.Position) (*segment.Record, error) {
	return b.catalog.Record(b.Context(), p)
}

func TestAnAttemptThatFollowsAVoidIsVoid(t *testing.T) {
	for _, settled := range [][]entry.Settlement{nil, {{Position: 1, Verdict: entry.Void}, {Position: 2, Verdict: entry.Void}}} {
		b := newBench(t, 0)
		entries, _ := b.calls(3)
		entries[0].Claims, entries[1].Previous = nil, 1 // without claims the first is void
		if err := b.salvage(logOf(entries, settled, 3, 41)); err != nil {
			t.Fatal(err)
		}
		for i, want := range []entry.Verdict{entry.Void, entry.Void, entry.Committed} {
			if r, err := b.record(entry.Position(i + 1)); err != nil || r.Verdict != want {
				t.Errorf("with %d settlements, position %d is sealed as %+v, %v; want verdict %d", len(settled), i+1, r, err, want)
			}
		}
	}
}

// The settlement comes after more blocks than may wait in memory, or never.
func TestARecoveryComparesWithASettlementHoweverLate(t *testing.T) {
	const blocks = uint64(3 * mostWaitingBlocks)
	for settledIn, isRefused := range map[uint64]bool{blocks - 1: true, 0: false} {
		b := newBench(t, 0)
		entries, given := b.calls(1)
		given.GasUsed++
		err := b.salvage(logOf(entries, []entry.Settlement{given.Settlement(entries[0].Sender, 0)}, settledIn, blocks))
		if (err != nil) != isRefused || b.catalog.Has(2) == isRefused || b.catalog.Has(blocks) == isRefused {
			t.Errorf("settled in block %d, it ends at block %d with %v", settledIn, b.catalog.End().LastBlock, err)
		}
	}
}

func TestAReceiptThatDiffersFromTheOneGivenIsNotSealed(t *testing.T) {
	const inTime, late, afterASegment = 3, 15, 30
	for name, falsify := range map[string]func(*entry.Outcome){
		"nothing": nil,
		"verdict": func(o *entry.Outcome) { o.Verdict = entry.Reverted },
		"gas":     func(o *entry.Outcome) { o.GasUsed++ },
		"logs":    func(o *entry.Outcome) { o.Logs = []entry.Log{{}} },
		"output":  func(o *entry.Outcome) { o.Output = []byte{1} },
	} {
		for _, settledIn := range []uint64{inTime, late, afterASegment} {
			b := newBench(t, 0)
			entries, given := b.calls(1)
			if falsify != nil {
				falsify(given)
			}
			err := b.seal(entries, []entry.Settlement{given.Settlement(entries[0].Sender, 0)}, settledIn)
			if stopped := err != nil && strings.Contains(err.Error(), "position 1, in block 2, differs"); stopped != (falsify != nil) {
				t.Errorf("with other %s, settled in block %d, the writer ends with %v", name, settledIn, err)
			}
			if _, err := b.record(1); (err == nil) != (falsify == nil) {
				t.Errorf("with other %s, settled in block %d, reading the receipt gives %v", name, settledIn, err)
			}
		}
	}
}

func TestAContradictedBlockThatIsDroppedBecomesAGap(t *testing.T) {
	for _, settledIn := range []uint64{3, 15} {
		b := newBench(t, 3)
		entries, given := b.calls(1)
		given.GasUsed++
		settled := []entry.Settlement{given.Settlement(entries[0].Sender, 0)}
		err := b.seal(entries, settled, settledIn)
		if _, missing := b.record(1); err != nil || rpc.CodeOf(missing) != rpc.Pruned || !b.catalog.Has(1) || b.catalog.Intact().LastBlock != 40 {
			t.Errorf("settled in block %d: the writer ends with %v at block %d, and the receipt gives %v", settledIn, err, b.catalog.Intact().LastBlock, missing)
		}
	}
}
