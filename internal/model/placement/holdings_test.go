package placement_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

func randomAddresses(count int) []common.Address {
	addresses, source := make([]common.Address, count), rand.NewChaCha8([32]byte{})
	for i := range addresses {
		source.Read(addresses[i][:])
	}
	return addresses
}

func moved(m *placement.Map, to entry.Group, ranges ...entry.Range) *placement.Map {
	for _, r := range ranges {
		m = m.With(entry.Placement{Range: r, Group: to, Since: entry.Position(len(m.Placements()) + 1)})
	}
	return m
}

func TestSplitsAndRemovalsMoveExactlyWhatTheyShould(t *testing.T) {
	addresses := randomAddresses(200)
	for seed := range uint64(40) {
		r, m, pinned := rand.New(rand.NewPCG(seed, 0)), placement.New(3), map[common.Address]bool{}
		for range 12 {
			before, from, to := m, entry.Group(r.IntN(5)), entry.Group(r.IntN(5))
			a, b := addresses[r.IntN(len(addresses))], addresses[r.IntN(len(addresses))]
			switch kind := r.IntN(8); {
			case kind < 3:
				pin := entry.Range{First: a, Last: a}
				if kind == 0 && a.Cmp(b) < 0 {
					pin.Last = b
				}
				for _, address := range addresses {
					pinned[address] = pinned[address] || pin.Contains(address)
				}
				m = moved(m, to, pin)
			case from != to:
				ranges, isSplit := m.Holdings(from), kind < 6
				if isSplit {
					ranges = m.Halves(from)
				}
				for _, part := range ranges {
					if !m.Knows(part) || m.WouldUnpin(part) || !slices.Equal(m.GroupsOf(part), []entry.Group{from}) {
						t.Fatalf("seed %d: %v is not group %d's to give: %v", seed, part, from, m.GroupsOf(part))
					}
				}
				m = moved(m, to, ranges...)
				for _, address := range addresses {
					was, is := before.GroupOf(address), m.GroupOf(address)
					if mustStay := was != from || isSplit && pinned[address]; mustStay && is != was || !isSplit && is == from {
						t.Fatalf("seed %d: %v went from group %d to %d", seed, address, was, is)
					}
				}
			}
			for g := range entry.Group(5) {
				if (m.Holdings(g) != nil) != (m.HostedUntil(g) == entry.Forever) {
					t.Fatalf("seed %d: group %d hosts until %d, and holds %v", seed, g, m.HostedUntil(g), m.Holdings(g))
				}
			}
		}
		atOnce := placement.New(3).With(m.Placements()...)
		for _, address := range addresses {
			want := placement.ByHash(address, 3)
			for _, p := range m.Placements() {
				if p.Range.Contains(address) {
					want = p.Group
				}
				got, _ := m.At(address, p.Since)
				if same, _ := atOnce.At(address, p.Since); got != want || same != want || m.HostedUntil(want) <= p.Since {
					t.Fatalf("seed %d: %v is in group %d or %d at %d, want %d", seed, address, got, same, p.Since, want)
				}
			}
		}
	}
}

func TestABalanceEvensGroupsOutAndLeavesWhatIsPinned(t *testing.T) {
	addresses := randomAddresses(20_000)
	pinned := addresses[0]
	m := moved(placement.New(2), 0, entry.Range{First: pinned, Last: pinned})
	heavy := map[common.Address]float64{pinned: 3000, addresses[1]: 4000, addresses[2]: 2000}
	weigh := func() []placement.Weight {
		weights := make([]placement.Weight, 5)
		for g := range weights {
			weights[g] = placement.Weight{Group: entry.Group(g), Contracts: map[common.Address]float64{}}
		}
		for _, address := range addresses {
			w := &weights[m.GroupOf(address)]
			if w.Total += max(heavy[address], 1); heavy[address] > 0 {
				w.Contracts[address] = heavy[address]
			}
		}
		return weights
	}
	for _, gift := range m.Even(weigh(), 100) {
		if m.WouldUnpin(gift.Range) || !slices.Equal(m.GroupsOf(gift.Range), []entry.Group{gift.From}) {
			t.Fatalf("%+v is not the group's to give", gift)
		}
		m = moved(m, gift.To, gift.Range)
	}
	for _, w := range weigh() {
		if mean := 29_000.0 / 5; math.Abs(w.Total-mean) > mean/4 {
			t.Errorf("group %d weighs %v", w.Group, w.Total)
		}
	}
	if again := m.Even(weigh(), 100); again != nil || m.GroupOf(pinned) != 0 {
		t.Errorf("the pinned contract is in group %d, and a second balance plans %v", m.GroupOf(pinned), again)
	}
}

func BenchmarkGroupOf(b *testing.B) {
	addresses, m := randomAddresses(1024), placement.New(400)
	lookUp := func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			m.GroupOf(addresses[i%1024])
		}
	}
	b.Run("no move", lookUp)
	for g := range entry.Group(400) {
		m = moved(m, 400+g, entry.Range{First: common.Address{0x80}, Last: common.MaxAddress, Share: entry.Share{Index: g, Of: 400}})
	}
	b.Run("every group split", lookUp)
}

func TestASplitGoesByBytes(t *testing.T) {
	m := placement.New(1)
	large := common.Address{0xf0}
	for size, want := range map[float64]struct {
		given float64
		moves bool
	}{0: {500, false}, 400: {500, true}, 700: {300, false}} {
		w, given, moves := placement.Weight{Total: 1000}, 0.0, false
		if size > 0 {
			w.Contracts = map[common.Address]float64{large: size}
		}
		for _, gift := range m.Half(w) {
			given, moves = given+gift.Weight, moves || size > 0 && gift.Range.Contains(large)
		}
		if isNear := given > want.given-15 && given < want.given+15; !isNear || moves && !want.moves {
			t.Errorf("with a contract of %v in 1000, %v is given, and the contract: %v", size, given, moves)
		}
	}
}

func TestAFullGroupIsGivenNothing(t *testing.T) {
	gifts := placement.New(3).Even([]placement.Weight{{Group: 0, Total: 900}, {Group: 1, IsFull: true}, {Group: 2, Total: 100}}, 1)
	if len(gifts) == 0 || slices.ContainsFunc(gifts, func(g placement.Gift) bool { return g.To == 1 }) {
		t.Errorf("got %v", gifts)
	}
}
