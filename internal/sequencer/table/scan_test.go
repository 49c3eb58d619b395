package table

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

func TestScanGivesEveryKeyOnceWithItsNewestValue(t *testing.T) {
	table, err := Open(vfs.NewMem(), "/table")
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	want := map[common.Hash]uint64{}
	for round := range 4 { // two runs, a frozen map and a young one, which overlap
		for i := round * 300; i < round*300+1000; i++ {
			key := crypto.Keccak256Hash([]byte{byte(i), byte(i >> 8)})
			want[key] = uint64(round + 1)
			table.Set(key, want[key])
		}
		if round < 2 {
			if _, err := table.Freeze()(t.Context()); err != nil {
				t.Fatal(err)
			}
		} else if round == 2 {
			table.Freeze()
		}
	}
	const page = 70
	got := map[common.Hash]uint64{}
	for from, more := (common.Hash{}), true; more; {
		keys, values, err := table.Scan(t.Context(), from, page+1)
		if err != nil {
			t.Fatal(err)
		}
		if more = len(keys) > page; more {
			from, keys = keys[page], keys[:page]
		}
		for _, key := range keys {
			got[key] += values[key]
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("the pages have %d keys, the table has %d, and they differ", len(got), len(want))
	}
}
