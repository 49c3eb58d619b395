package entry

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/version1"
)

// steady returns the ancestries of a chain with ten blocks in each second.
func steady(blocks uint64) []Ancestry {
	chain := []Ancestry{""}
	for n := range blocks {
		chain = append(chain, chain[n].Next(1_800_000_000+n/BlocksPerSecond, MixSeed{1}.Mix(n+1)))
	}
	return chain
}

// The chain begins under rules 1, and has recoveries, the end of an epoch, and mixes that a simulation has chosen.
func TestAncestryHasTheHashesOfLinkedHeaders(t *testing.T) {
	const firstOfRules2 = 300
	random := rand.New(rand.NewPCG(1, 2))
	a, time, seed := Ancestry(""), uint64(0), MixSeed{1}
	hashes := []common.Hash{a.Header().Hash()}
	for n := uint64(1); n < EpochBlocks+2*AncestryDepth; n++ {
		if random.IntN(8) == 0 {
			time += 1 + random.Uint64N(2)*random.Uint64N(1<<33)
		}
		if random.IntN(200) == 0 || 1000 < n && n < 1300 {
			seed[1]++
		}
		parent, want := a, version1.Header(hashes[n-1], n, time)
		if n < firstOfRules2 {
			a = Ancestry(version1.Ancestry(a).Next(time))
		} else {
			if n < 2000 || n > 2020 {
				want.MixDigest = seed.Mix(n)
			}
			a, want.Bloom = a.Next(time, want.MixDigest), fullBloom
		}
		hashes = append(hashes, want.Hash())
		first, got := a.Hashes()
		if first != n-min(n, AncestryDepth) || !slices.Equal(got, hashes[first:]) || a.Hash() != hashes[n] || a.Header().Hash() != hashes[n] {
			t.Fatalf("block %d has hash %v and %d ancestors from %d", n, a.Hash(), len(got), first)
		}
		if a.Mix() != want.MixDigest || a.HasEmitter() != (n >= firstOfRules2) || a.Time() != time {
			t.Fatalf("block %d has the mix %v, the time %d and an emitter: %v", n, a.Mix(), a.Time(), a.HasEmitter())
		}
		if back := a.Parent(); back.Hash() != parent.Hash() || back.Mix() != parent.Mix() || back.HasEmitter() != parent.HasEmitter() {
			t.Fatalf("block %d has another parent", n)
		}
		for _, b := range a.Blocks() {
			if b.Hash != hashes[b.Number] || b.HasEmitter != (b.Number >= firstOfRules2) {
				t.Fatalf("block %d has the ancestor %+v", n, b)
			}
		}
	}
}

func TestASteadyAncestryHasOneMixForEachEpoch(t *testing.T) {
	for n, a := range steady(EpochBlocks + 2*AncestryDepth) {
		most := 88
		if n >= EpochBlocks && n < EpochBlocks+AncestryDepth-1 {
			most += chainBytes
		}
		if len(a) > most {
			t.Fatalf("block %d has %d bytes", n, len(a))
		}
	}
}

func TestAMixRevealsOnlyEarlierMixesOfItsEpoch(t *testing.T) {
	seed, other := MixSeed{0, 1}, MixSeed{8, 1}
	seen := map[common.Hash]bool{common.Hash(seed): true, {}: true}
	for n := uint64(1); n <= 3*EpochBlocks; n++ {
		mix := seed.Mix(n)
		hashed := crypto.Keccak256Hash(mix[:])
		if seen[mix] || mix == other.Mix(n) || (hashed == seed.Mix(n-1)) != (n%EpochBlocks != 0) {
			t.Fatalf("block %d has the mix %v after %v", n, mix, seed.Mix(n-1))
		}
		seen[mix], seen[hashed] = true, true
	}
}

func FuzzAncestry(f *testing.F) {
	f.Add([]byte(steady(300)[300]))
	f.Add(append(make([]byte, 32), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01, 1, 0xff, 0x7f, 0xff, 0x7f, 0x80))
	f.Add(bytes.Repeat([]byte{0xff}, 200))
	f.Fuzz(func(t *testing.T, data []byte) {
		a := Ancestry(data)
		a.Parent().Blocks()
		if _, hashes := a.Next(1, a.Mix()).Hashes(); len(hashes) > AncestryDepth+1 || a.Hash() != a.Header().Hash() && len(a.decode().times) > 0 {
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
		for _, system := range []SystemTransaction{Opening(n, ""), OpeningWithLog(n), Voided(compat.Version1, Position(n)), Voided(compat.Version2, Position(n))} {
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
			chain[1000].Next(1_800_000_100, MixSeed{1}.Mix(1001))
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
	b.Run("mix", func(b *testing.B) {
		for b.Loop() {
			chain[1000].Mix()
		}
	})
	b.Run("new epoch", func(b *testing.B) {
		for b.Loop() {
			NewMixSeed().Mix(1)
		}
	})
	b.Run("system transaction", func(b *testing.B) {
		for b.Loop() {
			Voided(compat.Version2, 1000)
		}
	})
}
