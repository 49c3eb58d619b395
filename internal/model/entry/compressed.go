package entry

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/s2"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
)

// A CompressedBatch is a PackedBatch as relays store it and send it to each other.
type CompressedBatch []byte

// CompressedBatches are consecutive.
type CompressedBatches []CompressedBatch

// A CompressedPart is a Part as relays send it to hosts. Its first byte says whether the rest was worth compressing.
type CompressedPart []byte

// leastCompressedBytes is more than one entry usually has. What s2 finds are repeats between entries.
const leastCompressedBytes = 2048

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// compress returns a prefix and the compressed data, in no more memory than they need.
func compress(prefix, data []byte) []byte {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = packing.Compress(append((*buffer)[:0], prefix...), data)
	return bytes.Clone(*buffer)
}

// Compress may give other bytes in another build. Hashes cover only the packed bytes.
func (b *PackedBatch) Compress() CompressedBatch { return compress(nil, b.Bytes()) }

// CompressAll packs and compresses batches.
func CompressAll(batches []*Batch) CompressedBatches {
	all := make(CompressedBatches, len(batches))
	for i, b := range batches {
		all[i] = b.Pack().Compress()
	}
	return all
}

// PackedBytes returns the size of the batch before compression, or 0 if it is malformed.
func (c CompressedBatch) PackedBytes() int {
	n, _ := s2.DecodedLen(c)
	return n
}

// Parse reverses Compress.
func (c CompressedBatch) Parse() (*PackedBatch, error) {
	data, err := packing.Decompress(nil, c, limits.FrameBytes)
	if err != nil {
		return nil, err
	}
	return ParseBatch(data)
}

// Unpack decodes the whole batch.
func (c CompressedBatch) Unpack() (*Batch, error) {
	packed, err := c.Parse()
	if err != nil {
		return nil, err
	}
	return packed.Unpack()
}

// Unpack decodes all of the batches. With an error it returns those before the malformed batch.
func (all CompressedBatches) Unpack() (batches []*Batch, _ error) {
	for _, c := range all {
		b, err := c.Unpack()
		if err != nil {
			return batches, err
		}
		batches = append(batches, b)
	}
	return batches, nil
}

// Compress returns a copy of the part, or nil if that is empty.
func (p *Part) Compress() CompressedPart {
	switch {
	case len(p.Data) == 0:
		return nil
	case len(p.Data) < leastCompressedBytes:
		return append([]byte{0}, p.Data...)
	}
	return compress([]byte{1}, p.Data)
}

// Unpack is UnpackPart for a compressed part.
func (c CompressedPart) Unpack() ([]*Entry, []RecordSum, []Settlement, error) {
	switch {
	case len(c) == 0:
		return nil, nil, nil, nil
	case c[0] == 0:
		return UnpackPart(c[1:])
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	data, err := packing.Decompress(*buffer, c[1:], limits.FrameBytes)
	if err != nil {
		return nil, nil, nil, err
	}
	*buffer = data
	return UnpackPart(data)
}

// Size is at least the Size of the unpacked entry. Pages are cut by it.
func (p PackedEntry) Size() int {
	r := p.attemptFrom(namesBytes)
	_, _, _ = r.Number(), r.Number(), r.Number()
	raw := r.Bytes()
	return 256 + len(raw) + 128*r.Count(1) + 4*len(p.stamp()) // the stamp has the groups and the moves
}

// PackAlone returns a batch of the entry's block that holds only the entry.
func (e *Entry) PackAlone() *PackedBatch {
	return (&Batch{Block: e.Block, Time: e.Time, Ancestry: e.Ancestry, Rules: e.Rules, Last: e.Position, Entries: []*Entry{e}}).Pack()
}
