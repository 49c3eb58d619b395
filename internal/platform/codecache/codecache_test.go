package codecache

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestHashesThatShareAPlaceKeepTheirOwnCode(t *testing.T) {
	c, hashes := New(1<<20), []common.Hash{{31: 1}, {31: 2}}
	for i := range hashes {
		c.Add(hashes[i], hashes[i][:])
	}
	for i := range 1000 {
		hash := hashes[i/3%2]
		if code, ok := c.Get(hash); !ok || !bytes.Equal(code, hash[:]) {
			t.Fatalf("the code of %v is %x", hash, code)
		}
		if _, ok := c.Get(common.Hash{}); ok {
			t.Fatal("it has code that was never added")
		}
	}
}

func BenchmarkGet(b *testing.B) {
	c := New(1 << 20)
	c.Add(common.Hash{}, []byte{1})
	for name, get := range map[string]func(common.Hash) ([]byte, bool){"locked": c.all.Get, "recent": c.Get} {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					get(common.Hash{})
				}
			})
		})
	}
}
