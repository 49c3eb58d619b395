package entry

import (
	"bytes"
	"fmt"

	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore Part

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
	entryItem
	settlementItem
)

// Reset empties the part, and keeps its memory.
func (p *Part) Reset() { p.Data, p.hasBlock = p.Data[:0], false }

// AddEntry adds an element of a batch's Entries.
func (p *Part) AddEntry(b *PackedBatch, i int) {
	if !p.hasBlock || p.block != b.Header.Block {
		p.block, p.hasBlock = b.Header.Block, true
		p.Data = packing.AppendMessage(append(p.Data, blockItem), new(b.Header.BlockInfo()))
	}
	p.Data = packing.AppendBytes(append(p.Data, entryItem), b.Entries[i])
}

// AddSettlement adds an element of a batch's Settled.
func (p *Part) AddSettlement(s PackedSettlement, withOutputs bool) {
	if !withOutputs {
		if note, err := s.UnpackNote(); err == nil { // a malformed settlement goes as it is, and UnpackPart refuses it
			note.Outputs = nil
			p.buffer = note.AppendPacked(p.buffer[:0])
			s = p.buffer
		}
	}
	p.Data = packing.AppendBytes(append(p.Data, settlementItem), s)
}

// UnpackPart decodes a Part's Data, and shares no memory with it. The settlements have no Groups.
func UnpackPart(data []byte) (entries []*Entry, settled []Settlement, err error) {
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
		case kind == settlementItem:
			settled = append(settled, Settlement{})
			settled[len(settled)-1], err = PackedSettlement(bytes.Clone(r.Bytes())).UnpackNote()
		default:
			r.Fail()
		}
	}
	if err != nil || r.Failed() {
		return nil, nil, fmt.Errorf("a part of the log: %w", packing.ErrMalformed)
	}
	return entries, settled, nil
}
