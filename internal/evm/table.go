package evm

import "slices"

// A table finds a row by its key. Most transactions have some dozens of rows at most,
// which a scan of short tags finds sooner than a hash would; the rest get a map.
type table[K comparable, R any] struct {
	keys  []K
	tags  []uint32 // of the keys, while the table is short
	rows  []R
	index map[K]int32 // nil while the table is short
}

const (
	maxScannedRows = 128
	// maxKeptRows stops one huge transaction from pinning memory in every Machine.
	maxKeptRows = 1024
)

// find returns the number of k's row, which it adds if there is none. Equal keys must have equal tags.
func (t *table[K, R]) find(k K, tag uint32) int32 {
	if t.index == nil {
		for i, other := range slices.Backward(t.tags) {
			if other == tag && t.keys[i] == k {
				return int32(i)
			}
		}
		t.tags = append(t.tags, tag)
	} else if i, ok := t.index[k]; ok {
		return i
	}
	var row R
	t.keys, t.rows = append(t.keys, k), append(t.rows, row)
	if t.index == nil && len(t.keys) > maxScannedRows {
		t.index = make(map[K]int32, 2*len(t.keys))
	}
	if t.index != nil {
		for i := len(t.index); i < len(t.keys); i++ {
			t.index[t.keys[i]] = int32(i)
		}
	}
	return int32(len(t.keys) - 1)
}

func (t *table[K, R]) reset() {
	t.keys, t.tags, t.rows, t.index = emptied(t.keys), t.tags[:0], emptied(t.rows), nil
}

func emptied[T any](s []T) []T {
	if cap(s) > maxKeptRows {
		return nil
	}
	return s[:0]
}
