package store

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// A contract is large if it has at least this many bytes, and this share of the store's state.
	largeBytes = 256 << 10
	largeShare = 256
)

// Largest estimates what the keys of the large contracts take on the disk, largest
// first. Code, old versions and changes that are still in memory are left out.
//
// It keeps no count. Keys are sorted by address, so it halves the range of addresses,
// and drops each part that the tables' indexes show to be too small: a few hundred seeks.
func (s *Store) Largest() (sizes []protocol.ContractSize, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	space, end := []byte{newestSpace}, []byte{newestSpace + 1}
	err = s.iterate(space, end, func(it *pebble.Iterator) error {
		total, err := s.db.EstimateDiskUsage(space, end)
		least := max(largeBytes, total/largeShare)
		for ranges := [][2][]byte{{space, end}}; len(ranges) > 0 && err == nil; {
			from, to := ranges[0][0], ranges[0][1]
			ranges = ranges[1:]
			var bytes uint64
			if bytes, err = s.db.EstimateDiskUsage(from, to); bytes < least || !it.SeekGE(from) {
				continue
			}
			first := parseKey(it.Key()[1:]).Address
			if !it.SeekLT(to) {
				continue
			}
			switch last := parseKey(it.Key()[1:]).Address; first.Cmp(last) {
			case 0:
				sizes = append(sizes, protocol.ContractSize{Address: first, Bytes: bytes})
			case -1:
				middle := append([]byte{newestSpace}, between(first, last)...)
				ranges = append(ranges, [2][]byte{from, middle}, [2][]byte{middle, to})
			}
		}
		return err
	})
	slices.SortFunc(sizes, func(a, b protocol.ContractSize) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return sizes, err
}

// between returns last, cut off after the first bit in which it exceeds first.
func between(first, last common.Address) []byte {
	i := 0
	for first[i] == last[i] {
		i++
	}
	last[i] &= 0xff << (bits.Len8(first[i]^last[i]) - 1)
	return last[:i+1]
}

// Bytes returns about what the present keys take on disk. It leaves out code, the past, and what is only in memory,
// and counts a key that has been dropped until a compaction has reached it.
func (s *Store) Bytes() (uint64, error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.leave()
	return s.db.EstimateDiskUsage([]byte{newestSpace}, []byte{newestSpace + 1})
}
