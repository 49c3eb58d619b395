package entry

import (
	"slices"
	"sort"
)

//msgp:tuple Tenure

// A Tenure is one leader's run of batches. It lasts until the next begins.
type Tenure struct {
	Seq uint64 // of its first batch
	ID  uint64 // the Tenure in each of them
}

// Tenures lists those of a log up to some batch, in order, across recoveries too. It says which records each earlier batch
// stems from, however long ago that was made, and so tells the sides of a log that has gone back apart.
type Tenures []Tenure

// With returns the list once the log has grown by a batch.
func (t Tenures) With(b *Batch) Tenures {
	if t.At(b.Seq) == b.Tenure {
		return t
	}
	return append(slices.Clip(t), Tenure{b.Seq, b.Tenure})
}

// Through returns the list as it was at a batch.
func (t Tenures) Through(seq uint64) Tenures {
	return t[:sort.Search(len(t), func(i int) bool { return t[i].Seq > seq })]
}

// At returns the Tenure of a batch that the list has reached, or 0 if that is not known.
func (t Tenures) At(seq uint64) uint64 {
	if t = t.Through(seq); len(t) > 0 {
		return t[len(t)-1].ID
	}
	return 0
}
