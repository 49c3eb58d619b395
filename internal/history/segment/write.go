package segment

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/klauspost/compress/zstd"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

const (
	// pageBytes, before compression, weighs a segment's size against the cost of reading one record.
	pageBytes = 128 << 10
	// A page of the index has at least this many postings. It has more in a large index, whose footer would otherwise be huge.
	leastPagePostings = 512

	trailerBytes = 3 * 4

	// compressors is how many pages a process compresses at once. One takes about 8 µs for a record.
	compressors = 8
)

// What no match covers in a record is hashes and signatures. Entropy coding saves nothing on those, and takes a quarter of the time.
var encoder, recordEncoder = newEncoder(true), newEncoder(false)

func newEncoder(codesEntropy bool) func() *zstd.Encoder {
	return sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, // the options are valid
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(compressors), zstd.WithZeroFrames(true), zstd.WithNoEntropyCompression(!codesEntropy))
		return e
	})
}

// A fileWriter writes pages and then the footer. After an error it writes nothing.
type fileWriter struct {
	out        io.Writer
	footer     footer
	written    int64
	compressed []byte
	err        error
}

func (w *fileWriter) write(data []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(data)
		w.written += int64(len(data))
	}
}

func (w *fileWriter) page(key, value uint64, plain []byte) page {
	w.compressed = encoder().EncodeAll(plain, w.compressed[:0])
	return w.compressedPage(key, value, w.compressed)
}

func (w *fileWriter) compressedPage(key, value uint64, compressed []byte) page {
	p := page{key, value, w.written, len(compressed)}
	w.write(compressed)
	return p
}

// index writes postings that come in order, of which there are about count. It leaves out repeats.
func (w *fileWriter) index(count uint64, next func() (Posting, bool)) {
	perPage := max(leastPagePostings, int(math.Sqrt(float64(count))/4))
	var plain []byte
	var first, last Posting
	held := 0
	flush := func() {
		w.footer.Index = append(w.footer.Index, w.page(uint64(first.Term), first.Value, plain))
		plain, held = plain[:0], 0
	}
	for p, ok := next(); ok && w.err == nil; p, ok = next() {
		if p == last && w.footer.Postings > 0 {
			continue
		}
		if held == 0 {
			first, last = p, p
		}
		plain = binary.AppendVarint(binary.AppendUvarint(plain, uint64(p.Term-last.Term)), int64(p.Value-last.Value))
		last, held, w.footer.Postings = p, held+1, w.footer.Postings+1
		if held == perPage {
			flush()
		}
	}
	if held > 0 {
		flush()
	}
}

func (w *fileWriter) endWith(last *Block) {
	w.footer.Seq, w.footer.Hash, w.footer.Tenures = last.Seq, last.Hash, last.Tenures
}

func (w *fileWriter) close() error {
	plain, _ := w.footer.MarshalMsg(nil) // it holds only numbers
	p := w.page(0, 0, plain)
	trailer := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(p.Bytes)), uint32(compat.Written))
	w.write(binary.BigEndian.AppendUint32(trailer, crc32.ChecksumIEEE(trailer)))
	return w.err
}

// A table is the unwritten end of a list of items with consecutive numbers.
type table struct {
	pages *[]page
	first uint64
	plain []byte
}

// A fullPage is compressed in the background, and written by Finish.
type fullPage struct {
	of         *table
	first      uint64
	compressed []byte
}

// A Builder makes one segment in memory.
type Builder struct {
	file                  fileWriter
	data                  bytes.Buffer
	blocks, code, records table
	postings              []Posting
	held                  map[common.Hash]bool // the code in this segment
	ref                   Ref
	plainBytes            int
	item                  []byte
	full                  []*fullPage
	compressing           sync.WaitGroup // adding never waits for it: the segment's size bounds what is left to do
}

// NewBuilder returns an empty builder.
func NewBuilder() *Builder {
	b := &Builder{held: map[common.Hash]bool{}}
	b.file.out = &b.data
	b.blocks.pages, b.code.pages, b.records.pages = &b.file.footer.Blocks, &b.file.footer.Code, &b.file.footer.Records
	return b
}

// Blocks is how many have been added.
func (b *Builder) Blocks() uint64 {
	if b.ref.FirstBlock == 0 {
		return 0
	}
	return b.ref.LastBlock - b.ref.FirstBlock + 1
}

// Bytes is the size of what has been added, before compression.
func (b *Builder) Bytes() int { return b.plainBytes }

// Add takes the next block, with a record for each of its positions, and the code that it brought to the log or created.
func (b *Builder) Add(block *Block, records []*Record, code [][]byte) {
	var encoder Encoder
	encoded := make([]Encoded, len(records))
	for i, r := range records {
		encoded[i] = encoder.Encode(r)
	}
	b.AddEncoded(block, encoded, code)
}

