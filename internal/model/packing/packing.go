// Package packing has the primitives of the log's hand-written encodings: varints, words without their leading zeros, and compression.
package packing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/s2"
	"github.com/tinylib/msgp/msgp"
)

// ErrMalformed means that bytes are not what their decoder reads.
var ErrMalformed = errors.New("malformed encoding")

// AppendNumbers appends each number as a varint.
func AppendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// AppendBytes appends data after its length.
func AppendBytes[Data ~string | ~[]byte](b []byte, data Data) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

// AppendList appends a list of numbers after its length.
func AppendList[T ~uint16 | ~uint64](b []byte, list []T) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, n := range list {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// ReadList reverses AppendList, in the given list's memory if that has room.
func ReadList[T ~uint16 | ~uint64](r *Reader, list []T) []T {
	list = Resize(list, r.Count(1))
	for i := range list {
		list[i] = T(r.Number())
	}
	return list
}

// AppendWord appends a word without its leading zeros.
func AppendWord(b []byte, w *common.Hash) []byte {
	for i := 0; i < len(w); i += 8 {
		if limb := binary.BigEndian.Uint64(w[i:]); limb != 0 {
			digits := w[i+bits.LeadingZeros64(limb)/8:]
			return append(append(b, byte(len(digits))), digits...)
		}
	}
	return append(b, 0)
}

// AppendMessage appends a value in its generated encoding, which can't fail for the types of the model.
func AppendMessage(b []byte, m msgp.Marshaler) []byte {
	b, err := m.MarshalMsg(b)
	if err != nil {
		panic(err)
	}
	return b
}

// Flag returns the bit if it is to be set, and otherwise 0.
func Flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// A Reader takes any bytes. It yields zeros once it has failed, so that callers check only at the end.
type Reader struct {
	data   []byte
	at     int // at most len(data), and equal to it after a failure
	failed bool
}

// Read returns a reader at the start of data.
func Read(data []byte) Reader { return Reader{data: data} }

// Fail marks the bytes as malformed.
func (r *Reader) Fail() { r.at, r.failed = len(r.data), true }

// Failed reports whether any read so far has failed.
func (r *Reader) Failed() bool { return r.failed }

// Left counts the unread bytes.
func (r *Reader) Left() int { return len(r.data) - r.at }

// Rest returns the unread bytes, and leaves them unread.
func (r *Reader) Rest() []byte { return r.data[r.at:] }

// Close returns ErrMalformed if a read has failed, or bytes are left.
func (r *Reader) Close() error {
	if r.failed || r.Left() > 0 {
		return ErrMalformed
	}
	return nil
}

// Take returns the next n bytes without copying them, or nil.
func (r *Reader) Take(n int) []byte {
	if uint(n) > uint(r.Left()) {
		r.Fail()
		return nil
	}
	r.at += n
	return r.data[r.at-n : r.at : r.at]
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.at >= len(r.data) {
		r.Fail()
		return 0
	}
	r.at++
	return r.data[r.at-1]
}

// Number reads a varint. It is most of all decoding, and is quicker than binary.Uvarint on a slice of the rest.
func (r *Reader) Number() uint64 {
	var n uint64
	for at, shift := r.at, uint(0); uint(at) < uint(len(r.data)) && shift < 64; at, shift = at+1, shift+7 {
		b := r.data[at]
		if n |= uint64(b&0x7f) << shift; b < 0x80 {
			r.at = at + 1
			return n
		}
	}
	r.Fail()
	return 0
}

// Fixed reads eight bytes, the lowest first.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Count reads the length of a list whose elements take at least so many bytes each. It fails if they can't all be there, so the caller may allocate them.
func (r *Reader) Count(leastBytes int) int {
	n := r.Number()
	if n > uint64(r.Left()) || int(n)*leastBytes > r.Left() {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reverses AppendBytes, without copying. It returns nil for an empty string.
func (r *Reader) Bytes() []byte {
	if n := r.Count(1); n > 0 {
		return r.Take(n)
	}
	return nil
}

// Word reverses AppendWord.
func (r *Reader) Word(w *common.Hash) {
	switch digits := r.Take(int(r.Byte())); {
	case len(digits) == len(w):
		*w = common.Hash(digits)
	case len(digits) > len(w):
		r.Fail()
	default:
		*w = common.Hash{}
		copy(w[len(w)-len(digits):], digits)
	}
}

// Message reverses AppendMessage. Generated decoders allocate whatever a header announces, so it first checks that all of that is there.
func (r *Reader) Message(m msgp.Unmarshaler) {
	rest, err := msgp.Skip(r.Rest())
	if err == nil {
		_, err = m.UnmarshalMsg(r.Take(r.Left() - len(rest)))
	}
	if err != nil {
		r.Fail()
	}
}

// Resize returns a list of n elements, in the given list's memory if that has room. The caller must overwrite them all.
func Resize[List ~[]T, T any](list List, n int) List {
	if n <= cap(list) {
		return list[:n]
	}
	return make(List, n)
}

// Carve takes the next n elements of an arena, whatever they hold. If the arena has no room, a larger one replaces it.
func Carve[List ~[]T, T any](arena *List, n int) List {
	if len(*arena)+n > cap(*arena) {
		*arena = make(List, 0, max(2*cap(*arena), n))
	}
	start := len(*arena)
	*arena = (*arena)[:start+n]
	return (*arena)[start : start+n : start+n]
}

// AppendBinary appends, as one MessagePack string of bytes, whatever fill appends. So a hand-written encoding can be a field of a generated one.
func AppendBinary(b []byte, fill func([]byte) []byte) []byte {
	const bin32 = 0xc6
	b = append(b, bin32, 0, 0, 0, 0)
	start := len(b)
	b = fill(b)
	binary.BigEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// Compress appends data as one block of s2. Builds may compress differently, so no hash may cover the result.
func Compress(b, data []byte) []byte {
	b = slices.Grow(b, s2.MaxEncodedLen(len(data)))
	return b[:len(b)+len(s2.Encode(b[len(b):cap(b)], data))]
}

// Decompress reverses Compress, in the buffer's memory if that has room. It refuses a block of more than mostBytes.
func Decompress(buffer, block []byte, mostBytes int) ([]byte, error) {
	if n, err := s2.DecodedLen(block); err != nil {
		return nil, err
	} else if n > mostBytes {
		return nil, fmt.Errorf("a compressed block holds %d bytes, which is over the limit of %d", n, mostBytes)
	}
	return s2.Decode(buffer[:cap(buffer)], block)
}
