package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// tailBytes is read from a file's end at first. It usually holds the whole footer.
const tailBytes = 32 << 10

// ErrDamaged means that an object is not as it was written.
var ErrDamaged = errors.New("damaged")

var decoder = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(1<<30)) // the options are valid
	return d
})

// A Reader reads one object.
type Reader interface {
	// Read returns some of its bytes.
	Read(ctx context.Context, offset int64, bytes int) ([]byte, error)
}

// A Source is a Reader with a cache.
type Source interface {
	Reader
	// Cached returns the page at an offset, which it has kept or else gets from load.
	Cached(ctx context.Context, offset int64, load func(context.Context) ([]byte, error)) ([]byte, error)
}

// A File is an open segment or merged index. It is safe for concurrent use.
type File struct {
	source  Source
	footer  footer
	version compat.Version
}

// Open reads the footer of an object that has the given size.
func Open(ctx context.Context, source Source, size int64) (*File, error) {
	found, version, err := readFooter(ctx, source, size)
	if err != nil {
		return nil, err
	}
	return &File{source, *found, version}, nil
}

func readFooter(ctx context.Context, source Reader, size int64) (*footer, compat.Version, error) {
	if size < trailerBytes {
		return nil, 0, fmt.Errorf("%w: it has only %d bytes", ErrDamaged, size)
	}
	f, n := new(footer), min(size, tailBytes)
	tail, err := source.Read(ctx, size-n, int(n))
	if err != nil {
		return nil, 0, err
	}
	tail, trailer := tail[:len(tail)-trailerBytes], tail[len(tail)-trailerBytes:]
	length, version := int(binary.BigEndian.Uint32(trailer)), compat.Version(binary.BigEndian.Uint32(trailer[4:]))
	unknown := compat.Segment.Check(version)
	switch offset := size - int64(trailerBytes+length); {
	case binary.BigEndian.Uint32(trailer[8:]) != crc32.ChecksumIEEE(trailer[:8]) || offset < 0:
		return nil, 0, fmt.Errorf("%w: it has no trailer", ErrDamaged)
	case unknown != nil:
		return nil, 0, unknown
	case length > len(tail):
		if tail, err = source.Read(ctx, offset, length); err != nil {
			return nil, 0, err
		}
	}
	plain, err := decompress(tail[len(tail)-length:])
	if err == nil {
		err = f.decode(plain, version)
	}
	return f, version, err
}

func decompress(compressed []byte) ([]byte, error) {
	plain, err := decoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrDamaged, err)
	}
	return plain, nil
}

func (f *File) page(ctx context.Context, p page) ([]byte, error) {
	return f.source.Cached(ctx, p.Offset, func(ctx context.Context) ([]byte, error) {
		compressed, err := f.source.Read(ctx, p.Offset, p.Bytes)
		if err != nil {
			return nil, err
		}
		return decompress(compressed)
	})
}

// pageWith returns the page of a table that has an item, and the number of its first.
func (f *File) pageWith(ctx context.Context, table []page, number uint64) (plain []byte, first uint64, err error) {
	if i := sort.Search(len(table), func(i int) bool { return table[i].Key > number }) - 1; i >= 0 {
		plain, err = f.page(ctx, table[i])
		first = table[i].Key
	}
	return plain, first, err
}

// item decodes the one with a number, which the table must hold.
func (f *File) item(ctx context.Context, table []page, number uint64, into item) error {
	plain, first, err := f.pageWith(ctx, table, number)
	if err != nil {
		return err
	}
	for n := first; len(plain) > 0; n++ {
		length, size := binary.Uvarint(plain)
		if size <= 0 || length > uint64(len(plain)-size) {
			break
		}
		if plain = plain[size:]; n == number {
			return into.decode(plain[:length], f.version)
		}
		plain = plain[length:]
	}
	return fmt.Errorf("%w: it lacks item %d", ErrDamaged, number)
}

