package entry

import (
	"encoding/binary"
	"iter"

	"github.com/ethereum/go-ethereum/common"
)

// An Update says that an entry claims to write a key or, once the entry is settled, what it left there.
// Gateways only guess from updates, so a hash can stand for the key.
type Update struct {
	Tag      uint64 // see Key.Tag
	Position Position
	Settled  bool
	Value    common.Hash // if Settled
}

// Tag hashes a key, and is never zero. Whoever knows the seed can make keys collide, so clients must not learn it.
func (k *Key) Tag(seed uint64) uint64 {
	h := Mix(seed, uint64(k.Kind)<<32|uint64(binary.LittleEndian.Uint32(k.Address[:])))
	for _, word := range [...][]byte{k.Address[4:], k.Address[12:], k.Slot[:], k.Slot[8:], k.Slot[16:], k.Slot[24:]} {
		h = Mix(h, binary.LittleEndian.Uint64(word))
	}
	return h | 1<<63
}

// Mix adds a word to a hash.
func Mix(h, word uint64) uint64 {
	h = (h ^ word) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0xd6e8feb86659fd93
	return h ^ h>>32
}

// Append adds the update to those that are packed already.
func (u *Update) Append(packed []byte) []byte {
	packed = binary.LittleEndian.AppendUint64(packed, u.Tag)
	if !u.Settled {
		return binary.AppendUvarint(packed, uint64(u.Position)<<1)
	}
	return appendWord(binary.AppendUvarint(packed, uint64(u.Position)<<1|1), &u.Value)
}

// Updates yields what Append has packed.
func Updates(packed []byte) iter.Seq[Update] {
	return func(yield func(Update) bool) {
		for r := (reader{b: packed}); len(r.b) > 8; {
			tag, n := binary.LittleEndian.Uint64(r.take(8)), r.uvarint()
			u := Update{Tag: tag, Position: Position(n >> 1), Settled: n&1 == 1}
			if u.Settled {
				r.word(&u.Value)
			}
			if r.failed || !yield(u) {
				return
			}
		}
	}
}
