package entry

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// steady returns the ancestries of a chain with ten blocks in each second.
func steady(blocks uint64) []Ancestry {
	chain := []Ancestry{""}
	for n := range blocks {
		chain = append(chain, chain[n].Next(1_800_000_000+n/BlocksPerSecond))
	}
	return chain
}

func TestAncestryHasTheHashesOfLinkedHeaders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	a, time := Ancestry(""), uint64(0)
	hashes := []common.Hash{a.Header().Hash()}
	for n := uint64(1); n < 1000; n++ {
		if random.IntN(8) == 0 {
			time += 1 + random.Uint64N(2)*random.Uint64N(1<<33)
		}
		a = a.Next(time)
		hashes = append(hashes, header(hashes[n-1], n, time).Hash())
		first, got := a.Hashes()
		if first != n-min(n, AncestryDepth) || len(got) != len(hashes[first:]) || a.Hash() != hashes[n] || a.Header().Hash() != hashes[n] {
			t.Fatalf("block %d has hash %v and %d ancestors from %d", n, a.Hash(), len(got), first)
		}
		for i, hash := range got {
			if hash != hashes[first+uint64(i)] {
				t.Fatalf("block %d has another hash of block %d", n, first+uint64(i))
			}
		}
	}
}

func TestASteadyChainIsSmallAndPredictable(t *testing.T) {
	chain := steady(600)
	for n := uint64(1); n < 560; n++ {
		if len(chain[n]) > 50 {
			t.Fatalf("block %d has %d bytes", n, len(chain[n]))
		}
		for ahead := n; ahead < n+40; ahead++ {
			if chain[n].Toward(ahead, chain[ahead].Header().Time) != chain[ahead] {
				t.Fatalf("block %d was not foreseen from block %d", ahead, n)
			}
		}
	}
}

func FuzzAncestry(f *testing.F) {
	f.Add([]byte(steady(300)[300]))
	f.Add(append(make([]byte, 32), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01, 1, 0xff, 0x7f, 0xff, 0x7f, 0x80))
	f.Fuzz(func(t *testing.T, data []byte) {
		a := Ancestry(data)
		if _, hashes := a.Next(1).Toward(300, 2).Hashes(); len(hashes) > AncestryDepth+1 || a.Hash() != a.Header().Hash() && len(a.decode().times) > 0 {
			t.Errorf("%d hashes, the last %v", len(hashes), a.Hash())
		}
	})
}

func TestSystemTransactionsAreSignedByTheSystem(t *testing.T) {
	if want := common.HexToAddress("0xecd5238038E42B9141a653b3EaE2D48633dFBc41"); SystemAddress != want {
		t.Errorf("the system's address is %v, but the docs say %v", SystemAddress, want)
	}
	seen := map[common.Hash]bool{}
	for n := range uint64(100) {
		for _, system := range []SystemTransaction{Opening(n), Voided(Position(n))} {
			var tx types.Transaction
			if err := tx.UnmarshalBinary(system.Raw); err != nil {
				t.Fatal(err)
			}
			sender, err := types.Sender(types.LatestSignerForChainID(common.Big1), &tx)
			if err != nil || sender != SystemAddress || tx.Hash() != system.Hash || seen[system.Hash] {
				t.Fatalf("%x is from %v: %v", system.Raw, sender, err)
			}
			seen[system.Hash] = true
		}
	}
}

func BenchmarkAncestry(b *testing.B) {
	chain := steady(3 * uint64(len(recentLinks)))
	b.Run("next", func(b *testing.B) {
		for b.Loop() {
			chain[1000].Next(1_800_000_100)
		}
	})
	b.Run("recent hash", func(b *testing.B) {
		for b.Loop() {
			chain[1000].Hash()
		}
	})
	b.Run("old hashes", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			chain[1000+i%2*len(recentLinks)].Hashes()
		}
	})
	b.Run("system transaction", func(b *testing.B) {
		for b.Loop() {
			Voided(1000)
		}
	})
}
