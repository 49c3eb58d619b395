package table

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Scan returns the first keys from one on, in order, with their values. It is for the goroutine that calls Get.
func (t *Table) Scan(ctx context.Context, from common.Hash, limit int) (keys []common.Hash, values map[common.Hash]uint64, _ error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	values = map[common.Hash]uint64{}
	for _, r := range slices.Backward(t.runs) { // newer values overwrite older ones
		block, _ := slices.BinarySearchFunc(r.firstKey, from, common.Hash.Cmp)
		c := cursor{run: r, offset: int64(max(block-1, 0)) * blockBytes}
		for taken := 0; taken < limit; {
			if more, err := c.next(ctx); err != nil {
				return nil, nil, err
			} else if !more {
				break
			}
			if c.key.Cmp(from) >= 0 {
				values[c.key], taken = c.value, taken+1
			}
		}
	}
	for _, newer := range [...]iter.Seq2[*common.Hash, *uint64]{t.frozen.All(), t.young.All()} {
		for key, value := range newer {
			if key.Cmp(from) >= 0 {
				values[*key] = *value
			}
		}
	}
	keys = slices.SortedFunc(maps.Keys(values), common.Hash.Cmp)
	return keys[:min(len(keys), limit)], values, nil
}
