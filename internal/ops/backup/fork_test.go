package backup

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

// The sides of a release's fork have the same tenures, times and blocks' hashes.
var forkedSide = segmenttest.Side{Name: 1}

// These are the batches of each of a segmenttest.Side's blocks.
const firstBatch, lastBatch = 0, 1

func headAt(side segmenttest.Side, block uint64, batch int) protocol.Head {
	b := side.Blocks(block, block)[0]
	return protocol.Head{Seq: b.Seq - uint64(lastBatch-batch), Hash: b.Batches[batch], Tenure: b.Tenures.At(b.Seq), Block: block, Time: b.Time, Ancestry: b.Ancestry}
}

func (h holding) past(t *testing.T) Past { return h.vouchedBefore(t, 0) }

func (h holding) vouchedBefore(t *testing.T, block uint64) Past {
	b := &Backup{Cluster: &cluster.File{History: cluster.HistorySettings{VouchedBeforeBlock: block}}, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
	sealed := catalog.New(h.store(t), b.Cluster)
	if err := sealed.Refresh(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	return Past{b, sealed, catalog.Lineage{}, sealed.End(), false}
}

// checkSnapshotAt is checkSnapshot for the store of a host that has followed a log up to a head.
func (p Past) checkSnapshotAt(t *testing.T, head protocol.Head) error {
	snapshot := Folder{vfs.NewMem(), "/snapshot"}
	s, err := store.Open(snapshot.FS, snapshot.Path, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	s.Reach(head.Proof())
	if err := errors.Join(s.Apply([]protocol.Result{{Outcome: &entry.Outcome{}}}, 0), s.Close()); err != nil {
		t.Fatal(err)
	}
	return p.CheckSnapshot(t.Context(), 0, snapshot, snapshot)
}

// tellsSidesApart demands that a snapshot and a ledger which end with a batch pass if they are of history's side, and only then.
func (p Past) tellsSidesApart(t *testing.T, block uint64, batch int) {
	t.Helper()
	for side, want := range map[segmenttest.Side]error{{}: nil, forkedSide: entry.ErrFork} {
		head := headAt(side, block, batch)
		if err := p.checkSnapshotAt(t, head); !errors.Is(err, want) {
			t.Errorf("a snapshot of side %d gives %v", side.Name, err)
		}
		if err := p.CheckLedgerSide(t.Context(), p.Sealed, &ledger.Ledger{Head: head}); !errors.Is(err, want) {
			t.Errorf("a ledger of side %d gives %v", side.Name, err)
		}
	}
}

var droppedBlocks = [][2]uint64{{1, 10}, {11, 20}, {21, 30}, {31, 40}}

func TestASnapshotOrLedgerOfAForksOtherSideIsRefused(t *testing.T) {
	for name, h := range map[string]holding{
		"in a segment": {segments: [][2]uint64{{1, 30}}},
		"in an index":  {dropped: droppedBlocks, segments: [][2]uint64{{41, 50}}},
	} {
		for _, batch := range []int{firstBatch, lastBatch} {
			t.Run(fmt.Sprint(name, ", batch ", batch), func(t *testing.T) {
				p := h.past(t)
				p.tellsSidesApart(t, 20, batch)
				if err := p.checkSnapshotAt(t, headAt(forkedSide, segmenttest.LastShared, batch)); err != nil {
					t.Errorf("a snapshot from before the fork gives %v", err)
				}
			})
		}
	}
}

// The first release stored only the hash of each block's last batch, and its indexes have none. A snapshot is then refused by its tenure, but not confirmed.
func TestTheFirstReleasesBlocksTellSidesApartAsFarAsTheyCan(t *testing.T) {
	old := segmenttest.Side{OnlyLastBatches: true}
	inSegment := holding{old, nil, [][2]uint64{{1, 30}}}
	inSegment.past(t).tellsSidesApart(t, 20, lastBatch)
	if err := inSegment.past(t).checkSnapshotAt(t, headAt(old, 20, firstBatch)); !errors.Is(err, ErrUnlinked) {
		t.Errorf("a batch whose hash was not stored gives %v", err)
	}
	for _, h := range []holding{inSegment, {old, droppedBlocks, [][2]uint64{{41, 50}}}} {
		p := h.vouchedBefore(t, 21)
		for _, batch := range []int{firstBatch, lastBatch} {
			if err := p.checkSnapshotAt(t, headAt(old, 20, batch)); err != nil {
				t.Errorf("batch %d of history's side gives %v", batch, err)
			}
			goneBack := headAt(segmenttest.Side{Name: 1, LateSeconds: 5}, 20, batch)
			if err := p.checkSnapshotAt(t, goneBack); !errors.Is(err, entry.ErrFork) {
				t.Errorf("batch %d of a log that has gone back gives %v", batch, err)
			}
		}
	}
}

func TestASnapshotOfAForksOtherSideIsRefusedWhereHistoryLacksItsBlock(t *testing.T) {
	for name, c := range map[string]struct {
		holding
		word uint64 // the least vouchedBeforeBlock that lets the snapshot pass
	}{
		"beyond history's end":          {holding{segments: [][2]uint64{{1, 19}}}, 21},
		"in a gap without an index":     {holding{segments: [][2]uint64{{401, 410}}}, 401},
		"before a gap without an index": {holding{forkedSide, nil, [][2]uint64{{1, 30}, {401, 410}}}, 401},
	} {
		t.Run(name, func(t *testing.T) {
			head := headAt(forkedSide, 20, firstBatch)
			for _, word := range []uint64{0, c.word - 1, c.word} {
				p := c.vouchedBefore(t, word)
				for _, err := range []error{p.checkSnapshotAt(t, head), p.CheckLedgerSide(t.Context(), p.Sealed, &ledger.Ledger{Head: head})} {
					if (err == nil) != (word == c.word) || err != nil && !strings.Contains(err.Error(), fmt.Sprintf("vouchedBeforeBlock to %d.", c.word)) {
						t.Errorf("with the operator's word before block %d, it gives %v", word, err)
					}
				}
			}
		})
	}
}

func TestTheBlockAfterAGapLinksTheBatchBeforeIt(t *testing.T) {
	p := holding{segments: [][2]uint64{{21, 30}}}.past(t)
	for side, want := range map[segmenttest.Side]error{{}: nil, forkedSide: ErrUnlinked} {
		if err := p.checkSnapshotAt(t, headAt(side, 20, lastBatch)); !errors.Is(err, want) {
			t.Errorf("a snapshot of side %d gives %v", side.Name, err)
		}
	}
}
