package entry

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
)

// Claims are most of the log's bytes, so they have an encoding of their own: an address is written once for a run of claims,
// and words lose their leading zeros.
const (
	kindMask    = 0x07
	writeFlag   = 0x08
	addressFlag = 0x10
	foreverFlag = 0x20

	minClaimBytes = 2
	maxClaimBytes = 1 + 20 + 2*3 + 2*33 + 2*10
)

// MaxClaims bounds an attempt's claims.
const MaxClaims = limits.Claims

// Find returns the claim on k, or nil.
func (cs Claims) Find(k Key) *Claim {
	for i := range cs {
		if cs[i].Key == k {
			return &cs[i]
		}
	}
	return nil
}

// Msgsize implements msgp.Sizer.
func (cs Claims) Msgsize() int { return msgp.BytesPrefixSize + 3 + len(cs)*maxClaimBytes }

// MarshalMsg implements msgp.Marshaler. Stored entries and old batches' hashes depend on this layout, so it never changes.
func (cs Claims) MarshalMsg(b []byte) ([]byte, error) {
	return packing.AppendBinary(b, cs.appendWhole), nil
}

func (cs Claims) appendWhole(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(cs)))
	for i := range cs {
		c := &cs[i]
		if i > 0 && c.Address == cs[i-1].Address && c.Group == cs[i-1].Group {
			b = append(b, c.flags())
		} else {
			b = binary.AppendUvarint(append(append(b, c.flags()|addressFlag), c.Address[:]...), uint64(c.Group))
		}
		if b = c.appendWords(b); c.AsOf != Forever {
			b = binary.AppendUvarint(b, uint64(c.AsOf))
		}
		if b = binary.AppendUvarint(b, uint64(c.Writer)); c.Writer != 0 {
			b = binary.AppendUvarint(b, uint64(c.Lead))
		}
	}
	return b
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (cs *Claims) UnmarshalMsg(b []byte) ([]byte, error) {
	body, rest, err := msgp.ReadBytesZC(b)
	if err != nil {
		return b, err
	}
	r := packing.Read(body)
	*cs = packing.Resize(Claims(nil), countClaims(&r))
	var address common.Address
	var group Group
	for i := range *cs {
		c, flags := &(*cs)[i], r.Byte()
		if flags&addressFlag != 0 {
			copy(address[:], r.Take(len(address)))
			group = Group(r.Number())
		}
		c.Address, c.Group, c.AsOf = address, group, Forever
		if c.readWords(&r, flags); flags&foreverFlag == 0 {
			c.AsOf = Position(r.Number())
		}
		if c.Writer = Position(r.Number()); c.Writer != 0 {
			c.Lead = Group(r.Number())
		}
	}
	return rest, r.Close()
}

func (c *Claim) flags() byte {
	return byte(c.Kind) | packing.Flag(c.Write, writeFlag) | packing.Flag(c.AsOf == Forever, foreverFlag)
}

func (c *Claim) appendWords(b []byte) []byte {
	if c.Kind == Storage {
		b = packing.AppendWord(b, &c.Slot)
	}
	return packing.AppendWord(b, &c.Value)
}

// readWords reverses appendWords, and sets Kind and Write too.
func (c *Claim) readWords(r *packing.Reader, flags byte) {
	c.Kind, c.Write, c.Slot = Kind(flags&kindMask), flags&writeFlag != 0, common.Hash{}
	if c.Kind == Storage {
		r.Word(&c.Slot)
	} else if c.Kind > Logs {
		r.Fail()
	}
	r.Word(&c.Value)
}

func countClaims(r *packing.Reader) int {
	n := r.Count(minClaimBytes)
	if n > MaxClaims {
		r.Fail()
		return 0
	}
	return n
}

// The rest is the layout in a packed attempt or entry. There all that the sequencers stamp follows the claims, so stamping changes none of their bytes.
// Positions that are near each other share their high bits, so one is written as its exclusive or with the other.

