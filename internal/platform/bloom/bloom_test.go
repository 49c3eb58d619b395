package bloom

import (
	"math/rand/v2"
	"testing"
)

func TestAFilterHasAllItsKeysAndFewOthers(t *testing.T) {
	const keys = 200_000
	for bitsPerKey, oneIn := range map[int64]int{12: 200, 16: 900} {
		f, added := New(keys, bitsPerKey), rand.NewPCG(1, 1)
		for range keys {
			f.Add(added.Uint64())
		}
		added.Seed(1, 1)
		absent, wrong := rand.NewPCG(2, 2), 0
		for range keys {
			if !f.MayHave(added.Uint64()) {
				t.Fatal("a key is missing")
			}
			if f.MayHave(absent.Uint64()) {
				wrong++
			}
		}
		if wrong > keys/oneIn {
			t.Errorf("with %d bits for each key, %d absent keys of %d were taken for present", bitsPerKey, wrong, keys)
		}
	}
}
