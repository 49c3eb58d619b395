package cache

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// A key's heat counts its writes, and halves with each block. So it is one to two times the key's writes in a block.
const (
	// No key is hot with leastHeat, which is some 30 writes a second. Every key is beyond mostHeat, some 100 a second: it then usually has a write in flight.
	leastHeat = 5
	mostHeat  = 15
	// Between those, a key is hot if one entry in leastSpan writes it. There are few such keys, and only on
	// a log that leaves the lane idle. A trip to the lane is then quicker than the chance of a wait for another write.
	leastSpan = 256
)

// heat says which keys are hot. A transaction that meets a write of any other key waits for that write at its gateway. See journal/hot-keys.md.
//
// It goes by the log alone, so all nodes agree, however late they read the updates. It does not go by how long
// writes are in flight: a backlog makes that longer, and would then send still more to the lane.
type heat struct {
	block  uint64
	sender uint8  // of the entry at hand, as in a guess
	limit  uint16 // the most heat that is not hot, in this block; 0 stands for leastHeat

	before, last entry.Position // the last entries before the block, and so far
}

func (h *heat) enterBlock(block uint64) {
	if block == h.block {
		return
	}
	if h.limit = 0; block == h.block+1 && h.before != 0 { // the last block was heard whole
		h.limit = uint16(min(2*uint64(h.last-h.before)/leastSpan, mostHeat))
	}
	h.block, h.before = block, h.last
}

// countClaim notes an entry's claim to write a key, and reports whether the key has more than leastHeat.
func (h *heat) countClaim(g *guess, position entry.Position) bool {
	h.last = max(h.last, position)
	g.heat >>= uint8(h.block) - g.heatedIn
	if g.heatedBy != h.sender && g.heat < math.MaxUint8 { // one sender's writes wait for each other anyway, by their nonces
		g.heat++
	}
	g.heatedIn, g.heatedBy = uint8(h.block), h.sender
	g.isMild = h.limit > leastHeat && uint16(g.heat) <= h.limit
	return g.heat > leastHeat
}

// IsVariable reports whether a key is one of a contract's fixed variables, and not an element of a mapping. Those are few,
// and most keys that decide a call's other keys are among them. So they are hot from leastHeat on, however busy the log is.
func IsVariable(k *entry.Key) bool {
	const low = common.HashLength - 2
	return k.Kind == entry.Storage && [low]byte(k.Slot[:low]) == [low]byte{}
}
