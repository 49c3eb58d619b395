package entry

import (
	"slices"
	"sort"
)

//msgp:tuple Tenure

// A Tenure is one leader's run of batches under one roster. It lasts until the next begins.
type Tenure struct {
	Seq uint64 // of its first batch
	ID  uint64 // the Tenure in each of them
}

// A Tenure's ID is, from its lowest bit: 0, the roster's revision in revisionBits, 1, and random bits.
// An odd ID names no roster. Those of the first three releases are all odd.
const revisionBits = 21

// TenureID makes an ID from a random number and the revision of a roster.
func TenureID(random, revision uint64) uint64 {
	if revision >= 1<<revisionBits {
		return random | 1
	}
	return (random|1)<<(revisionBits+1) | revision<<1
}

// RevisionIn returns the revision that TenureID was given, if the ID has it.
func RevisionIn(id uint64) (revision uint64, isKnown bool) {
	return id >> 1 & (1<<revisionBits - 1), id&1 == 0 && id>>(revisionBits+1)&1 == 1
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
