package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// BenchmarkHear times a transaction's updates in a full cache. Each writes three keys that the cache has not seen, which is the worst case.
func BenchmarkHear(b *testing.B) {
	const pageEntries, writes = 100, 3
	c, random := New(1, nil), rand.New(rand.NewPCG(1, 2))
	var page []byte
	var unsettled []entry.Update
	var position entry.Position
	nextPage := func() []byte {
		page = page[:0]
		for _, u := range unsettled {
			u.News, u.Value = entry.Written, common.Hash{24: 1}
			page = u.Append(page)
		}
		unsettled = unsettled[:0]
		for range pageEntries {
			position++
			for range writes {
				u := entry.Update{Tag: random.Uint64(), Position: position}
				page, unsettled = u.Append(page), append(unsettled, u)
			}
			page = (&entry.Update{Tag: random.Uint64(), Position: position, News: entry.Ordered}).Append(page)
			page = (&entry.Update{Tag: random.Uint64(), Position: position, News: entry.Written, Value: common.Hash{31: 1}}).Append(page)
		}
		return page
	}
	for range 10_000 {
		c.Hear(nextPage())
	}
	b.ResetTimer()
	for i := 0; i < b.N; i += pageEntries {
		c.Hear(nextPage())
	}
	b.ReportMetric(float64(len(page))/pageEntries, "bytes/tx")
}

// BenchmarkLook has all cores look at the same few keys, as the runs of a popular contract do.
func BenchmarkLook(b *testing.B) {
	c := New(1, nil)
	var keys [4]entry.Key
	var tags [len(keys)]uint64
	for i := range keys {
		keys[i].Slot[0] = byte(i)
		tags[i] = c.Tag(&keys[i])
		c.Witness(&keys[i], tags[i], entry.Witness{AsOf: 1})
	}
	type look = func(*entry.Key, uint64) Known
	for name, begin := range map[string]func() look{"cache": func() look { return c.Look }, "view": func() look { return c.NewView().Look }} {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for look, i := begin(), 0; pb.Next(); i++ {
					look(&keys[i%len(keys)], tags[i%len(keys)])
				}
			})
		})
	}
}

// BenchmarkColdKey times what a gateway does for a key that it has no witness of.
func BenchmarkColdKey(b *testing.B) {
	c, random := New(1, nil), rand.NewChaCha8([32]byte{})
	var k entry.Key
	use := func() {
		random.Read(k.Slot[:8])
		tag := c.Tag(&k)
		c.Look(&k, tag)
		c.Witness(&k, tag, entry.Witness{AsOf: 1})
		c.Look(&k, tag)
	}
	for range 2_000_000 {
		use()
	}
	for b.Loop() {
		use()
	}
}
