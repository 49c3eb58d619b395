package nonces

import (
	"math/rand/v2"
	"slices"
	"testing"
)

type item struct{ nonce, serial uint64 }

// A plain slice that is searched from its start has to give the same answers.
func TestAListAgreesWithASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list List[item]
	var plain []item
	between := func(from, to uint64) []item {
		return slices.DeleteFunc(slices.Clone(plain), func(it item) bool { return it.nonce < from || it.nonce >= to })
	}
	for serial := range uint64(5000) {
		if len(plain) > random.IntN(30) {
			i := random.IntN(len(plain))
			list.Remove(plain[i].nonce, plain[i])
			plain = slices.Delete(plain, i, i+1)
		} else {
			added := item{random.Uint64N(20), serial}
			list.Add(added.nonce, added)
			plain = slices.Insert(plain, len(between(0, added.nonce+1)), added)
		}

		from, to := random.Uint64N(22), random.Uint64N(22)
		var first, last []item
		if later := between(from, 99); len(later) > 0 {
			first = between(from, later[0].nonce+1)
		}
		if some := between(from, to); len(some) > 0 {
			last = between(some[len(some)-1].nonce, to)
		}
		for name, answers := range map[string][2][]item{
			"All": {list.All(), plain}, "At": {list.At(from), between(from, from+1)}, "From": {list.From(from), between(from, 99)},
			"Between": {list.Between(from, to), between(from, to)}, "First": {list.First(from), first}, "Last": {list.Last(from, to), last},
		} {
			if !slices.Equal(answers[0], answers[1]) {
				t.Fatalf("%s of %d and %d in %v is %v, want %v", name, from, to, plain, answers[0], answers[1])
			}
		}
	}
}