// Block returns one of the segment's.
func (f *File) Block(ctx context.Context, number uint64) (*Block, error) {
	b := new(Block)
	err := f.item(ctx, f.footer.Blocks, number, b)
	b.Tenures = f.footer.Tenures.Through(b.Seq)
	return b, err
}

// End returns the Seq, the Hash and the Tenures of the last block, and nothing else of it. It reads nothing.
func (f *File) End() *Block {
	return &Block{Seq: f.footer.Seq, Hash: f.footer.Hash, Tenures: f.footer.Tenures}
}

// Teams returns the last settings of each team that changed in the segment. It reads nothing.
func (f *File) Teams() []entry.TeamSettings { return f.footer.Teams }

// Code returns what was added with one of the segment's blocks.
func (f *File) Code(ctx context.Context, number uint64) ([][]byte, error) {
	var c codes
	err := f.item(ctx, f.footer.Code, number, &c)
	return c.Code, err
}

// Record returns the one at a position of the segment.
func (f *File) Record(ctx context.Context, p entry.Position) (*Record, error) {
	r := new(Record)
	return r, f.item(ctx, f.footer.Records, uint64(p), r)
}

// Prefetch brings the page with a position's record into the source's cache, and returns its size.
func (f *File) Prefetch(ctx context.Context, p entry.Position) (int, error) {
	plain, _, err := f.pageWith(ctx, f.footer.Records, uint64(p))
	return len(plain), err
}

// Search returns a term's values from first on, in order: all of them up to through. That is
// last, unless there are more than the limit or than two pages hold.
func (f *File) Search(ctx context.Context, t Term, first, last uint64, limit int) (values []uint64, through uint64, err error) {
	pages, from, to := f.footer.Index, Posting{t, first}, Posting{t, last}
	after := sort.Search(len(pages), func(i int) bool { return pages[i].start().Compare(from) > 0 })
	for i, p := range pages[max(after-1, 0):] {
		if p.start().Compare(to) > 0 {
			break
		}
		if i == 2 {
			return values, p.Value - 1, nil
		}
		plain, err := f.page(ctx, p)
		if err != nil {
			return nil, 0, err
		}
		for c := (cursor{p.start(), plain}); c.next(); {
			switch {
			case c.Compare(to) > 0:
				return values, last, nil
			case len(values) == limit:
				return values, c.Value - 1, nil
			case c.Compare(from) >= 0:
				values = append(values, c.Value)
			}
		}
	}
	return values, last, nil
}

// Last returns a term's highest value that is at most limit, or 0 if it has none.
func (f *File) Last(ctx context.Context, t Term, limit uint64) (value uint64, err error) {
	pages, to := f.footer.Index, Posting{t, limit}
	after := sort.Search(len(pages), func(i int) bool { return pages[i].start().Compare(to) > 0 })
	if after == 0 {
		return 0, nil
	}
	p := pages[after-1]
	plain, err := f.page(ctx, p)
	for c := (cursor{p.start(), plain}); c.next() && c.Compare(to) <= 0; {
		if c.Term == t {
			value = c.Value
		}
	}
	return value, err
}

func (p page) start() Posting { return Posting{Term(p.Key), p.Value} }

// A cursor walks a page of the index.
type cursor struct {
	Posting
	rest []byte
}

func (c *cursor) next() bool {
	step, n := binary.Uvarint(c.rest)
	if n <= 0 {
		return false
	}
	move, m := binary.Varint(c.rest[n:])
	c.Term, c.Value, c.rest = c.Term+Term(step), c.Value+uint64(move), c.rest[n+max(m, 0):]
	return true
}

// readAheadBytes of an index are read at once for a merge.
const readAheadBytes = 4 << 20

// A scanner walks a whole index, past the cache.
type scanner struct {
	cursor
	source Reader
	pages  []page
	ahead  []byte // the next pages, compressed
}

