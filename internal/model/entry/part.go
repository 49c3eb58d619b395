package entry

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore Part RecordSum

// A Part collects some entries and settlements of one log, such as a group's, without decoding the entries. Its zero value is empty.
type Part struct {
	// Data is what UnpackPart takes: a series of items, each a kind and then its bytes. Two parts' data may be joined.
	Data []byte

	block    uint64 // of the last entry, if hasBlock
	hasBlock bool
	buffer   []byte
}

const (
	blockItem = iota + 1 // a BlockInfo, for the entries that follow
	entryItem            // and then its RecordSum
	settlementItem
)

// Reset empties the part, and keeps its memory.
func (p *Part) Reset() { p.Data, p.hasBlock = p.Data[:0], false }

// SumOfResult returns the checksum of what a host stores for an entry: its record and its keys' owner, with its whole outcome's digest.
func SumOfResult(hash, blockHash *common.Hash, p *Place, owner uint16, digest uint64) uint64 {
	b := append(append(make([]byte, 0, 128), hash[:]...), blockHash[:]...)
	for _, n := range [...]uint64{uint64(p.Position), p.Block, p.Time, uint64(p.Index), p.FirstLog, uint64(owner), digest} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return xxhash.Sum64(b)
}

// SumOfResult is that for an element of the batch's Entries.
func (b *PackedBatch) SumOfResult(i int, digest uint64) uint64 {
	e, owner := b.Entries[i], uint16(0)
	p := Place{Position: e.Position(), Block: b.Header.Block, Time: b.Header.Time}
	if p.Index, p.FirstLog, owner = e.Numbers(); b.Header.Rules == compat.Version1 {
		owner = NoPayer
	}
	hash, blockHash := e.Hash(), b.Header.Ancestry.Hash()
	return SumOfResult(&hash, &blockHash, &p, owner, digest)
}

// A RecordSum is a relay's word on the part of a result that no run computes, so that no second run checks it. It is never 0.
type RecordSum uint32

// RecordSumOf takes a SumOfResult whose digest was 0.
func RecordSumOf(sum uint64) RecordSum { return RecordSum(sum) | 1 }

// AddEntry adds an element of a batch's Entries.
func (p *Part) AddEntry(b *PackedBatch, i int) { p.AddSummed(b, i, RecordSumOf(b.SumOfResult(i, 0))) }

// AddSummed is AddEntry for a caller that passes on another node's sum.
func (p *Part) AddSummed(b *PackedBatch, i int, sum RecordSum) {
	if !p.hasBlock || p.block != b.Header.Block {
		p.block, p.hasBlock = b.Header.Block, true
		p.Data = packing.AppendMessage(append(p.Data, blockItem), new(b.Header.BlockInfo()))
	}
	p.Data = packing.AppendBytes(append(p.Data, entryItem), b.Entries[i])
	p.Data = binary.AppendUvarint(p.Data, uint64(sum))
}

// AddSettlement adds an element of a batch's Settled.
func (p *Part) AddSettlement(s PackedSettlement, withOutputs bool) {
	if !withOutputs {
		if note, err := s.UnpackNote(); err == nil { // a malformed settlement goes as it is, and UnpackPart refuses it
			p.AddNote(note)
			return
		}
	}
	p.Data = packing.AppendBytes(append(p.Data, settlementItem), s)
}

// AddNote adds a settlement without its Outputs.
func (p *Part) AddNote(note Settlement) {
	note.Outputs = nil
	p.buffer = note.AppendPacked(p.buffer[:0])
	p.AddSettlement(p.buffer, true)
}

// UnpackPart decodes a Part's Data, and shares no memory with it. The settlements have no Groups.
func UnpackPart(data []byte) (entries []*Entry, sums []RecordSum, settled []Settlement, err error) {
	var block *BlockInfo
	r := packing.Read(data)
	for r.Left() > 0 && err == nil {
		switch kind := r.Byte(); {
		case kind == blockItem:
			block = new(BlockInfo)
			r.Message(block)
		case kind == entryItem && block != nil:
			entries = append(entries, nil)
			entries[len(entries)-1], err = PackedEntry(r.Bytes()).Unpack(block)
			sums = append(sums, RecordSum(r.Number()))
		case kind == settlementItem:
			settled = append(settled, Settlement{})
			settled[len(settled)-1], err = PackedSettlement(bytes.Clone(r.Bytes())).UnpackNote()
		default:
			r.Fail()
		}
	}
	if err != nil || r.Failed() {
		return nil, nil, nil, fmt.Errorf("a part of the log: %w", packing.ErrMalformed)
	}
	return entries, sums, settled, nil
}
