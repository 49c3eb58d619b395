package logstore

import (
	"encoding/binary"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// A key is an era's first block, a table, and what that table is sorted by.
type key []byte

// The tables of an era. Segments, entries, settlements, placements and the head begin with their version: see package stored.
// The other values have had one layout in every version, so another layout needs another table. convert.go has the letters that are retired.
const (
	blocks        = 'b' // number → time, first and last position, ancestry
	frames        = 'f' // Seq → frame
	spared        = 'k' // position → an entry that a stopped group needs; only in the oldest era
	located       = 'l' // the hash of a block or of a system transaction → the block's number, or 0 and a position in it
	segments      = 'm' // the first Seq → the first position, the salt, the extent
	sparedMembers = 'o' // group, the position of one of its spared entries whose own era is gone
	framesByEnd   = 'p' // the last position of a batch that has entries → frame
	sparedSettled = 'q' // position → the settlement of a spared entry whose own era is gone
)

// The tables that outlive eras. They sort last, so that no file of new writes spans old eras.
const (
	metadata   = 'A' // the head and the layout
	links      = 'B' // the complement of a Seq → its batch's hash; the newest sort first, beside the other new writes
	code       = 'C' // hash → code
	nonces     = 'N' // sender → its count as of the oldest era
	placements = 'P' // position → placement
	tenures    = 'T' // the Seq of a leader's first batch → its Tenure
)

const prefixBytes = 8 + 1

var (
	lasting   = era{Block: math.MaxUint64}
	headKey   = lasting.table(metadata).number(0)
	layoutKey = lasting.table(metadata).number(1)
)

func (e era) table(t byte) key { return e.tableIn(make(key, 0, 48), t) }

// tableIn is table in a buffer that is used again.
func (e era) tableIn(buffer key, t byte) key { return append(buffer[:0].number(e.Block), t) }

func (k key) number(n uint64) key           { return binary.BigEndian.AppendUint64(k, n) }
func (k key) position(p entry.Position) key { return k.number(uint64(p)) }
func (k key) group(g entry.Group) key       { return binary.BigEndian.AppendUint16(k, uint16(g)) }
func (k key) address(a common.Address) key  { return append(k, a[:]...) }
func (k key) bytes(b []byte) key            { return append(k, b...) }

// lastNumber returns the number that the key ends in.
func (k key) lastNumber() uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

// lastPosition returns the position that the key ends in.
func (k key) lastPosition() entry.Position { return entry.Position(k.lastNumber()) }

// member parses a key of sparedMembers.
func (k key) member() entry.Group { return entry.Group(binary.BigEndian.Uint16(k[prefixBytes:])) }

// end returns the first key after all that start with k[:n].
func (k key) end(n int) key {
	end := append(key(nil), k[:n]...)
	for end[len(end)-1] == math.MaxUint8 {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// pack appends numbers to a value.
func pack(value []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		value = binary.AppendUvarint(value, n)
	}
	return value
}

// unpack takes numbers from a value, and returns the rest.
func unpack(value []byte, numbers ...*uint64) []byte {
	for _, n := range numbers {
		var size int
		*n, size = binary.Uvarint(value)
		value = value[size:]
	}
	return value
}
