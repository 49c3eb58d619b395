package evm

// A table finds a row by its key. Most transactions have a handful of rows,
// which a scan finds sooner than a hash would; the rest get a map.
type table[K comparable, R any] struct {
	keys  []K
	rows  []R
	index map[K]int32 // nil while the table is short
}

const (
	maxScannedRows = 24
	// maxKeptRows stops one huge transaction from pinning memory in every Machine.
	maxKeptRows = 1024
)

// find returns the number of k's row, which it adds if there is none.
func (t *table[K, R]) find(k K) int32 {
	if t.index == nil {
		for i := len(t.keys) - 1; i >= 0; i-- {
			if t.keys[i] == k {
				return int32(i)
			}
		}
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

// row is valid until the next row is added.
func (t *table[K, R]) row(k K) *R {
	i := t.find(k)
	return &t.rows[i]
}

func (t *table[K, R]) reset() {
	t.keys, t.rows, t.index = emptied(t.keys), emptied(t.rows), nil
}

func emptied[T any](s []T) []T {
	if cap(s) > maxKeptRows {
		return nil
	}
	return s[:0]
}