func (cs Claims) appendUnstamped(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(cs)))
	var asOf Position
	for i := range cs {
		c := &cs[i]
		flags := c.flags()
		if i > 0 && c.Address == cs[i-1].Address {
			b = append(b, flags)
		} else {
			b = append(append(b, flags|addressFlag), c.Address[:]...)
		}
		if b = c.appendWords(b); c.AsOf != Forever {
			b, asOf = binary.AppendUvarint(b, uint64(c.AsOf^asOf)), c.AsOf
		}
	}
	return b
}

// readUnstamped uses the memory of the given claims, if that has room.
func readUnstamped(r *packing.Reader, cs Claims) Claims {
	cs = packing.Resize(cs, countClaims(r))
	var address common.Address
	var asOf Position
	for i := range cs {
		c, flags := &cs[i], r.Byte()
		if flags&addressFlag != 0 {
			copy(address[:], r.Take(len(address)))
		}
		c.Address, c.AsOf, c.Group, c.Writer, c.Lead = address, Forever, 0, 0, 0
		if c.readWords(r, flags); flags&foreverFlag == 0 {
			asOf ^= Position(r.Number())
			c.AsOf = asOf
		}
	}
	return cs
}

//msgp:ignore Stamp

// A Stamp is the part of a Claim that the sequencers give it.
type Stamp struct {
	Writer      Position
	Group, Lead Group
}

func (c *Claim) stamp() Stamp { return Stamp{c.Writer, c.Group, c.Lead} }

// Stamps returns that of each claim.
func (cs Claims) Stamps() []Stamp {
	stamps := make([]Stamp, len(cs))
	for i := range cs {
		stamps[i] = cs[i].stamp()
	}
	return stamps
}

// append writes a number for a claim of the entry at a position. Its lowest bit says that a writer and a lead
// follow. The other bits are one more than the group, or 0 if that is the group of the claim before.
func (s Stamp) append(b []byte, groupBefore Group, at Position) []byte {
	var n uint64
	if s.Group != groupBefore {
		n = (uint64(s.Group) + 1) << 1
	}
	if s.Writer == 0 {
		return binary.AppendUvarint(b, n)
	}
	return packing.AppendNumbers(b, n|1, uint64(s.Writer^at), uint64(s.Lead))
}

func (cs Claims) appendStamps(b []byte, at Position) []byte {
	var group Group
	for i := range cs {
		b, group = cs[i].stamp().append(b, group, at), cs[i].Group
	}
	return b
}

func (cs Claims) readStamps(r *packing.Reader, at Position) {
	var group Group
	for i := range cs {
		c, n := &cs[i], r.Number()
		if n>>1 != 0 {
			group = Group(n>>1 - 1)
		}
		if c.Group = group; n&1 != 0 {
			c.Writer, c.Lead = Position(r.Number())^at, Group(r.Number())
		}
	}
}

// A claim of logs has their number in its low 16 bits. It allows ordinaryLogBytes of topics and data for each, on average, and from rules 3 on
// no more than that and logBytesUnit times its high 16 bits. Under earlier rules those are 0, and the bytes have no bound.
const (
	ordinaryLogBytes = 160
	logBytesUnit     = 64
)

// ClaimLogs returns the claim for a prediction's logs. It has no spare index, since that would be a gap in its block. It has an eighth of the bytes to spare.
func ClaimLogs(logs []Log) uint32 {
	count, bytes := uint32(len(logs)), SizeOfLogs(logs)-len(logs)*new(Log).Size()
	more := max(bytes+bytes/8-len(logs)*ordinaryLogBytes, 0)
	return uint32((more+logBytesUnit-1)/logBytesUnit)<<16 | count
}

// ClaimedLogs returns how many logs a claim allows. That is also the whole claim under rules 2.
func ClaimedLogs(claim uint32) uint32 { return claim & 0xffff }

// ClaimedSize returns the SizeOfLogs that a claim allows.
func ClaimedSize(claim uint32) int {
	return int(ClaimedLogs(claim))*(new(Log).Size()+ordinaryLogBytes) + int(claim>>16)*logBytesUnit
}

// SizeOfLogs adds up their Size.
func SizeOfLogs(logs []Log) (size int) {
	for i := range logs {
		size += logs[i].Size()
	}
	return size
}
