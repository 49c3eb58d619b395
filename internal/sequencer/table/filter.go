package table

import (
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
)

// bitsPerKey lets about one absent key in 230 through a filter.
const bitsPerKey = 12

// seed is secret, so that nobody can choose addresses that pass the filters or share a line of the cache.
var seed = maphash.MakeSeed()

func hashOf(key *common.Hash) uint64 { return maphash.Bytes(seed, key[:]) }
