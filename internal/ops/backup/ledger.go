package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// skipGap takes a ledger past blocks that history lacks, with what the running network knows, and on to history's end.
// If it fails, the ledger is of no more use.
func (k *keeper) skipGap(ctx context.Context, l *ledger.Ledger) error {
	export, err := askLeader(ctx, k.net, protocol.ExportLedger, &protocol.None{})
	if err != nil {
		return err
	}
	groups, err := askLeader(ctx, k.net, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err != nil {
		return err
	}
	page := &protocol.TablePage{More: true}
	for page.More {
		if page, err = askLeader(ctx, k.net, protocol.ExportTable, &protocol.TableRequest{From: page.Next}); err != nil {
			return err
		}
		l.AddNonces(page.Nonces)
		for _, hash := range page.Code {
			if err := k.fetchCode(ctx, l, hash); err != nil {
				return err
			}
		}
	}
	if err := k.awaitHistory(ctx, page.Block, patience); err != nil {
		return err
	}
	count := k.Cluster.Groups
	for _, n := range groups.Nodes {
		count = max(count, int(n.Group)+1)
	}
	return k.SkipTo(ctx, l, export, count, k.sealed, k.store)
}

// SkipTo takes a ledger that has been given a sequencer's table to that sequencer's export, and on to history's end.
func (b *Backup) SkipTo(ctx context.Context, l *ledger.Ledger, export *protocol.LedgerExport, groups int, sealed *catalog.Catalog, store objects.Store) error {
	for i := range export.Pending {
		if a := &export.Pending[i]; a.Verdict == 0 {
			record, err := sealed.Record(ctx, a.Entry.Position)
			if err != nil {
				return fmt.Errorf("position %d is not settled yet: %w", a.Entry.Position, err)
			}
			a.Verdict = record.Verdict
		}
	}
	l.Skip(export, groups)
	return b.AdvanceLedger(ctx, l, sealed, store, nil)
}

func (k *keeper) fetchCode(ctx context.Context, l *ledger.Ledger, hash common.Hash) error {
	if _, has := l.Code[hash]; has {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := peers.Ask(ctx, k.net.Relays(), protocol.Code, &protocol.CodeRequest{Hash: hash}, peers.Patience)
	if err != nil {
		return fmt.Errorf("asking the relays for code %s: %w", hash, err)
	}
	l.AddCode([][]byte{reply.Code})
	return nil
}

func askLeader[Request, Reply any](ctx context.Context, net *peers.Network, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, _, err := peers.AskLeader(ctx, net, method, request)
	return reply, err
}

const (
	LedgerFile = "ledger"
	// RescuedPrefix and a recovered log's name make a file with the ledger that the recovery has taken from a survivor.
	// It can't replace ledgerFile, since its last block is only that log's, and the recovery may be repeated.
	// A ledger beyond a recovery's end gets the old log's name in the same way.
	RescuedPrefix = "ledger-"
	// saveProgressEvery bounds the work that is lost if the first reading of a long history is interrupted.
	saveProgressEvery = time.Minute
)

// LoadLedger returns the furthest ledger that the backup has of a log, or that of the genesis if it has none that can be read.
func (b *Backup) LoadLedger(id Identity) *ledger.Ledger {
	furthest := b.ReadLedger(b.Root().In(LedgerFile))
	logs, _ := b.Root().Numbers(RescuedPrefix) // without those, the nonces are reported as missing
	for _, log := range logs {
		l := b.ReadLedger(b.Root().Numbered(RescuedPrefix, log))
		if l.Head.Block > furthest.Head.Block && id.Lineage().Has(segment.Ref{Log: log, LastBlock: l.Head.Block}) {
			furthest = l
		}
	}
	if furthest.Head.Block == 0 {
		return b.KeptLedger(id, math.MaxUint64)
	}
	return furthest
}

func (b *Backup) ReadLedger(file Folder) *ledger.Ledger {
	for _, f := range []Folder{file, file.Spare()} {
		l := ledger.New(b.Cluster)
		err := f.ReadChecked(l)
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
	if err := b.MarkRules(l.Head.Rules); err != nil {
		return err
	}
	if err := b.Root().In(LedgerFile).WriteCheckedTwice(l); err != nil {
		return err
	}
	logs, err := b.Root().Numbers(RescuedPrefix)
	for _, log := range logs {
		rescued := b.Root().Numbered(RescuedPrefix, log)
		err = errors.Join(err, rescued.Spare().Remove(), rescued.Remove())
	}
	return err
}

// CheckLedger makes sure that history leads from a ledger to its end, and that the ledger is not beyond a segment.
func CheckLedger(sealed *catalog.Catalog, l *ledger.Ledger, end segment.Ref) error {
	if l.Head.Block > end.LastBlock {
		return fmt.Errorf("the backup's ledger is of block %d, but history ends at block %d: put its newest segments back, "+
			"or delete the file %q and its spare to have it made again from the genesis", l.Head.Block, end.LastBlock, LedgerFile)
	}
	if err := CheckWhole(sealed, l.Head.Position); err != nil {
		return fmt.Errorf("the backup can't bring back a whole network: it has the nonces only as of position %d, and %w", l.Head.Position, err)
	}
	return nil
}

// AdvanceLedger brings a ledger to the end of history. Unless save is nil, it calls that now and then, and at the end.
func (b *Backup) AdvanceLedger(ctx context.Context, l *ledger.Ledger, sealed *catalog.Catalog, store objects.Store, save func(*ledger.Ledger) error) error {
	segments, saved := sealed.Segments(l.Head.Block), time.Now() // before the check, since more may be added
	if err := CheckLedger(sealed, l, sealed.End()); err != nil {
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
	data, err := ReadSegment(ctx, store, ref)
	if err != nil {
		return err
	}
	file, err := segment.Open(ctx, &WholeSegment{Data: data, Pages: map[int64][]byte{}}, ref.Bytes)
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

// A WholeSegment is a segment.Source in memory. One goroutine uses it.
type WholeSegment struct {
	Data  []byte
	Pages map[int64][]byte
}

func (s *WholeSegment) Read(_ context.Context, offset int64, bytes int) ([]byte, error) {
	return s.Data[offset:][:bytes], nil
}

func (s *WholeSegment) Cached(ctx context.Context, offset int64, load func(context.Context) ([]byte, error)) (_ []byte, err error) {
	if s.Pages[offset] == nil {
		s.Pages[offset], err = load(ctx)
	}
	return s.Pages[offset], err
}
