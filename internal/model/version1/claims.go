package version1

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"
)

// Claims are most of the log's bytes, so they have an encoding of their own:
// an address is written once for a run of claims, and words lose their leading zeros.
const (
	kindMask    = 0x07
	writeFlag   = 0x08
	addressFlag = 0x10
	foreverFlag = 0x20

	minClaimBytes = 3
	maxClaimBytes = 1 + 20 + 2*3 + 2*33 + 2*10
)

// MaxClaims bounds an attempt's claims.
const MaxClaims = 1 << 15

var errBadClaims = errors.New("entry: malformed claims")

// Msgsize implements msgp.Sizer.
func (cs Claims) Msgsize() int { return msgp.BytesPrefixSize + 3 + len(cs)*maxClaimBytes }

// MarshalMsg implements msgp.Marshaler.
func (cs Claims) MarshalMsg(b []byte) ([]byte, error) {
	const bin32 = 0xc6
	b = append(b, bin32, 0, 0, 0, 0)
	start := len(b)
	b = binary.AppendUvarint(b, uint64(len(cs)))
	for i := range cs {
		c := &cs[i]
		flags := byte(c.Kind)
		if c.Write {
			flags |= writeFlag
		}
		if c.AsOf == Forever {
			flags |= foreverFlag
		}
		if i > 0 && c.Address == cs[i-1].Address && c.Group == cs[i-1].Group {
			b = append(b, flags)
		} else {
			b = append(append(b, flags|addressFlag), c.Address[:]...)
			b = binary.AppendUvarint(b, uint64(c.Group))
		}
		if c.Kind == Storage {
			b = appendWord(b, &c.Slot)
		}
		b = appendWord(b, &c.Value)
		if c.AsOf != Forever {
			b = binary.AppendUvarint(b, uint64(c.AsOf))
		}
		b = binary.AppendUvarint(b, uint64(c.Writer))
		if c.Writer != 0 {
			b = binary.AppendUvarint(b, uint64(c.Lead))
		}
	}
	binary.BigEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b, nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (cs *Claims) UnmarshalMsg(b []byte) ([]byte, error) {
	body, rest, err := msgp.ReadBytesZC(b)
	if err != nil {
		return b, err
	}
	r := reader{b: body}
	n := r.uvarint()
	if n > MaxClaims || n > uint64(len(body)/minClaimBytes) {
		return b, errBadClaims
	}
	*cs = nil
	if n > 0 {
		*cs = make(Claims, n)
	}
	var address common.Address
	var group Group
	for i := range *cs {
		c, flags := &(*cs)[i], r.byte()
		if flags&addressFlag != 0 {
			copy(address[:], r.take(len(address)))
			group = Group(r.uvarint())
		}
		c.Address, c.Group, c.Kind, c.Write = address, group, Kind(flags&kindMask), flags&writeFlag != 0
		if c.Kind == Storage {
			r.word(&c.Slot)
		}
		r.word(&c.Value)
		c.AsOf = Forever
		if flags&foreverFlag == 0 {
			c.AsOf = Position(r.uvarint())
		}
		if c.Writer = Position(r.uvarint()); c.Writer != 0 {
			c.Lead = Group(r.uvarint())
		}
		r.failed = r.failed || c.Kind > Logs
	}
	if r.failed || len(r.b) > 0 {
		return b, errBadClaims
	}
	return rest, nil
}

func appendWord(b []byte, w *common.Hash) []byte {
	for i := 0; i < len(w); i += 8 {
		if limb := binary.BigEndian.Uint64(w[i:]); limb != 0 {
			digits := w[i+bits.LeadingZeros64(limb)/8:]
			return append(append(b, byte(len(digits))), digits...)
		}
	}
	return append(b, 0)
}

// A reader yields zeros once it has failed, so that callers check only at the end.
type reader struct {
	b      []byte
	failed bool
}

func (r *reader) take(n int) []byte {
	if n > len(r.b) {
		r.b, r.failed = nil, true
		return nil
	}
	taken := r.b[:n]
	r.b = r.b[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) word(w *common.Hash) {
	n := int(r.byte())
	if n > len(w) {
		r.b, r.failed = nil, true
		return
	}
	copy(w[len(w)-n:], r.take(n))
}

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.b)
	if n <= 0 {
		r.b, r.failed = nil, true
		return 0
	}
	r.b = r.b[n:]
	return v
}
