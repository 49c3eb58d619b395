package checkpoint

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
)

// The lengths lie on both sides of each change in the form of a key. The shortest values are embedded in their parents.
func TestPathsAreThoseOfGoEthereumsTrie(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []uint64{1, 2, 3, 16, 17, 18, 127, 128, 129, 130, 255, 256, 257, 258, 4097, 65538} {
		builder, whole, values := newTreeBuilder(), trie.NewEmpty(nil), make([][]byte, count)
		for i := range count {
			values[i] = make([]byte, 12+random.Uint64()%60)
			_, _ = random.Read(values[i]) // it never fails
			builder.add(values[i])
			whole.MustUpdate(rlp.AppendUint64(nil, i), values[i])
		}
		tree := builder.finish()
		if tree.root != whole.Hash() {
			t.Fatalf("%d values have another root", count)
		}
		for i := range count {
			if i > 4200 && i < count-300 {
				continue
			}
			var want trienode.ProofList
			if err := whole.Prove(rlp.AppendUint64(nil, i), &want); err != nil {
				t.Fatal(err)
			}
			if got := tree.path(i, values[i]); !slices.EqualFunc(got, want, func(a []byte, b rlp.RawValue) bool { return bytes.Equal(a, b) }) {
				t.Fatalf("value %d of %d has the path %x, want %x", i, count, got, want)
			}
		}
	}
}
