package history

import (
	"fmt"
	"slices"
	"sort"

	"weft.dev/weft/internal/model/entry"
)

// A stretch is the positions from First to Last.
type stretch struct{ First, Last entry.Position }

func (s stretch) String() string {
	if s.First == s.Last {
		return fmt.Sprint(s.First)
	}
	return fmt.Sprintf("%d to %d", s.First, s.Last)
}

// stretches are a set of positions, none of which is 0. They are in order, and neither overlap nor touch.
type stretches []stretch

// reaching returns the index of the first that ends at a position or later.
func (all stretches) reaching(p entry.Position) int {
	return sort.Search(len(all), func(i int) bool { return all[i].Last >= p })
}

func (all *stretches) add(s stretch) {
	from := all.reaching(s.First - 1)
	to := from
	for ; to < len(*all) && (*all)[to].First-1 <= s.Last; to++ {
		s = stretch{min(s.First, (*all)[to].First), max(s.Last, (*all)[to].Last)}
	}
	*all = slices.Replace(*all, from, to, s)
}

// firstMissing returns the first position of a stretch that is not in the set, or 0 if there is none.
func (all stretches) firstMissing(s stretch) entry.Position {
	switch i := all.reaching(s.First); {
	case s.First > s.Last:
		return 0
	case i == len(all) || all[i].First > s.First:
		return s.First
	case all[i].Last >= s.Last:
		return 0
	default:
		return all[i].Last + 1
	}
}

func (all stretches) has(p entry.Position) bool { return all.firstMissing(stretch{p, p}) == 0 }

// without returns the positions that are not in another set.
func (all stretches) without(other stretches) (rest stretches) {
	for _, s := range all {
		for s.First = other.firstMissing(s); s.First != 0; s.First = other.firstMissing(s) {
			part := s
			if i := other.reaching(s.First); i < len(other) {
				part.Last = min(s.Last, other[i].First-1)
			}
			if rest = append(rest, part); part.Last == s.Last {
				break
			}
			s.First = part.Last + 1
		}
	}
	return rest
}
