package main

import (
	"context"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/workload"
)

const (
	slotsPerTable = 1 << 20
	derivedAtOnce = 1024
)

// fill divides the range of slots evenly among so many tables. On all cores it derives the slots, and then sorts and writes the tables.
func fill(ctx context.Context, s *store.Store, holders *workload.Holders, count, tables int) error {
	found := make([][][]common.Hash, runtime.GOMAXPROCS(0)) // by worker and table
	var derivers sync.WaitGroup
	for w := range found {
		derivers.Go(func() { found[w] = derive(holders, count*w/len(found), count*(w+1)/len(found), tables) })
	}
	derivers.Wait()
	var writers errgroup.Group
	writers.SetLimit(len(found))
	for table := range tables {
		writers.Go(func() error {
			var shares [][]common.Hash
			for w := range found {
				shares, found[w][table] = append(shares, found[w][table]), nil
			}
			slots := slices.Concat(shares...)
			slices.SortFunc(slots, common.Hash.Cmp)
			return s.Preload(ctx, func(yield func(entry.Key, common.Hash) bool) {
				for i := range slots {
					if !yield(entry.Key{Address: holders.Token, Slot: slots[i]}, workload.OpeningValue(&slots[i])) {
						return
					}
				}
			})
		})
	}
	return writers.Wait()
}

// derive returns the slots of the holders from first up to, but without, end, by table.
func derive(holders *workload.Holders, first, end, tables int) [][]common.Hash {
	slots := make([][]common.Hash, tables)
	for table := range slots {
		slots[table] = make([]common.Hash, 0, (end-first)/tables*51/50) // with room for chance
	}
	var numbers []int
	for n := first; n < end; numbers = numbers[:0] {
		for ; n < end && len(numbers) < derivedAtOnce; n++ {
			numbers = append(numbers, n)
		}
		for _, account := range holders.Accounts(numbers) {
			slot := workload.BalanceSlot(account.Address)
			table, _ := bits.Mul64(binary.BigEndian.Uint64(slot[:]), uint64(tables))
			slots[table] = append(slots[table], slot)
		}
	}
	return slots
}
