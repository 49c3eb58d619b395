package compiled

import "github.com/holiman/uint256"

// A mark says which byte of which term a byte of memory is, or is 0. Contracts
// copy their calls' arguments four bytes out of line, so whole words would not do.
type mark uint32

func markOf(t term, index int) mark { return mark(t)<<8 | mark(index) }
func (m mark) term() term           { return term(m >> 8) }
func (m mark) index() int           { return int(byte(m)) }

// marksAt returns as many as there are of the marks of a range.
func marksAt(marks []mark, offset *uint256.Int, size int) []mark {
	if !offset.LtUint64(uint64(len(marks))) {
		return nil
	}
	marks = marks[offset[0]:]
	return marks[:min(size, len(marks))]
}

func (s *shadow) extend(end int) {
	if end > maxMarkedBytes {
		panic(GaveUp)
	}
	if end > len(s.memory) {
		s.memory = append(s.memory, make([]mark, end-len(s.memory))...)
	}
}

func (s *shadow) storeWord(offset int, t term) {
	if t != 0 {
		s.extend(offset + 32)
		for i := range (*[32]mark)(s.memory[offset:]) {
			s.memory[offset+i] = markOf(t, i)
		}
	} else if offset < len(s.memory) {
		clear(s.memory[offset:min(offset+32, len(s.memory))])
	}
}

// copyMarks follows a copy into memory that has been paid for.
func (s *shadow) copyMarks(to *uint256.Int, size int, source []mark, from *uint256.Int) {
	if source = marksAt(source, from, size); len(source) > 0 {
		s.extend(int(to[0]) + len(source))
	}
	target := marksAt(s.memory, to, size)
	clear(target[copy(target, source):])
}

// loadWord returns the term of a word whose first bytes have these marks.
func (rec *recorder) loadWord(marks []mark, word *[32]byte) term {
	if len(marks) == 0 || len(marks) == 32 && [32]mark(marks) == [32]mark{} {
		return 0
	}
	var t term
	var value uint256.Int
	value.SetBytes32(word[:])
	for start, end := 0, 1; start < len(marks); start, end = end, end+1 {
		piece := marks[start]
		if rec.live(piece.term()) == 0 {
			continue
		}
		for end < len(marks) && marks[end] == marks[end-1]+1 {
			end++
		}
		if end-start == 32 {
			return piece.term()
		}
		var n *node
		t, n = rec.add(step{op: opSplice, a: rec.operand(t, &value), b: piece.term(), n: splice(start, piece.index(), end-start)})
		n.value = value
	}
	return t
}

func (rec *recorder) pinAll(marks []mark) {
	for _, m := range marks {
		if m != 0 {
			rec.pin(m.term())
		}
	}
}
