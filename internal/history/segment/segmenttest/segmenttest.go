// Package segmenttest makes the segments of a log that has two sides, and the records of a busy block.
package segmenttest

import (
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// LastShared is the last block that all sides have.
const LastShared = 10

// A Side is a log of empty blocks, of two batches each. Sides with other names have other batches after LastShared.
type Side struct {
	Name uint64
	// LateSeconds is added to the times of those blocks. A log that has gone back has later ones, and another tenure. A fork has the same.
	LateSeconds uint64
	// OnlyLastBatches leaves the other batches' hashes out of the index, as version 1 did.
	OnlyLastBatches bool
}

// Segment returns one of some blocks.
func (s Side) Segment(first, last uint64) (segment.Ref, []byte) {
	builder := segment.NewBuilder()
	for _, b := range s.Blocks(first, last) {
		if s.OnlyLastBatches {
			b.Batches = nil
		}
		builder.Add(&b, nil, nil)
	}
	return builder.Finish()
}

// Blocks returns those from first to last.
func (s Side) Blocks(first, last uint64) (blocks []segment.Block) {
	b := segment.Block{First: 1}
	for b.Number < last {
		b.Number, b.Seq, b.Parent = b.Number+1, b.Seq+2, b.Hash
		if b.Time, b.Hash = b.Number/entry.BlocksPerSecond, b.Number<<16; b.Number > LastShared {
			b.Time, b.Hash = b.Time+s.LateSeconds, b.Hash+s.Name<<32
		}
		b.Batches = []uint64{b.Hash + 1<<48, b.Hash}
		tenure := uint64(1)
		if b.Number > LastShared && s.LateSeconds > 0 {
			tenure += s.Name
		}
		b.Tenures = b.Tenures.With(&entry.Batch{Seq: b.Seq - 1, Tenure: tenure})
		if b.Ancestry = b.Ancestry.Next(b.Time, entry.MixSeed{}.Mix(b.Number)); b.Number >= first {
			blocks = append(blocks, b)
		}
	}
	return blocks
}
