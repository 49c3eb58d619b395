package history

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Salvage seals what is left of a log whose nodes have stopped, as the writer would have. It needs no host.
// It compares each record with its settlement if any survivor has that, and seals the others as it computes them.
type Salvage struct {
	Cluster *cluster.File
	Catalog *catalog.Catalog
	Code    map[common.Hash][]byte // as for Library.Known

	// Next returns some of the batches after one, or none if nobody has the next. It says whether they are known to be committed.
	Next func(after protocol.Head) (batches []*entry.Batch, committed bool, err error)
	// OldLog names the segments of whole, committed blocks. The last block may have gone on elsewhere, and what is
	// not known to be committed may have been replaced. So those are certain to be blocks only of NewLog, which goes on from them.
	OldLog, NewLog uint64

	// IsFaulty, if set, is asked about a settlement that differs from the Salvage's own result. Unless it is faulty, Seal fails with ErrNoCulprit.
	IsFaulty func(*entry.Entry, *entry.Settlement) bool
	// Overruled grows by each position that gets another receipt than its settlement describes.
	Overruled []entry.Position
	// FirstUnchecked becomes the first position whose record no settlement confirms, unless it is set already.
	FirstUnchecked entry.Position
	// FirstDoubtful likewise becomes the first position that it has overruled, or run on other inputs than its settlement's.
	FirstDoubtful entry.Position
}

// Seal adds the blocks from one on, until it meets one that is sealed already or the batches end.
// It leaves out those that belong only to the new log, unless they are the last of all.
func (s *Salvage) Seal(ctx context.Context, first uint64) error {
	end := &segment.Block{Number: max(first, 1) - 1} // which for the first block is the genesis
	if first > s.Catalog.FirstBlock() {
		var err error
		if end, err = s.Catalog.Block(ctx, first-1); err != nil {
			return err
		}
	}
	return s.SealAfter(ctx, end)
}

// SealAfter is Seal for the blocks after one that history may lack. It goes by that one's Number, Seq, Hash, Last and Tenures.
func (s *Salvage) SealAfter(ctx context.Context, end *segment.Block) error {
	w, isLast := s.newSalvager(), end.Number >= s.Catalog.End().LastBlock
	a := assembler{tenures: end.Tenures}
	head, committedSeq := protocol.Head{Seq: end.Seq, Position: end.Last, Hash: end.Hash}, end.Seq
	ahead := func(after protocol.Head) ([]*entry.Batch, error) {
		batches, _, err := s.Next(after)
		return batches, cmp.Or(err, ctx.Err())
	}
	for more := true; more; {
		batches, committed, err := s.Next(head)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		var ready []*block
		for _, b := range batches {
			if err := head.CheckNext(b); err != nil {
				return err
			}
			if head = headAt(b); committed {
				committedSeq = b.Seq
			}
			a.add(b)
			if a.isFull() {
				if err := a.searchAhead(head, ahead); err != nil {
					return err
				}
				for isAllRead := !a.isSettled(); isAllRead && len(a.open) > 1; { // what these lack is lost
					ready = append(ready, a.take())
				}
			}
			for next := a.next(); next != nil; next = a.next() {
				ready = append(ready, next)
			}
		}
		if more = len(batches) > 0; !more {
			ready = a.open
		}
		for _, b := range ready {
			log := s.OldLog
			if b.Seq >= committedSeq {
				log = s.NewLog
			}
			if s.Catalog.Has(b.Number) || log == s.NewLog && !isLast {
				return w.seal(ctx)
			}
			if err := w.add(ctx, b, log); err != nil {
				return fmt.Errorf("block %d: %w", b.Number, err)
			}
		}
	}
	return w.seal(ctx)
}

// A salvager is a writer without the pipeline.
type salvager struct {
	*Salvage
	replayer
	doubtful   map[entry.Position]bool // entries whose settlements may have passed on wrong values
	lastFaulty entry.Position          // that a faulty node has settled
	draft      *segment.Builder
	log        uint64 // that the draft's blocks are of
}

func (s *Salvage) newSalvager() *salvager {
	unread := prometheus.NewCounter(prometheus.CounterOpts{Name: "unread"})
	library := NewLibrary(s.Catalog, nil)
	library.Known = s.Code
	w := &salvager{
		replayer: replayer{catalog: s.Catalog, pool: pool{chainID: s.Cluster.ChainID, library: library, metrics: &metrics{entries: unread}}},
		Salvage:  s, draft: segment.NewBuilder(), doubtful: map[entry.Position]bool{},
	}
	w.sealAll = w.seal
	return w
}

func (w *salvager) add(ctx context.Context, b *block, log uint64) error {
	if log != w.log || w.draft.Bytes() >= segmentBytes {
		if err := w.seal(ctx); err != nil {
			return err
		}
	}
	ran, err := w.replayPastFaults(ctx, b)
	if err == nil {
		w.log = log
		w.draft.AddEncoded(&b.Block, ran.encoded, ran.code)
	}
	return err
}

func (w *salvager) seal(ctx context.Context) error {
	if w.draft.Blocks() == 0 {
		return nil
	}
	ref, data := w.draft.Finish()
	ref.Log, w.draft = w.log, segment.NewBuilder()
	return w.catalog.Put(ctx, ref, data)
}
