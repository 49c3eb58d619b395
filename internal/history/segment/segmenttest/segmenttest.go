// Package segmenttest makes the segments of a log that has two sides.
package segmenttest

import (
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// LastShared is the last block that all sides have.
const LastShared = 10

// A Side is a log of empty blocks. Sides with other names have other batches after LastShared.
type Side struct {
	Name uint64
	// LateSeconds is added to the times of those blocks. A log that has gone back has later ones, and another tenure. A fork has the same.
	LateSeconds uint64
}

// Segment returns one of some blocks.
func (s Side) Segment(first, last uint64) (segment.Ref, []byte) {
	builder, b := segment.NewBuilder(), segment.Block{First: 1}
	for b.Number < last {
		b.Number, b.Seq, b.Parent = b.Number+1, b.Seq+1, b.Hash
		if b.Time, b.Hash = b.Number/entry.BlocksPerSecond, b.Number<<16; b.Number > LastShared {
			b.Time, b.Hash = b.Time+s.LateSeconds, b.Hash+s.Name<<32
		}
		tenure := uint64(1)
		if b.Number > LastShared && s.LateSeconds > 0 {
			tenure += s.Name
		}
		b.Tenures = b.Tenures.With(&entry.Batch{Seq: b.Seq, Tenure: tenure})
		if b.Ancestry = b.Ancestry.Next(b.Time, entry.MixSeed{}.Mix(b.Number)); b.Number >= first {
			builder.Add(&b, nil, nil)
		}
	}
	return builder.Finish()
}
