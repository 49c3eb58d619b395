// Package sorter sorts more records than fit in memory. It writes sorted runs to the disk, and merges them in one pass.
package sorter

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"encoding/binary"
	"io"
	"os"
	"slices"
)

const (
	// A record is the lengths of its key and of its value, and then both.
	headerBytes = 1 + 4
	// bufferBytes is the memory that each run takes during the merge.
	bufferBytes = 64 << 10
)

type record []byte

func (r record) size() int     { return headerBytes + int(r[0]) + int(binary.LittleEndian.Uint32(r[1:])) }
func (r record) key() []byte   { return r[headerBytes:][:r[0]] }
func (r record) value() []byte { return r[headerBytes+int(r[0]) : r.size()] }

// A Sorter takes records with Add, and gives them back with Drain. Then it may be used again. Close it in the end.
type Sorter struct {
	// Dir is where the runs go. They have no names there, so they are gone however the process ends.
	Dir string
	// RunBytes is how much is sorted in memory at a time. It must be under 4 GiB.
	RunBytes int

	records []byte
	starts  []uint32
	runs    []*os.File
}

// Add copies a record. Its key must be shorter than 256 bytes.
func (s *Sorter) Add(key, value []byte) error {
	if len(s.records)+headerBytes+len(key)+len(value) > s.RunBytes {
		if err := s.spill(); err != nil {
			return err
		}
	}
	if s.records == nil {
		s.records = make([]byte, 0, s.RunBytes)
	}
	s.starts = append(s.starts, uint32(len(s.records)))
	s.records = binary.LittleEndian.AppendUint32(append(s.records, byte(len(key))), uint32(len(value)))
	s.records = append(append(s.records, key...), value...)
	return nil
}

func (s *Sorter) drainMemory(visit func(record) error) error {
	records, starts := record(s.records), s.starts
	s.records, s.starts = s.records[:0], s.starts[:0]
	slices.SortFunc(starts, func(a, b uint32) int { return bytes.Compare(records[a:].key(), records[b:].key()) })
	for _, start := range starts {
		if err := visit(records[start:][:records[start:].size()]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) spill() error {
	file, err := os.CreateTemp(s.Dir, "run")
	if err != nil {
		return err
	}
	s.runs = append(s.runs, file)
	w := bufio.NewWriterSize(file, bufferBytes)
	return cmp.Or(os.Remove(file.Name()), s.drainMemory(func(r record) error { _, err := w.Write(r); return err }), w.Flush())
}

// Drain lends visit every record, in the order of the keys. Records with equal keys come in any order.
func (s *Sorter) Drain(ctx context.Context, visit func(key, value []byte) error) error {
	give := func(r record) error { return cmp.Or(visit(r.key(), r.value()), ctx.Err()) }
	if len(s.runs) == 0 {
		return s.drainMemory(give)
	}
	defer s.Close()
	if err := s.spill(); err != nil {
		return err
	}
	var open cursors
	for _, file := range s.runs {
		c := &cursor{reader: bufio.NewReaderSize(io.NewSectionReader(file, 0, 1<<62), bufferBytes)}
		if err := c.next(); err == nil {
			heap.Push(&open, c)
		} else if err != io.EOF {
			return err
		}
	}
	for len(open) > 0 {
		if err := give(open[0].record); err != nil {
			return err
		}
		switch err := open[0].next(); err {
		case nil:
			heap.Fix(&open, 0)
		case io.EOF:
			heap.Pop(&open)
		default:
			return err
		}
	}
	return nil
}

// Close frees the disk that the runs take.
func (s *Sorter) Close() {
	for _, file := range s.runs {
		file.Close()
	}
	s.runs = nil
}

// A cursor is at one record of a run.
type cursor struct {
	reader *bufio.Reader
	record
}

// next returns io.EOF only at the end of a whole record.
func (c *cursor) next() error {
	header, err := c.reader.Peek(headerBytes)
	if err == io.EOF && len(header) > 0 {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	size := record(header).size()
	c.record = slices.Grow(c.record[:0], size)[:size]
	_, err = io.ReadFull(c.reader, c.record)
	return err
}

// cursors is a heap, with the lowest key first.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return bytes.Compare(h[i].key(), h[j].key()) < 0 }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
