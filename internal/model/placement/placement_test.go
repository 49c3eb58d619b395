package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

func TestAMapAgreesWithItsListOfPlacements(t *testing.T) {
	const groups = 3
	addresses := []common.Address{{}, {19: 1}, {19: 2}, {19: 0xff}, {18: 1}, {0x80}, {0x81}, common.MaxAddress}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func() entry.Range {
			i, j := random.IntN(len(addresses)), random.IntN(len(addresses))
			return entry.Range{First: addresses[min(i, j)], Last: addresses[max(i, j)]}
		}
		maps := []*placement.Map{placement.New(groups)}
		for i := range 6 {
			maps = append(maps, maps[i].With(entry.Placement{Range: pick(), Group: entry.Group(random.IntN(groups + 2)), Since: entry.Position(2*i + 2)}))
		}
		for _, m := range maps { // the older ones too, which must not have changed
			at := func(address common.Address, p entry.Position) (entry.Group, entry.Position) {
				for _, placed := range slices.Backward(m.Placements()) {
					if placed.Since <= p && placed.Range.Contains(address) {
						return placed.Group, placed.Since
					}
				}
				return placement.ByHash(address, groups), 0
			}
			r := pick()
			for _, address := range addresses {
				if r.Contains(address) && !slices.Contains(m.GroupsOf(r), m.GroupOf(address)) {
					t.Fatalf("seed %d: the groups of %v lack that of %v", seed, r, address)
				}
				for p := range entry.Position(15) {
					g, since := m.At(address, p)
					if wantG, wantSince := at(address, p); g != wantG || since != wantSince {
						t.Fatalf("seed %d: %v at %d is in %d since %d, want %d since %d", seed, address, p, g, since, wantG, wantSince)
					}
					if !slices.Contains(m.Between(address, p, p+5), g) || !slices.Equal(m.Between(address, p, p), []entry.Group{g}) {
						t.Fatalf("seed %d: the groups of %v from %d on are wrong", seed, address, p)
					}
				}
			}
		}
	}
}
