package entry

import (
	"encoding/binary"
	"iter"

	"github.com/dchest/siphash"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/packing"
)

// An Update is news of a key. Nodes only guess from updates, so a hash can stand for the key.
type Update struct {
	Tag      uint64 // see Key.Tag
	Position Position
	News     News
	Value    common.Hash // if the news is Written
}

// News is the kind of an Update. A new entry is told as its sender's nonce, which is Written, then as Ordered, and then by its claims.
type News uint8

const (
	Claimed News = iota // the entry at the position claims to write the key
	Written             // the entry is settled, and has left a value
	Ordered             // the key stands for a transaction, and the entry is an attempt at that transaction
	// The other kinds have no position.
	Misleading // a write of the key has spoiled a prediction
	Reserved   // the lane keeps the key still for one transaction, so its writers are to go there
	InBlock    // the tag is no key's, but the number of the block that the next entries are in
	Recalled   // its writers are to go to the lane, which may have to stop them

	newsBits = 3
)

// Tag hashes a key with SipHash-2-4, and is never zero. Caches keep one key for each tag, and
// clients choose keys. Only whoever knows the seed can make two collide, so clients must not learn it.
func (k *Key) Tag(seed uint64) uint64 {
	var packed [common.HashLength + common.AddressLength + 1]byte
	copy(packed[:], k.Slot[:])
	copy(packed[common.HashLength:], k.Address[:])
	packed[len(packed)-1] = byte(k.Kind)
	return siphash.Hash(seed, ^seed, packed[:]) | 1<<63
}

// Mix adds a word to a hash. Words can be chosen to collide whatever the hash was, so it is only for uses in which that does no harm.
func Mix(h, word uint64) uint64 {
	h = (h ^ word) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0xd6e8feb86659fd93
	return h ^ h>>32
}

// Append adds the update to those that are packed already.
func (u *Update) Append(packed []byte) []byte {
	packed = binary.LittleEndian.AppendUint64(packed, u.Tag)
	packed = binary.AppendUvarint(packed, uint64(u.Position)<<newsBits|uint64(u.News))
	if u.News == Written {
		packed = packing.AppendWord(packed, &u.Value)
	}
	return packed
}

// Updates yields what Append has packed.
func Updates(packed []byte) iter.Seq[Update] {
	return func(yield func(Update) bool) {
		for r := packing.Read(packed); r.Left() > 8; {
			tag, n := r.Fixed(), r.Number()
			u := Update{Tag: tag, Position: Position(n >> newsBits), News: News(n % (1 << newsBits))}
			if u.News == Written {
				r.Word(&u.Value)
			}
			if r.Failed() || !yield(u) {
				return
			}
		}
	}
}