// AddEncoded is Add, with nearly all the work done already. It keeps none of the records' memory.
func (b *Builder) AddEncoded(block *Block, records []Encoded, code [][]byte) {
	if b.ref.FirstBlock == 0 {
		b.ref.FirstBlock, b.ref.First, b.file.footer.Parent = block.Number, block.First, block.Parent
	}
	b.ref.LastBlock, b.ref.Last = block.Number, block.Last
	b.file.endWith(block)
	b.file.footer.Teams = entry.MergeTeams(b.file.footer.Teams, block.Teams...)
	b.append(&b.blocks, block.Number, block)
	b.post(lastBatch(block.Hash), block.Number)
	if n := len(block.Batches); n > 0 {
		b.post(allBatches, block.Number)
		for _, hash := range block.Batches[:n-1] {
			b.post(earlierBatch(hash), block.Number)
		}
	}
	b.post(InBlock(block.Ancestry.Hash()), block.Number)
	b.post(InBlock(entry.Opening(block.Number, block.Ancestry).Hash), block.Number)

	var fresh codes
	for _, c := range code {
		if hash := crypto.Keccak256Hash(c); !b.held[hash] {
			b.held[hash], fresh.Code = true, append(fresh.Code, c)
			b.post(Code(hash), block.Number)
		}
	}
	b.append(&b.code, block.Number, &fresh)

	for _, r := range records {
		b.appendBytes(&b.records, uint64(r.position), r.bytes)
		if len(b.postings)+len(r.postings) > cap(b.postings) { // append would grow it by only a quarter
			b.postings = slices.Grow(b.postings, len(b.postings))
		}
		b.postings = append(b.postings, r.postings...)
	}
}

func (b *Builder) post(t Term, value uint64) { b.postings = append(b.postings, Posting{t, value}) }

func (b *Builder) append(t *table, number uint64, item msgp.Marshaler) {
	b.item, _ = item.MarshalMsg(b.item[:0]) // every item encodes
	b.appendBytes(t, number, b.item)
}

func (b *Builder) appendBytes(t *table, number uint64, item []byte) {
	if len(t.plain) == 0 {
		t.first = number
	}
	t.plain = appendItem(t.plain, item)
	if b.plainBytes += len(item); len(t.plain) >= pageBytes {
		b.flush(t)
	}
}

func appendItem(plain, item []byte) []byte {
	return append(binary.AppendUvarint(plain, uint64(len(item))), item...)
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (b *Builder) flush(t *table) {
	if len(t.plain) == 0 {
		return
	}
	p, plain := &fullPage{of: t, first: t.first}, t.plain
	b.full, t.plain = append(b.full, p), (*buffers.Get().(*[]byte))[:0]
	encoder := encoder
	if t == &b.records {
		encoder = recordEncoder
	}
	b.compressing.Go(func() {
		buffer := buffers.Get().(*[]byte)
		*buffer = encoder().EncodeAll(plain, (*buffer)[:0])
		p.compressed = bytes.Clone(*buffer)
		buffers.Put(buffer)
		buffers.Put(&plain)
	})
}

// sortPostings is a radix sort by term.
// It is stable, and each term's values were posted in order, so the result is in the order of Posting.Compare.
func sortPostings(postings []Posting) []Posting {
	const termBits, digitBits = 56, 8
	sorted := make([]Posting, len(postings))
	for shift := 0; shift < termBits; shift += digitBits {
		var next [1 << digitBits]int
		for _, p := range postings {
			next[byte(p.Term>>shift)]++
		}
		start := 0
		for digit, count := range next {
			next[digit], start = start, start+count
		}
		for _, p := range postings {
			digit := byte(p.Term >> shift)
			sorted[next[digit]] = p
			next[digit]++
		}
		postings, sorted = sorted, postings
	}
	return postings
}

// Finish returns the segment, which must have a block. The builder is of no more use.
func (b *Builder) Finish() (Ref, []byte) {
	for _, t := range []*table{&b.blocks, &b.code, &b.records} {
		b.flush(t)
	}
	b.postings = sortPostings(b.postings)
	if !slices.IsSortedFunc(b.postings, Posting.Compare) {
		panic("a term's values were not posted in order")
	}
	b.compressing.Wait()
	size := 8 * len(b.postings)
	for _, p := range b.full {
		size += len(p.compressed)
	}
	b.data.Grow(size)
	for _, p := range b.full {
		*p.of.pages = append(*p.of.pages, b.file.compressedPage(p.first, 0, p.compressed))
	}
	b.file.index(uint64(len(b.postings)), func() (p Posting, ok bool) {
		if ok = len(b.postings) > 0; ok {
			p, b.postings = b.postings[0], b.postings[1:]
		}
		return p, ok
	})
	_ = b.file.close() // a buffer takes everything
	b.ref.ID, b.ref.Bytes = xxhash.Sum64(b.data.Bytes()), int64(b.data.Len())
	return b.ref, b.data.Bytes()
}