func (s *scanner) next(ctx context.Context) (ok bool, err error) {
	for !s.cursor.next() {
		if len(s.pages) == 0 {
			return false, nil
		}
		if err := s.nextPage(ctx); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s *scanner) nextPage(ctx context.Context) (err error) {
	p := s.pages[0]
	if len(s.ahead) == 0 {
		bytes := 0
		for i := 0; i < len(s.pages) && bytes < readAheadBytes; i++ {
			bytes += s.pages[i].Bytes
		}
		if s.ahead, err = s.source.Read(ctx, p.Offset, bytes); err != nil {
			return err
		}
	}
	if s.rest, err = decompress(s.ahead[:p.Bytes]); err != nil {
		return err
	}
	s.Posting, s.pages, s.ahead = p.start(), s.pages[1:], s.ahead[p.Bytes:]
	return nil
}

// VerifyIndex reads an object's footer and its whole index, past any cache, and so checks their checksums.
// Unless rest is nil it calls that after each megabyte, and ends early if that returns false.
func VerifyIndex(ctx context.Context, source Reader, size int64, rest func() bool) error {
	f, _, err := readFooter(ctx, source, size)
	if err != nil {
		return err
	}
	s, unrestedBytes := &scanner{source: source, pages: slices.Concat(f.headerPages(), f.Index)}, 0
	for len(s.pages) > 0 {
		unrestedBytes += s.pages[0].Bytes
		if err := s.nextPage(ctx); err != nil {
			return err
		}
		if rest != nil && unrestedBytes >= 1<<20 {
			unrestedBytes = 0
			if !rest() {
				break
			}
		}
	}
	return nil
}

// A PartError says which of a merge's files could not be read.
type PartError struct {
	Part int
	Err  error
}

func (e *PartError) Error() string { return e.Err.Error() }

// Merge writes one index with the postings of a few files, which are in order, and with these headers.
func Merge(ctx context.Context, out io.Writer, parts []*File, headers iter.Seq2[*Block, error]) error {
	return merge(ctx, out, parts, headers, parts[len(parts)-1].End(), func(Posting) bool { return true })
}

// Cut writes an index with those of a file's postings and headers that lie in the blocks up to one, which ends at a position.
// Of that block, end has what End returns.
func Cut(ctx context.Context, out io.Writer, f *File, lastBlock uint64, last entry.Position, end *Block) error {
	headers := func(yield func(*Block, error) bool) {
		for _, p := range f.footer.headerPages() {
			for number := p.Key; number <= min(p.Value, lastBlock); number++ {
				if !yield(f.Block(ctx, number)) {
					return
				}
			}
		}
	}
	return merge(ctx, out, []*File{f}, headers, end, func(p Posting) bool {
		if p.Term.leadsToBlocks() {
			return p.Value <= lastBlock
		}
		return p.Value <= uint64(last)
	})
}

func merge(ctx context.Context, out io.Writer, parts []*File, headers iter.Seq2[*Block, error], end *Block, keep func(Posting) bool) error {
	w, count := &fileWriter{out: out}, uint64(0)
	w.endWith(end)
	var err error
	if w.footer.Parent, err = parts[0].parent(ctx); err != nil {
		return &PartError{0, err}
	}
	if w.headers(headers); w.err != nil {
		return w.err
	}
	scanners := make([]*scanner, len(parts)) // nil once at its end
	advance := func(i int) {
		ok, err := scanners[i].next(ctx)
		if !ok {
			scanners[i] = nil
		}
		if err != nil {
			w.err = &PartError{i, err}
		}
	}
	for i, f := range parts {
		scanners[i], count = &scanner{source: f.source, pages: f.footer.Index}, count+f.footer.Postings
		advance(i)
	}
	next := func() (least Posting, ok bool) {
		from := -1
		for i, s := range scanners {
			if s != nil && (from < 0 || s.Compare(least) < 0) {
				from, least = i, s.Posting
			}
		}
		if from >= 0 {
			advance(from)
		}
		return least, from >= 0
	}
	w.index(count, func() (p Posting, ok bool) {
		for p, ok = next(); ok && !keep(p); {
			p, ok = next()
		}
		return p, ok
	})
	return w.close()
}
