package raftlog

import (
	"bytes"
	"hash/crc32"
	"math/bits"

	"weft.dev/weft/internal/model/protocol"
)

// noteFlipped stands in for a missing watermark at the end of the chain. A crash leaves out whole sectors, so a record
// that is wrong by one bit has been damaged. It is not mended, since a long torn record may fit by chance.
func (l *Log) noteFlipped(segment []byte) {
	if len(segment) < l.size+headerBytes {
		return
	}
	bit, found := findFlipped(segment[l.size:], l.sum)
	if !found {
		return
	}
	mended := bytes.Clone(segment[l.size:])
	if mended[bit/8] ^= 1 << (bit % 8); !isWellFormed(mended[headerBytes:][:order.Uint32(mended)]) {
		return
	}
	var lost protocol.LogEnd
	beyond := &Log{sum: l.sum, covered: ^uint64(0)} // so that no data is copied
	for _, e := range beyond.replaySegment(mended, nil) {
		lost = protocol.LogEnd{Term: e.GetTerm(), Index: e.GetIndex()}
	}
	if lost.Index == 0 || lost.Index > l.covered { // a record without entries may have had a vote
		l.noteLost(lost)
	}
}

// findFlipped returns the one bit that keeps a record from continuing a checksum. Other bytes may follow the record.
func findFlipped(record []byte, sum uint32) (bit int, found bool) {
	mismatch := func(size uint32) (_ uint32, fits bool) {
		if size < stateBytes || int(size) > len(record)-headerBytes {
			return 0, false
		}
		return crc32.Update(sum, castagnoli, record[headerBytes:][:size]) ^ order.Uint32(record[4:]), true
	}
	size := order.Uint32(record)
	for bit := range 32 {
		if wrong, fits := mismatch(size ^ 1<<bit); fits && wrong == 0 {
			return bit, true
		}
	}
	wrong, fits := mismatch(size)
	if !fits {
		return 0, false
	}
	if bits.OnesCount32(wrong) == 1 {
		return 32 + bits.TrailingZeros32(wrong), true
	}
	// What a bit of the body does to the checksum depends only on its distance from the end.
	effect := uint32(1)
	for bit := 8*(headerBytes+int(size)) - 1; bit >= 8*headerBytes; bit-- {
		if effect = effect>>1 ^ (effect&1)*crc32.Castagnoli; effect == wrong {
			return bit, true
		}
	}
	return 0, false
}

// isWellFormed reports whether the lengths of a record's entries add up to its own.
func isWellFormed(body []byte) bool {
	for body = body[stateBytes:]; len(body) >= entryBytes; {
		size := order.Uint64(body[24:])
		if size > uint64(len(body)-entryBytes) {
			return false
		}
		body = body[entryBytes+size:]
	}
	return len(body) == 0
}
