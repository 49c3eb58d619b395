package logstore

import (
	"bytes"
	"io"
	"sort"
	"sync/atomic"
)

// pageBytes is about how much of a table is one frame, and so one read.
const pageBytes = 4096

// A table is a sorted list of rows of one width, in consecutive frames of an index file.
type table struct {
	file   *frameFile
	width  int
	offset uint64
	rows   uint64
	firsts []byte // each page's first row
	cache  *pageCache
}

// A pageCache has the pages that were read last. Each page has one place in it.
type pageCache [2048]atomic.Pointer[page]

type page struct {
	name [2]uint64 // its file's salt, and its offset
	rows []byte
}

func (t *table) rowsPerPage() int { return pageBytes / t.width }

func (t *table) pages() int { return (int(t.rows) + t.rowsPerPage() - 1) / t.rowsPerPage() }

func (t *table) page(number int) ([]byte, error) {
	each := t.rowsPerPage()
	offset := int64(t.offset) + int64(number)*int64(frameHeaderBytes+each*t.width)
	name := [2]uint64{t.file.salt, uint64(offset)}
	place := &t.cache[(t.file.salt+t.offset+uint64(number))%uint64(len(t.cache))]
	if p := place.Load(); p != nil && p.name == name {
		return p.rows, nil
	}
	rows, err := t.file.read(offset, min(each, int(t.rows)-number*each)*t.width)
	if err == nil {
		place.Store(&page{name, rows})
	}
	return rows, err
}

// before counts the rows whose start is less than a key or, with orEqual, no more.
func (t *table) before(rows, key []byte, orEqual bool) int {
	return sort.Search(len(rows)/t.width, func(i int) bool {
		order := bytes.Compare(rows[i*t.width:][:len(key)], key)
		return order > 0 || order == 0 && !orEqual
	})
}

// ascend visits the rows whose starts are from low to high, for as long as visit returns true.
func (t *table) ascend(low, high []byte, visit func(row []byte) bool) error {
	for number, end := max(t.before(t.firsts, low, false)-1, 0), t.before(t.firsts, high, true); number < end; number++ {
		rows, err := t.page(number)
		if err != nil {
			return err
		}
		for i, n := t.before(rows, low, false), t.before(rows, high, true); i < n; i++ {
			if !visit(rows[i*t.width:][:t.width]) {
				return nil
			}
		}
	}
	return nil
}

// descend is ascend, with the last row first.
func (t *table) descend(low, high []byte, visit func(row []byte) bool) error {
	for number, end := t.before(t.firsts, high, true)-1, max(t.before(t.firsts, low, false)-1, 0); number >= end; number-- {
		rows, err := t.page(number)
		if err != nil {
			return err
		}
		for i, n := t.before(rows, high, true)-1, t.before(rows, low, false); i >= n; i-- {
			if !visit(rows[i*t.width:][:t.width]) {
				return nil
			}
		}
	}
	return nil
}

// A tableWriter writes one table after another, and keeps its first error.
type tableWriter struct {
	file    *frameFile
	out     io.Writer
	written uint64
	err     error

	table       *table
	page, frame []byte
}

// fill writes a table. The function must add its rows in order.
func (w *tableWriter) fill(t *table, addRows func()) {
	w.table, t.offset = t, w.written
	if addRows(); len(w.page) > 0 {
		w.endPage()
	}
}

func (w *tableWriter) add(row []byte) {
	w.table.rows++
	if w.page = append(w.page, row...); len(w.page)+len(row) > pageBytes {
		w.endPage()
	}
}

func (w *tableWriter) endPage() {
	w.table.firsts = append(w.table.firsts, w.page[:w.table.width]...)
	w.writeFrame(w.page)
	w.page = w.page[:0]
}

func (w *tableWriter) writeFrame(content []byte) {
	w.frame = w.file.appendFrame(w.frame[:0], content, int64(w.written))
	if w.written += uint64(len(w.frame)); w.err == nil {
		_, w.err = w.out.Write(w.frame)
	}
}
