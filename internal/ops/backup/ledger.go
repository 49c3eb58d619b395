package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

const (
	ledgerFile = "ledger"
	// rescuedPrefix and a recovered log's name make a file with the ledger that the recovery has taken from a survivor.
	// It can't replace ledgerFile, since its last block is only that log's, and the recovery may be repeated.
	// A ledger beyond a recovery's end gets the old log's name in the same way.
	rescuedPrefix = "ledger-"
	// saveProgressEvery bounds the work that is lost if the first reading of a long history is interrupted.
	saveProgressEvery = time.Minute
)

// loadLedger returns the furthest ledger that the backup has of a log, or that of the genesis if it has none that can be read.
func (b *Backup) loadLedger(id identity) *ledger.Ledger {
	furthest := b.readLedger(b.root().in(ledgerFile))
	logs, _ := b.root().numbers(rescuedPrefix) // without those, the nonces are reported as missing
	for _, log := range logs {
		l := b.readLedger(b.root().numbered(rescuedPrefix, log))
		if l.Head.Block > furthest.Head.Block && id.lineage().Has(segment.Ref{Log: log, LastBlock: l.Head.Block}) {
			furthest = l
		}
	}
	return furthest
}

func (b *Backup) readLedger(file folder) *ledger.Ledger {
	for _, f := range []folder{file, file.spare()} {
		l := ledger.New(b.Cluster)
		err := f.readChecked(l)
		if err == nil {
			return l
		}
		if !errors.Is(err, fs.ErrNotExist) {
			b.Log.Warn("a copy of the backup's ledger is damaged", "error", err)
		}
	}
	return ledger.New(b.Cluster)
}

// saveLedger replaces all that the backup has.
func (b *Backup) saveLedger(l *ledger.Ledger) error {
	if err := b.root().in(ledgerFile).writeCheckedTwice(l); err != nil {
		return err
	}
	logs, err := b.root().numbers(rescuedPrefix)
	for _, log := range logs {
		rescued := b.root().numbered(rescuedPrefix, log)
		err = errors.Join(err, rescued.spare().remove(), rescued.remove())
	}
	return err
}

// checkLedger makes sure that history leads from a ledger to its end, and that the ledger is not beyond a segment.
func checkLedger(sealed *catalog.Catalog, l *ledger.Ledger, end segment.Ref) error {
	if l.Head.Block > end.LastBlock {
		return fmt.Errorf("the backup's ledger is of block %d, but history ends at block %d: put its newest segments back, "+
			"or delete the file %q and its spare to have it made again from the genesis", l.Head.Block, end.LastBlock, ledgerFile)
	}
	if err := checkWhole(sealed, l.Head.Position); err != nil {
		return fmt.Errorf("the backup can't bring back a whole network: it has the nonces only as of position %d, and %w", l.Head.Position, err)
	}
	return nil
}

// advanceLedger brings a ledger to the end of history. Unless save is nil, it calls that now and then, and at the end.
func (b *Backup) advanceLedger(ctx context.Context, l *ledger.Ledger, sealed *catalog.Catalog, store objects.Store, save func(*ledger.Ledger) error) error {
	segments, saved := sealed.Segments(l.Head.Block), time.Now() // before the check, since more may be added
	if err := checkLedger(sealed, l, sealed.End()); err != nil {
		return err
	}
	for i, ref := range segments {
		if err := advance(ctx, l, store, ref); err != nil {
			return fmt.Errorf("reading the nonces from %s: %w", ref.Name(), err)
		}
		due := time.Since(saved) > saveProgressEvery
		if due {
			b.Log.Info("reading the nonces from history", "position", ref.Last, "of", sealed.End().Last)
			saved = time.Now()
		}
		if save != nil && (due || i == len(segments)-1) {
			if err := save(l); err != nil {
				return err
			}
		}
	}
	return nil
}

// advance adds those of a segment's blocks that the ledger lacks. If it fails, the ledger is of no more use.
func advance(ctx context.Context, l *ledger.Ledger, store objects.Store, ref segment.Ref) error {
	data, err := readSegment(ctx, store, ref)
	if err != nil {
		return err
	}
	file, err := segment.Open(ctx, &wholeSegment{data: data, pages: map[int64][]byte{}}, ref.Bytes)
	if err != nil {
		return err
	}
	for number := max(l.Head.Block+1, ref.FirstBlock); number <= ref.LastBlock; number++ {
		code, err := file.Code(ctx, number)
		if err != nil {
			return err
		}
		l.AddCode(code)
	}
	for p := l.Head.Position + 1; p <= ref.Last; p++ {
		record, err := file.Record(ctx, p)
		if err != nil {
			return err
		}
		l.Add(record.Entry, record.Verdict)
	}
	last, err := file.Block(ctx, ref.LastBlock)
	if err != nil {
		return err
	}
	l.Tenures = last.Tenures
	l.EndBlock(protocol.Head{
		Seq: last.Seq, Hash: last.Hash, Position: last.Last, Sealed: last.First - 1,
		Block: last.Number, Time: last.Time, Ancestry: last.Ancestry, Rules: last.Rules,
	})
	return nil
}

// A wholeSegment is a segment.Source in memory. One goroutine uses it.
type wholeSegment struct {
	data  []byte
	pages map[int64][]byte
}

func (s *wholeSegment) Read(_ context.Context, offset int64, bytes int) ([]byte, error) {
	return s.data[offset:][:bytes], nil
}

func (s *wholeSegment) Cached(ctx context.Context, offset int64, load func(context.Context) ([]byte, error)) (_ []byte, err error) {
	if s.pages[offset] == nil {
		s.pages[offset], err = load(ctx)
	}
	return s.pages[offset], err
}
