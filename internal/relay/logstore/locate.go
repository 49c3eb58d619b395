package logstore

import (
	"fmt"
	"iter"
	"slices"
	"sort"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// This file finds things in a view's segments. What fails here fails the view, and gives nothing.

// A frame says where a batch is, in the segment that has its Seq.
type frame struct{ seq, offset, length, block uint64 }

func parseFrame(value []byte) (f frame) {
	unpack(value, &f.seq, &f.offset, &f.length, &f.block)
	return f
}

// frame is for a batch that the view has.
func (v *View) frame(seq uint64) (frame, bool) {
	in := v.Eras[v.find(func(e era) bool { return e.Seq > seq })]
	value, ok := v.need(in.table(frames).number(seq))
	return parseFrame(value), ok
}

func (v *View) compressed(f frame) entry.CompressedBatch {
	i := sort.Search(len(v.segments), func(i int) bool { return v.segments[i].seq > f.seq }) - 1
	compressed, err := v.segments[i].read(f.offset, f.length)
	v.fail(err)
	return compressed
}

func (v *View) batchIn(f frame) *entry.PackedBatch {
	b, ok := v.archive.cache.get(f.seq)
	if !ok {
		compressed := v.compressed(f)
		if v.failure != nil {
			return nil
		}
		var err error
		if b, err = compressed.Parse(); err != nil {
			v.fail(compat.UnknownShape(err))
			return nil
		}
		if v.expect(b.Header.Seq == f.seq, "batch", f.seq); v.failure != nil {
			return nil
		}
		v.archive.cache.add(b)
	}
	return b
}

// batch is for a Seq that the view has.
func (v *View) batch(seq uint64) *entry.PackedBatch {
	if b, ok := v.archive.cache.get(seq); ok {
		return b
	}
	if f, ok := v.frame(seq); ok {
		return v.batchIn(f)
	}
	return nil
}

// packed returns the batch that has a position of the view's eras, and the entry's index in it.
func (v *View) packed(p entry.Position) (_ *entry.PackedBatch, i int) {
	if v.lastBatch != nil {
		if i, ok := IndexOf(v.lastBatch, p); ok {
			return v.lastBatch, i
		}
	}
	value, ok := v.needFrom(v.Eras[v.eraOf(p)].table(framesByEnd).position(p))
	if !ok {
		return nil, 0
	}
	b := v.batchIn(parseFrame(value))
	if b == nil {
		return nil, 0
	}
	if i, ok = IndexOf(b, p); !ok {
		v.misplaced("entry", p)
		return nil, 0
	}
	v.lastBatch, v.batchBytes = b, v.batchBytes+BatchSize(b)
	return b, i
}

// entry decodes what packed finds. It returns an empty entry if the view fails.
func (v *View) entry(p entry.Position) *entry.Entry {
	if b, i := v.packed(p); b != nil {
		e, err := b.Entry(i)
		if err == nil {
			return e
		}
		v.fail(compat.UnknownShape(fmt.Errorf("entry %d: %w", p, err)))
	}
	return new(entry.Entry)
}

// segmentsFrom returns those that may have a position or a later one, or their settlements.
func (v *View) segmentsFrom(p entry.Position) []*segment {
	return v.segments[max(sort.Search(len(v.segments), func(i int) bool { return v.segments[i].first > p })-1, 0):]
}

// indexes yields those of some segments, until the view fails.
func (v *View) indexes(segments iter.Seq2[int, *segment]) iter.Seq[index] {
	return func(yield func(index) bool) {
		for _, s := range segments {
			x, err := s.loadIndex()
			if v.fail(err); v.failure != nil || !yield(x) {
				return
			}
		}
	}
}

// positions yields those of a group's entries after a position, the spared ones too.
func (v *View) positions(g entry.Group, after entry.Position) iter.Seq[entry.Position] {
	const atOnce = 512
	return func(yield func(entry.Position) bool) {
		if after >= v.Head.Position {
			return
		}
		if after+1 < v.Eras[0].First {
			for k := range v.ascend(v.Eras[0].table(sparedMembers).group(g).position(after+1), prefixBytes+2) {
				if !yield(k.lastPosition()) {
					return
				}
			}
		}
		for x := range v.indexes(slices.All(v.segmentsFrom(after + 1))) {
			for last, more := after, true; more; {
				found, err := x.members(g, last, atOnce)
				v.fail(err)
				for _, last = range found {
					if last > v.Head.Position || !yield(last) {
						return
					}
				}
				more = len(found) == atOnce
			}
		}
	}
}

// fates visits those of the settled entries among some positions of the view's eras, in any order.
func (v *View) fates(first, last entry.Position, visit func(entry.Position, fate)) {
	if first > last {
		return
	}
	left := last - first + 1
	for x := range v.indexes(slices.All(v.segmentsFrom(first))) {
		v.fail(x.fates(first, last, func(p entry.Position, f fate) {
			if f.seq <= v.Head.Seq {
				visit(p, f)
				left--
			}
		}))
		if left == 0 { // the log settles each position once
			return
		}
	}
}

// fate is for a position of the view's eras.
func (v *View) fate(p entry.Position) (found fate) {
	v.fates(p, p, func(_ entry.Position, f fate) { found = f })
	return found
}

// without yields those of some positions of the view's eras that are not settled, or whose fate does not pass a test.
func (v *View) without(first, last entry.Position, passes func(fate) bool) iter.Seq[entry.Position] {
	return func(yield func(entry.Position) bool) {
		passed := make([]bool, last+1-first)
		v.fates(first, last, func(p entry.Position, f fate) { passed[p-first] = passes(f) })
		for p := first; p <= last && v.failure == nil; p++ {
			if !passed[p-first] && !yield(p) {
				return
			}
		}
	}
}

// packedSettlement is for a position of the view's eras. It returns nil if that is not settled.
func (v *View) packedSettlement(p entry.Position) entry.PackedSettlement {
	f := v.fate(p)
	if f.verdict == 0 {
		return nil
	}
	if b := v.batch(f.seq); b != nil {
		if int(f.number) < len(b.Settled) && b.Settled[f.number].Position() == p {
			return b.Settled[f.number]
		}
		v.misplaced("the settlement of", p)
	}
	return nil
}
