package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// A clock bounds the end of the log at any time, by what clients were told.
type clock struct {
	positions, blocks []sighting // each was reached by then
	ends              []sighting // the log went no further then
}

type sighting struct {
	at    Time
	value uint64
}

// seal must come between the last sighting and the first question.
func (c *clock) seal() {
	for _, s := range [][]sighting{c.positions, c.blocks, c.ends} {
		slices.SortFunc(s, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	}
	for _, s := range [][]sighting{c.positions, c.blocks} {
		for i := 1; i < len(s); i++ {
			s[i].value = max(s[i].value, s[i-1].value)
		}
	}
	for i := len(c.ends) - 2; i >= 0; i-- {
		c.ends[i].value = min(c.ends[i].value, c.ends[i+1].value)
	}
}

func lastBefore(s []sighting, t Time) uint64 {
	if i := sort.Search(len(s), func(i int) bool { return s[i].at >= t }); i > 0 {
		return s[i-1].value
	}
	return 0
}

// floor is the highest position that any client had heard of before t.
func (c *clock) floor(t Time) uint64 { return lastBefore(c.positions, t) }

// forgettable is the highest position whose state the network may have pruned by t.
func (c *checker) forgettable(t Time) uint64 {
	if c.Retention == 0 {
		return 0
	}
	return c.clock.ceiling(t.Add(-c.Retention))
}

// block is the highest block that any client had heard of before t.
func (c *clock) block(t Time) uint64 { return lastBefore(c.blocks, t) }

// ceiling is the lowest end of the log that a client got by asking after t.
func (c *clock) ceiling(t Time) uint64 {
	if i := sort.Search(len(c.ends), func(i int) bool { return c.ends[i].at > t }); i < len(c.ends) {
		return c.ends[i].value
	}
	return math.MaxUint64
}
