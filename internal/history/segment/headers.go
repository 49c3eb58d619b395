package segment

import (
	"context"
	"iter"
	"sort"

	"weft.dev/weft/internal/model/entry"
)

// A merged index keeps the header of each block, so that old state can still be read by block once the segments are dropped.
// A header is a Block without its batches. The headers take the place of a segment's table of blocks, but may have holes:
// earlier releases kept none. So each page's Value is the number of its last.

// headers writes that table. They come in order.
func (w *fileWriter) headers(all iter.Seq2[*Block, error]) {
	var plain []byte
	var first, last uint64
	flush := func() {
		if len(plain) > 0 {
			w.footer.Blocks, plain = append(w.footer.Blocks, w.page(first, last, plain)), plain[:0]
		}
	}
	for b, err := range all {
		if w.err == nil {
			w.err = err
		}
		if w.err != nil {
			return
		}
		if b.Number != last+1 || len(plain) >= pageBytes {
			flush()
		}
		if last = b.Number; len(plain) == 0 {
			first = last
		}
		// Parent must stay zero. It would be taken for the whole index's, which may begin with a hole.
		item, _ := (&Block{Number: b.Number, Time: b.Time, Ancestry: b.Ancestry, First: b.First, Last: b.Last, Rules: b.Rules}).MarshalMsg(nil) // every item encodes
		plain = appendItem(plain, item)
	}
	flush()
}

// headerPages returns none for a segment.
func (f *footer) headerPages() []page {
	if len(f.Blocks) == 0 || f.Blocks[0].Value == 0 {
		return nil
	}
	return f.Blocks
}

// HasHeaders reports whether a merged index has those of all blocks from first to last. It reads nothing.
func (f *File) HasHeaders(first, last uint64) bool {
	pages := f.footer.headerPages()
	for _, p := range pages[sort.Search(len(pages), func(i int) bool { return pages[i].Value >= first }):] {
		if p.Key > first || p.Value >= last {
			return p.Key <= first
		}
		first = p.Value + 1
	}
	return false
}

// HeaderAt returns that of the block with a position, or nil if the merged index lacks it.
func (f *File) HeaderAt(ctx context.Context, p entry.Position) (found *Block, err error) {
	reaches := func(number uint64) bool {
		if err == nil {
			found, err = f.Block(ctx, number)
		}
		return err != nil || found.Last >= p
	}
	pages := f.footer.headerPages()
	i := sort.Search(len(pages), func(i int) bool { return reaches(pages[i].Value) })
	if i == len(pages) {
		return nil, nil
	}
	first := pages[i].Key
	reaches(first + uint64(sort.Search(int(pages[i].Value-first), func(n int) bool { return reaches(first + uint64(n)) })))
	if err != nil || found.First > p {
		return nil, err
	}
	return found, nil
}
