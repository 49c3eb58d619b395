package entry

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore Piece BatchBuilder Draft

// A Piece is bytes that go into a batch as their node sent them: a PackedAttempt, or a settlement's note.
// Pieces are nine tenths of a batch, and whoever stamps them need not read them.
type Piece struct {
	bytes []byte
	sum   uint64
}

// PieceOf hashes the bytes, and keeps them.
func PieceOf(bytes []byte) Piece { return Piece{bytes, xxhash.Sum64(bytes)} }

// A pieceList is a batch's entries, or its settlements.
type pieceList struct {
	pieces [][]byte
	ends   []int  // of each piece's part of stamps
	stamps []byte // for each piece its sum, and then its stamp
	bytes  int    // bounds the list's bytes in the batch, apart from its length
}

const sumBytes = 8

// begin returns the bytes to which the caller appends the piece's stamp, and which it then gives to end.
func (l *pieceList) begin(p Piece) []byte {
	l.pieces, l.bytes = append(l.pieces, p.bytes), l.bytes+len(p.bytes)
	return binary.LittleEndian.AppendUint64(l.stamps, p.sum)
}

func (l *pieceList) end(stamps []byte) {
	l.bytes += len(stamps) - len(l.stamps) - sumBytes + 2*binary.MaxVarintLen32
	l.stamps, l.ends = stamps, append(l.ends, len(stamps))
}

func (l *pieceList) stamp(i int) []byte {
	if i == 0 {
		return l.stamps[sumBytes:l.ends[0]]
	}
	return l.stamps[l.ends[i-1]+sumBytes : l.ends[i]]
}

// appendTo appends the list as a batch has it, and also returns the elements, as slices of data. That must have room for them.
func appendTo[Element ~[]byte](data []byte, l *pieceList, appendElement func(data, piece, stamp []byte) ([]byte, int)) (_ []byte, elements []Element) {
	data, elements = binary.AppendUvarint(data, uint64(len(l.pieces))), packing.Resize(elements, len(l.pieces))
	for i, piece := range l.pieces {
		var size int
		data, size = appendElement(data, piece, l.stamp(i))
		elements[i] = data[len(data)-size : len(data) : len(data)]
	}
	return data, elements
}

// appendEntry appends a PackedEntry after its size.
func appendEntry(data, attempt, stamp []byte) (_ []byte, size int) {
	var length [binary.MaxVarintLen64]byte
	size = binary.PutUvarint(length[:], uint64(len(attempt))) + len(attempt) + len(stamp)
	return append(packing.AppendBytes(binary.AppendUvarint(data, uint64(size)), attempt), stamp...), size
}

// appendSettlement appends a PackedSettlement after its size.
func appendSettlement(data, note, stamp []byte) (_ []byte, size int) {
	size = len(stamp) + len(note)
	return append(append(binary.AppendUvarint(data, uint64(size)), stamp...), note...), size
}

// A BatchBuilder has the memory for one Draft after another. Its zero value is ready.
type BatchBuilder struct {
	entries, settled pieceList
	header           []byte
}

// Begin returns the draft of a batch whose entries follow a position. The builder's last draft must have given its Batch, or be of no more use.
func (b *BatchBuilder) Begin(after Position) *Draft {
	for _, l := range [...]*pieceList{&b.entries, &b.settled} {
		*l = pieceList{pieces: l.pieces[:0], ends: l.ends[:0], stamps: l.stamps[:0]}
	}
	return &Draft{builder: b, after: after}
}

// A Draft is a batch whose pieces have yet to be copied together. That is most of the work, so it is left to whoever first needs the bytes.
//
// One goroutine adds to it, and seals it. From then on it is safe for concurrent use. The pieces must not change before Batch has returned.
type Draft struct {
	Header Batch // once it is sealed

	after    Position
	hasMoves bool
	size     int // 0 until it is sealed
	joining  sync.Once
	builder  *BatchBuilder // nil once it is joined
	joined   *PackedBatch
}

// AddEntry takes an entry's attempt as a piece, and a stamp for each of its claims. It does not read e.Attempt.
func (d *Draft) AddEntry(e *Entry, attempt Piece, stamps []Stamp) {
	l := &d.builder.entries
	d.hasMoves = d.hasMoves || len(e.Moves) > 0
	b := e.appendPlace(l.begin(attempt))
	var group Group
	for _, s := range stamps {
		b, group = s.append(b, group, e.Position), s.Group
	}
	l.end(b)
}

// AddSettlement takes a settlement's note as a piece. It reads only the settlement's Position, Groups, Verdict and Source.
func (d *Draft) AddSettlement(s *Settlement, note Piece) {
	l := &d.builder.settled
	l.end(s.appendStamp(l.begin(note)))
}

// Seal gives the header a Hash of all the batch's other bytes, by way of the pieces' sums. So two machines whose rules differ part ways at
// the first batch that shows it, and never meet again. The hash guards against mistakes, not against lies, and so need not be cryptographic.
func (d *Draft) Seal(header Batch) {
	if d.close(header); !header.Rules.Has(compat.PackedLog) {
		d.Header.Hash = d.hashWhole()
		return
	}
	var sum hasher
	sum.Reset()
	for _, part := range [...][]byte{d.builder.header, d.builder.entries.stamps, d.builder.settled.stamps} {
		sum.add(part)
	}
	d.Header.Hash = sum.Sum64()
}

// close is Seal without the Hash.
func (d *Draft) close(header Batch) {
	b := d.builder
	header.Entries, header.Settled, header.Hash = nil, nil, 0
	d.Header = header
	b.header = packing.AppendMessage(b.header[:0], &d.Header)
	d.size = len(b.header) + b.entries.bytes + b.settled.bytes + 2*binary.MaxVarintLen32 + 8
}

// hashWhole returns the hash that rules 2 and 3 give a closed draft: that of the unpacked batch's generated encoding.
func (d *Draft) hashWhole() uint64 {
	whole, err := d.join().Unpack()
	if err != nil {
		panic(err) // the rules have decoded every piece
	}
	return xxhash.Sum64(packing.AppendMessage(nil, whole))
}

// Size is a little more than the bytes of the sealed batch.
func (d *Draft) Size() int { return d.size }

// Batch returns the sealed batch.
func (d *Draft) Batch() *PackedBatch {
	d.joining.Do(func() { d.joined, d.builder = d.join(), nil })
	return d.joined
}

func (d *Draft) join() *PackedBatch {
	b, packed := d.builder, &PackedBatch{Header: d.Header, HasMoves: d.hasMoves}
	data := append(make([]byte, 0, d.size), b.header...)
	data, packed.Entries = appendTo[PackedEntry](data, &b.entries, appendEntry)
	data, packed.Settled = appendTo[PackedSettlement](data, &b.settled, appendSettlement)
	packed.data = binary.LittleEndian.AppendUint64(data, d.Header.Hash)
	return packed
}

// Entry returns the entry at a position, whether or not the draft is sealed. The bytes never change.
func (d *Draft) Entry(p Position) PackedEntry {
	i := int(p - d.after - 1)
	if d.size > 0 {
		return d.Batch().Entries[i]
	}
	l := &d.builder.entries
	data, size := appendEntry(nil, l.pieces[i], l.stamp(i))
	return data[len(data)-size:]
}
