package relay

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

var busy, quiet, named = common.Address{1, 1}, common.Address{2, 2}, common.Address{3, 3}

// secondOfCalls has a call of quiet in each thousand. The others count in a slot of busy, and fill one of their own. All name an address in their calldata.
func secondOfCalls(n int) (entries []entry.PackedEntry) {
	for i := range n {
		to := busy
		if i%1000 == 1 {
			to = quiet
		}
		e := &entry.Entry{Place: entry.Place{Position: entry.Position(i + 2), Groups: []entry.Group{0}}, Attempt: entry.Attempt{Raw: append(make([]byte, 250), named[:]...), Claims: entry.Claims{
			{Key: entry.Key{Address: to, Kind: entry.Code}},
			{Key: entry.Key{Address: to, Slot: common.BigToHash(big.NewInt(int64(i + 1)))}, Write: true},
			{Key: entry.Key{Address: to}, Write: i%4 != 0, Writer: 1},
		}}}
		entries = append(entries, e.AppendPacked(nil, e.Attempt.AppendPacked(nil)))
	}
	return entries
}

func TestContentionIsCountedForOneAccount(t *testing.T) {
	got := contentionOf(busy, secondOfCalls(101), map[entry.Position]bool{2: true, 3: true}, 1)
	if first := (protocol.KeyUse{Key: entry.Key{Address: busy}, Reads: 26, Writes: 74, Waits: 100}); got.Rate != 100 || got.VoidRate != 1 || got.IsSample || len(got.Keys) != mostKeyUses || got.Keys[0] != first {
		t.Errorf("got %+v", got)
	}
	if got := contentionOf(named, secondOfCalls(101), nil, 1); got.Rate != 0 || got.Keys != nil {
		t.Errorf("for an address that only calldata has, got %+v", got)
	}
}

func TestAQuietContractShowsInABusyLog(t *testing.T) {
	for address, want := range map[common.Address]float64{busy: 199_800, quiet: 200} {
		if got := contentionOf(address, secondOfCalls(200_000), nil, 1); !got.IsSample || math.Abs(got.Rate-want) > want/4 {
			t.Errorf("%v has %v calls, and the sample says %v", address, want, got.Rate)
		}
	}
}

func BenchmarkContention(b *testing.B) {
	for _, n := range []int{100, 25_000, 100_000, 400_000} {
		entries := secondOfCalls(n)
		for name, address := range map[string]common.Address{"busy": busy, "quiet": quiet} {
			b.Run(fmt.Sprint(n, "/", name), func(b *testing.B) {
				for b.Loop() {
					contentionOf(address, slices.Clone(entries), nil, 1)
				}
			})
		}
	}
}
