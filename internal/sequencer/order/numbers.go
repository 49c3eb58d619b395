package order

import "math/bits"

// A numberSet has a word of bits for each run of 64 numbers that has a member.
// Unsettled positions are mostly recent, and a node's tags are consecutive, so either kind shares a few words that stay in the cache.
type numberSet[N ~uint64] map[N]uint64

func (s numberSet[N]) has(n N) bool { return s[n/64]&(1<<(n%64)) != 0 }
func (s numberSet[N]) add(n N)      { s[n/64] |= 1 << (n % 64) }

func (s numberSet[N]) remove(n N) {
	if word := s[n/64] &^ (1 << (n % 64)); word != 0 {
		s[n/64] = word
	} else {
		delete(s, n/64)
	}
}

// list returns the members, in any order.
func (s numberSet[N]) list() (members []N) {
	for run, word := range s {
		for ; word != 0; word &= word - 1 {
			members = append(members, 64*run+N(bits.TrailingZeros64(word)))
		}
	}
	return members
}
