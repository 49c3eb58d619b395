package raftlog

import (
	"bytes"
	"hash/crc32"
	"math/bits"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// mostSearchedBytes bounds the records in which a whole byte may be wrong. One torn record in 500 of that size fits by chance.
	mostSearchedBytes = 32 << 10
	sectorBytes       = 512
)

// A flip is the wrong bits of one byte of a record.
type flip struct {
	at   int
	bits byte
}

func (f flip) isOneBit() bool { return bits.OnesCount8(f.bits) == 1 }

// noteFlipped stands in for a missing watermark at the end of the chain. A crash leaves out whole sectors, so a record
// that is wrong in one byte has been damaged. It is not mended, since a long torn record may fit by chance.
func (l *Log) noteFlipped(segment []byte) {
	if len(segment) < l.size+headerBytes {
		return
	}
	f, found := findFlipped(segment[l.size:], l.sum)
	if !found {
		return
	}
	mended := bytes.Clone(segment[l.size:])
	mended[f.at] ^= f.bits
	end := headerBytes + int(order.Uint32(mended))
	if !isWellFormed(mended[headerBytes:end]) || !f.isOneBit() && mayBeTornAt(segment[l.size:][:end], l.size, f.at) {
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

// mayBeTornAt reports whether a crash explains the one wrong byte of a record that begins at an offset. What was not written
// reads as zeros, or as the file's earlier use left it, and either may agree with the rest of a number.
func mayBeTornAt(record []byte, offset, at int) bool {
	sector := (offset+at)&^(sectorBytes-1) - offset
	inSector := record[max(sector, 0):min(sector+sectorBytes, len(record))]
	return len(inSector) <= 8 || len(bytes.TrimRight(record, "\x00")) <= at
}

// findFlipped returns what keeps a record from continuing a checksum: one byte, or in a long record one bit. Other bytes may follow the record.
func findFlipped(record []byte, sum uint32) (_ flip, found bool) {
	fits := func(size uint32) bool { return size >= stateBytes && int(size) <= len(record)-headerBytes }
	counts := func(f flip, size uint32) bool { return size <= mostSearchedBytes || f.isOneBit() }
	mismatch := func(size uint32) uint32 {
		return crc32.Update(sum, castagnoli, record[headerBytes:][:size]) ^ order.Uint32(record[4:])
	}
	size := order.Uint32(record)
	for at := range 4 {
		for f := (flip{at, 1}); f.bits != 0; f.bits++ {
			if other := size ^ uint32(f.bits)<<(8*at); fits(other) && counts(f, other) && mismatch(other) == 0 {
				return f, true
			}
		}
	}
	if !fits(size) {
		return flip{}, false
	}
	wrong := mismatch(size)
	if wrong == 0 {
		return flip{}, false
	}
	if at := bits.TrailingZeros32(wrong) / 8; wrong>>(8*at) <= 0xff {
		return flip{4 + at, byte(wrong >> (8 * at))}, true
	}
	// Run backwards, the checksum's error shrinks to one byte just where it came in.
	for at := headerBytes + int(size) - 1; at >= headerBytes; at-- {
		for range 8 {
			wrong = (wrong^wrong>>31*crc32.Castagnoli)<<1 | wrong>>31
		}
		if f := (flip{at, byte(wrong)}); wrong <= 0xff && counts(f, size) {
			return f, true
		}
	}
	return flip{}, false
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
