package entry

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore PackedBatch
//msgp:tuple BlockInfo

// A BlockInfo is the part of a Place that all entries of a block share.
type BlockInfo struct {
	Block, Time uint64
	Ancestry    Ancestry
	Rules       compat.Version
}

// BlockInfo returns that of the batch's entries.
func (b *Batch) BlockInfo() BlockInfo { return BlockInfo{b.Block, b.Time, b.Ancestry, b.Rules} }

// BlockInfo returns that of the place.
func (p *Place) BlockInfo() BlockInfo { return BlockInfo{p.Block, p.Time, p.Ancestry, p.Rules} }

// SetBlock puts the place in a block.
func (p *Place) SetBlock(in *BlockInfo) {
	p.Block, p.Time, p.Ancestry, p.Rules = in.Block, in.Time, in.Ancestry, in.Rules
}

// A PackedBatch is a batch as it is sent, stored and hashed. It is immutable.
//
// Its bytes are the Header without its Hash, the list of entries, the list of settlements, and the Hash.
// A list is its length, and then each element after its number of bytes.
type PackedBatch struct {
	Header   Batch // without Entries and Settled
	Entries  []PackedEntry
	Settled  []PackedSettlement
	HasMoves bool // any of its entries has

	data []byte // the elements above are slices of it
}

// ParseBatch finds the elements in a batch's bytes, which it keeps. It does not look inside the elements.
func ParseBatch(data []byte) (*PackedBatch, error) {
	b, r := &PackedBatch{data: data}, packing.Read(data)
	if r.Message(&b.Header); len(b.Header.Entries)+len(b.Header.Settled) > 0 {
		r.Fail()
	}
	b.Entries, b.Settled = readList[PackedEntry](&r), readList[PackedSettlement](&r)
	b.Header.Hash, b.HasMoves = r.Fixed(), slices.ContainsFunc(b.Entries, PackedEntry.HasMoves)
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("a batch: %w", err)
	}
	return b, nil
}

func readList[Element ~[]byte](r *packing.Reader) []Element {
	list := packing.Resize([]Element(nil), r.Count(1))
	for i := range list {
		list[i] = r.Bytes()
	}
	return list
}

// Bytes returns what ParseBatch takes.
func (b *PackedBatch) Bytes() []byte { return b.data }

// HasNews is as for a Batch. That of the Header knows nothing of the entries and settlements.
func (b *PackedBatch) HasNews() bool { return len(b.Entries)+len(b.Settled)+len(b.Header.Teams) > 0 }

// Entry unpacks an element of Entries. See PackedEntry.Unpack.
func (b *PackedBatch) Entry(i int) (*Entry, error) {
	return b.Entries[i].Unpack(new(b.Header.BlockInfo()))
}

// EntryInto unpacks an element of Entries. See PackedEntry.UnpackInto.
func (b *PackedBatch) EntryInto(i int, e *Entry) error {
	return b.Entries[i].UnpackInto(e, new(b.Header.BlockInfo()))
}

// Unpack returns the whole batch. Its entries and settlements share no memory with the bytes.
func (b *PackedBatch) Unpack() (_ *Batch, err error) {
	whole := b.Header
	whole.Entries, whole.Settled = packing.Resize(whole.Entries, len(b.Entries)), packing.Resize(whole.Settled, len(b.Settled))
	for i := range b.Entries {
		if whole.Entries[i], err = b.Entry(i); err != nil {
			return nil, fmt.Errorf("an entry of batch %d: %w", whole.Seq, err)
		}
	}
	for i, packed := range b.Settled {
		if whole.Settled[i], err = PackedSettlement(bytes.Clone(packed)).Unpack(); err != nil {
			return nil, fmt.Errorf("a settlement of batch %d: %w", whole.Seq, err)
		}
	}
	return &whole, nil
}

// Msgsize implements msgp.Sizer.
func (b *PackedBatch) Msgsize() int { return msgp.BytesPrefixSize + len(b.data) }

// MarshalMsg implements msgp.Marshaler.
func (b *PackedBatch) MarshalMsg(to []byte) ([]byte, error) { return msgp.AppendBytes(to, b.data), nil }

// UnmarshalMsg implements msgp.Unmarshaler.
func (b *PackedBatch) UnmarshalMsg(from []byte) ([]byte, error) {
	data, rest, err := msgp.ReadBytesZC(from)
	if err != nil {
		return from, err
	}
	parsed, err := ParseBatch(bytes.Clone(data))
	if err != nil {
		return from, err
	}
	*b = *parsed
	return rest, nil
}

// Pack encodes the batch with the Hash that it has, which before compat.PackedLog covers another encoding.
func (b *Batch) Pack() *PackedBatch {
	d := new(BatchBuilder).Begin(b.Last - Position(len(b.Entries)))
	for _, e := range b.Entries {
		d.AddEntry(e, PieceOf(e.Attempt.AppendPacked(nil)), e.Claims.Stamps())
	}
	for i := range b.Settled {
		d.AddSettlement(&b.Settled[i], b.Settled[i].Note())
	}
	d.close(*b)
	d.Header.Hash = b.Hash
	return d.Batch()
}
