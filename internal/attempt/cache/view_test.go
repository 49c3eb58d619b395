package cache

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestAViewShowsWhatItsCacheDoes(t *testing.T) {
	c, random := New(1, nil), rand.New(rand.NewPCG(1, 2))
	view := c.NewView()
	for step := range 100_000 {
		k := &entry.Key{Kind: [...]entry.Kind{entry.Storage, entry.Code}[random.IntN(2)], Address: common.Address{byte(step / 1000), byte(random.IntN(8))}}
		tag, p, value := c.Tag(k), entry.Position(step+random.IntN(10)), common.Hash{byte(step)}
		switch random.IntN(8) {
		case 0:
			c.Witness(k, tag, entry.Witness{Value: value, AsOf: p})
		case 1:
			c.Learn(tag, value, p)
		case 2:
			c.LearnWriter(tag, p)
		case 3:
			c.Hear((&entry.Update{Tag: tag, Position: p, News: entry.News(random.IntN(5)), Value: value}).Append(nil))
		case 4:
			c.Advance(time.Duration(step)*time.Second, 0)
		case 5:
			if k.Kind == entry.Code && step%1000 > 900 {
				c.Witness(k, tag, entry.Witness{Value: value, AsOf: entry.Forever})
			}
		}
		if got, want := view.Look(k, tag), c.Look(k, tag); got != want {
			t.Fatalf("after step %d the view has %+v, and the cache %+v", step, got, want)
		}
	}
}

func TestAViewShowsAnUpdateOnceItHasBeenHeard(t *testing.T) {
	c, k := New(1, nil), &entry.Key{}
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			view := c.NewView()
			for p := range entry.Position(10_000) {
				other := entry.Update{Tag: rand.Uint64()<<8 | c.Tag(k)%shards} // the key's table grows meanwhile
				c.Hear((&entry.Update{Tag: c.Tag(k), Position: p, News: entry.Written}).Append(other.Append(nil)))
				if known := view.Look(k, c.Tag(k)); known.ValueAt < p {
					t.Errorf("the view is at %d after the update of %d", known.ValueAt, p)
					return
				}
			}
		})
	}
	all.Wait()
}
