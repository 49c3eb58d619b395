package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
)

func TestStretchesAreASetOfPositions(t *testing.T) {
	const most = 40
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() stretch {
		first := entry.Position(1 + random.IntN(most))
		if random.IntN(20) == 0 {
			return stretch{first, entry.Forever}
		}
		return stretch{first, first + entry.Position(random.IntN(5))}
	}
	fill := func() (set stretches, has func(entry.Position) bool) {
		var added []stretch
		for range random.IntN(10) {
			added = append(added, draw())
			set.add(added[len(added)-1])
		}
		return set, func(p entry.Position) bool {
			return slices.ContainsFunc(added, func(s stretch) bool { return s.First <= p && p <= s.Last })
		}
	}
	for range 2000 {
		set, has := fill()
		other, otherHas := fill()
		rest, asked := set.without(other), draw()
		var missing entry.Position
		for p := entry.Position(2 * most); p > 0; p-- {
			if set.has(p) != has(p) || rest.has(p) != (has(p) && !otherHas(p)) {
				t.Fatalf("%v without %v is %v, and one of those is wrong at %d", set, other, rest, p)
			}
			if asked.First <= p && p <= asked.Last && !has(p) {
				missing = p
			}
		}
		if got := set.firstMissing(asked); got != missing {
			t.Fatalf("%v first lacks %d of %v, and not %d", set, missing, asked, got)
		}
	}
}
