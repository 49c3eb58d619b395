package verify

import (
	"context"
	"fmt"
	"runtime"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// A page from history ends with the block that brings it to this many blocks and entries together, or to this many bytes.
const (
	sealedPageItems = 4096
	sealedPageBytes = 16 << 20
)

// batch is a step of the log with its transactions decoded: nil where one is not what its entry says.
// From history it is a whole block, or the rest of one, and has records in place of settlements.
type batch struct {
	*entry.Batch
	messages []*core.Message
	records  []*segment.Record
}

// A logReader reads the log in order: from the relays, and from history what those have pruned.
type logReader struct {
	net    *peers.Network
	sealed *catalog.Catalog
	signer types.Signer

	// These describe the last batch that it has read.
	seq      uint64
	block    uint64
	position entry.Position
}

// read sends pages of batches up to a head.
func (r *logReader) read(ctx context.Context, head *protocol.Head, pages chan<- []batch) error {
	for r.seq < head.Seq {
		page, err := r.fromRelays(ctx, head)
		if rpc.CodeOf(err) == rpc.Pruned {
			page, err = r.fromHistory(ctx, head)
		}
		if err != nil {
			return fmt.Errorf("reading the log: %w", err)
		}
		r.decode(page)
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (r *logReader) fromRelays(ctx context.Context, head *protocol.Head) (page []batch, _ error) {
	reply, err := ask(ctx, r.net.Relays(), protocol.Tail, &protocol.TailRequest{After: r.seq})
	if err != nil {
		return nil, err
	}
	batches, err := reply.Batches[:min(uint64(len(reply.Batches)), head.Seq-r.seq)].Unpack()
	if err != nil {
		return nil, err
	}
	for _, b := range batches {
		if b.Seq != r.seq+1 {
			return nil, fmt.Errorf("it has batch %d where %d belongs", b.Seq, r.seq+1)
		}
		page = append(page, batch{Batch: b})
		r.seq, r.block, r.position = b.Seq, b.Block, b.Last
	}
	return page, nil
}

func (r *logReader) fromHistory(ctx context.Context, head *protocol.Head) (page []batch, _ error) {
	if err := r.sealed.Refresh(ctx, false); err != nil {
		return nil, pruned(err)
	}
	items, bytes := 0, 0
	// The relays may have given only the start of the last block.
	for number := max(r.block, r.sealed.FirstBlock()); r.seq < head.Seq && items < sealedPageItems && bytes < sealedPageBytes; number++ {
		if len(page) > 0 && number > r.sealed.End().LastBlock {
			break
		}
		block, err := r.sealed.Block(ctx, number)
		if err != nil {
			return nil, pruned(err)
		}
		if block.Seq <= r.seq {
			continue
		}
		b := batch{Batch: &entry.Batch{
			Seq: min(block.Seq, head.Seq), Last: min(block.Last, head.Position),
			Block: block.Number, Time: block.Time, Ancestry: block.Ancestry,
		}}
		err = r.sealed.EachIn(ctx, r.position+1, b.Last, func(record *segment.Record) bool {
			record.Output = nil // nothing compares it, and an earlier release's block may have gigabytes
			b.Entries, b.records, bytes = append(b.Entries, record.Entry), append(b.records, record), bytes+record.Bytes()
			return true
		})
		if err != nil {
			return nil, pruned(err)
		}
		page, items = append(page, b), items+1+len(b.Entries)
		r.seq, r.block, r.position = b.Seq, b.Block, b.Last
	}
	return page, nil
}

// record returns history's record of a position that hosts have pruned.
func (r *logReader) record(ctx context.Context, p entry.Position) (*segment.Record, error) {
	if p > r.sealed.End().Last {
		if err := r.sealed.Refresh(ctx, false); err != nil {
			return nil, pruned(err)
		}
	}
	record, err := r.sealed.Record(ctx, p)
	return record, pruned(err)
}

// pruned marks history's failure to give something that it lacks.
func pruned(err error) error {
	if code := rpc.CodeOf(err); code == rpc.Pruned || code == rpc.NotReady {
		return fmt.Errorf("%w: %v", ErrPruned, err)
	}
	return err
}

// decode recovers the senders on all cores.
func (r *logReader) decode(page []batch) {
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for i := range page {
		b := &page[i]
		b.messages = make([]*core.Message, len(b.Entries))
		decoders.Go(func() error {
			for k, e := range b.Entries {
				b.messages[k] = decode(e, r.signer)
			}
			return nil
		})
	}
	decoders.Wait()
}

func decode(e *entry.Entry, signer types.Signer) *core.Message {
	tx := new(types.Transaction)
	if tx.UnmarshalBinary(e.Raw) != nil || tx.Hash() != e.Hash || tx.Nonce() != e.Nonce {
		return nil
	}
	if msg, err := core.TransactionToMessage(tx, signer, nil); err == nil && msg.From == e.Sender {
		return msg
	}
	return nil
}
