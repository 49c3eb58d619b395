package submit

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/entry"
)

// digests sums up each claim's key, and whether it is written, in sorted order.
func digests(claims entry.Claims) []uint64 {
	sums := make([]uint64, len(claims))
	for i := range claims {
		c := &claims[i]
		if sums[i] = (xxhash.Sum64(c.Address[:])*31 ^ xxhash.Sum64(c.Slot[:]) + uint64(c.Kind)) << 1; c.Write {
			sums[i] |= 1
		}
	}
	slices.Sort(sums)
	return sums
}

// within reports whether claims with the digests allow all that the needed ones do.
func within(allowed []uint64, needed entry.Claims) bool {
	return !slices.ContainsFunc(digests(needed), func(sum uint64) bool {
		i, found := slices.BinarySearch(allowed, sum)
		return !found && (i == len(allowed) || allowed[i] != sum|1)
	})
}
