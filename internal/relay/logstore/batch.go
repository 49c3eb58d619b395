package logstore

import (
	"iter"
	"math"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/workers"
)

// A Batch is compressed at most once, for the archive and for all who tail the log.
type Batch struct {
	*entry.PackedBatch

	once       sync.Once
	compressed entry.CompressedBatch
}

// NewBatch takes the batch's compressed form too, unless that is nil.
func NewBatch(b *entry.PackedBatch, compressed entry.CompressedBatch) *Batch {
	return &Batch{PackedBatch: b, compressed: compressed}
}

// Parse keeps the compressed bytes, so that they are stored and passed on as they came.
func Parse(page entry.CompressedBatches) ([]*Batch, error) {
	batches := make([]*Batch, len(page))
	for i, compressed := range page {
		b, err := compressed.Parse()
		if err != nil {
			return nil, err
		}
		batches[i] = NewBatch(b, compressed)
	}
	return batches, nil
}

// Compressed may be called from any goroutine.
func (b *Batch) Compressed() entry.CompressedBatch {
	b.once.Do(func() {
		if b.compressed == nil {
			b.compressed = b.Compress()
		}
	})
	return b.compressed
}

// compressAhead has batches compressed on other goroutines, about a megabyte on each. It leaves the rest to the caller.
func compressAhead(log []*Batch) {
	first, bytes := 0, 0
	for i, b := range log {
		if bytes += len(b.Bytes()); bytes >= 1<<20 {
			share := log[first : i+1]
			workers.Go(func() {
				for _, b := range share {
					b.Compressed()
				}
			})
			first, bytes = i+1, 0
		}
	}
}

// BatchSize estimates a batch's bytes in memory, without its compressed form.
func BatchSize(b *entry.PackedBatch) int {
	size := 512 + len(b.Bytes()) + 24*(len(b.Entries)+len(b.Settled))
	for i := range b.Header.Teams {
		size += b.Header.Teams[i].Size()
	}
	for _, c := range b.Header.Code {
		size += len(c)
	}
	return size
}

// IndexOf returns where a position is among a batch's entries, if it is.
func IndexOf(b *entry.PackedBatch, p entry.Position) (i int, ok bool) {
	back := b.Header.Last - p
	return len(b.Entries) - 1 - int(back), p <= b.Header.Last && back < entry.Position(len(b.Entries))
}

// withMoves decodes one of a batch's entries only if it has moves, which few have.
func withMoves(b *entry.PackedBatch, i int) *entry.Entry {
	if !b.HasMoves || !b.Entries[i].HasMoves() {
		return nil
	}
	e, _ := b.Entry(i) // whoever reads the entry gets the error
	return e
}

// PlacementsOf yields what a batch changes in the placement.
func PlacementsOf(b *entry.PackedBatch) iter.Seq[entry.Placement] {
	return func(yield func(entry.Placement) bool) {
		for i := range b.Entries {
			if e := withMoves(b, i); e != nil {
				if p, ok := e.Placement(); ok && !yield(p) {
					return
				}
			}
		}
	}
}

// Advance returns the head of a log that has grown by a batch.
func Advance(head protocol.Head, packed *entry.PackedBatch) protocol.Head {
	b := &packed.Header
	if b.Block != head.Block {
		head.Sealed = head.Position
	}
	if b.Rules != head.Rules {
		head.Rules, head.RulesFrom = b.Rules, head.Position+1
	}
	head.Seq, head.Position, head.Block, head.Time, head.Ancestry = b.Seq, b.Last, b.Block, b.Time, b.Ancestry
	head.Hash, head.Tenure = b.Hash, b.Tenure
	for range PlacementsOf(packed) {
		head.Placements++
	}
	return head
}

// cacheBytes of the batches that were read last stay decompressed. Hosts that catch up side by side then share one reading of the log.
const cacheBytes = 4 * stretchBytes

type batchCache struct {
	mu      sync.Mutex
	batches lru.BasicLRU[uint64, *entry.PackedBatch] // by Seq
	bytes   int
}

func newBatchCache() *batchCache {
	return &batchCache{batches: lru.NewBasicLRU[uint64, *entry.PackedBatch](math.MaxInt)}
}

func (c *batchCache) get(seq uint64) (*entry.PackedBatch, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.batches.Get(seq)
}

func (c *batchCache) add(b *entry.PackedBatch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.batches.Contains(b.Header.Seq) {
		return
	}
	c.batches.Add(b.Header.Seq, b)
	for c.bytes += BatchSize(b); c.bytes > cacheBytes; {
		_, oldest, _ := c.batches.RemoveOldest()
		c.bytes -= BatchSize(oldest)
	}
}
