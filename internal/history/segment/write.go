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
)

var encoder = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithZeroFrames(true)) // the options are valid
	return e
})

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
	p := page{key, value, w.written, len(w.compressed)}
	w.write(w.compressed)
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
		b.append(&b.records, uint64(r.Entry.Position), r)
		b.postRecord(r)
	}
}

func (b *Builder) postRecord(r *Record) {
	position := uint64(r.Entry.Position)
	if !r.Entry.IsStep() {
		b.post(Transaction(r.Entry.Hash), position)
	}
	for _, g := range r.Entry.Groups {
		b.post(Participant(g), position)
	}
	if r.Verdict == entry.Void {
		b.post(InBlock(entry.Voided(r.Entry.Rules, r.Entry.Position).Hash), r.Entry.Block)
	} else {
		b.post(Sender(r.Entry.Sender), position)
	}
	for i := range r.Logs {
		b.post(Logger(r.Logs[i].Address), position)
		for k, topic := range r.Logs[i].Topics {
			b.post(Topic(k, topic), position)
		}
	}
}

func (b *Builder) post(t Term, value uint64) { b.postings = append(b.postings, Posting{t, value}) }

func (b *Builder) append(t *table, number uint64, item msgp.Marshaler) {
	if len(t.plain) == 0 {
		t.first = number
	}
	b.item, _ = item.MarshalMsg(b.item[:0]) // every item encodes
	t.plain = appendItem(t.plain, b.item)
	if b.plainBytes += len(b.item); len(t.plain) >= pageBytes {
		b.flush(t)
	}
}

func appendItem(plain, item []byte) []byte {
	return append(binary.AppendUvarint(plain, uint64(len(item))), item...)
}

func (b *Builder) flush(t *table) {
	if len(t.plain) > 0 {
		*t.pages, t.plain = append(*t.pages, b.file.page(t.first, 0, t.plain)), t.plain[:0]
	}
}

// Finish returns the segment, which must have a block. The builder is of no more use.
func (b *Builder) Finish() (Ref, []byte) {
	for _, t := range []*table{&b.blocks, &b.code, &b.records} {
		b.flush(t)
	}
	slices.SortFunc(b.postings, Posting.Compare)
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
