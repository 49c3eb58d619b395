package protocol

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/entry"
)

// SumOf returns the checksum of a result with this record and payer, whose whole outcome has this digest.
func SumOf(r *Record, payer uint16, digest uint64) uint64 {
	b := append(append(make([]byte, 0, 128), r.Hash[:]...), r.BlockHash[:]...)
	for _, n := range [...]uint64{uint64(r.Position), r.Block, r.Time, uint64(r.Index), r.FirstLog, uint64(payer), digest} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return xxhash.Sum64(b)
}

// IsInLog reports whether the sum is that of an element of a batch's Entries, and of its settlement, which may be nil.
// It never is unless the settlement IsAgreed. Nor is it if the entry has moves, which no digest covers.
func (s ResultSum) IsInLog(b *entry.PackedBatch, i int, settlement entry.PackedSettlement) bool {
	e := b.Entries[i]
	note, err := settlement.UnpackNote()
	if err != nil || !note.IsAgreed() || e.HasMoves() {
		return false
	}
	record := Record{Position: e.Position(), Block: b.Header.Block, BlockHash: b.Header.Ancestry.Hash(), Time: b.Header.Time, Hash: e.Hash()}
	var payer uint16
	record.Index, record.FirstLog, payer = e.Numbers()
	return s == ResultSum{record.Position, SumOf(&record, payer, note.Digest)}
}
