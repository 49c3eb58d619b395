package entry

import "weft.dev/weft/internal/model/packing"

// These types have more fields than versions 2 and 3 stored and hashed. See packing.GrownTuple.

//msgp:vartuple PlaceFields AttemptFields EntryFields SettlementFields RangeFields
//msgp:ignore Place Attempt Entry Settlement Range

// PlaceFields are those of a Place, with their generated encoding.
type PlaceFields Place

var placeTuple = packing.GrownTuple{Released: 9, Added: 1, Empty: "\xc2"}

// Msgsize implements msgp.Sizer.
func (p *Place) Msgsize() int { return (*PlaceFields)(p).Msgsize() }

// MarshalMsg implements msgp.Marshaler.
func (p *Place) MarshalMsg(b []byte) ([]byte, error) {
	return placeTuple.Append(b, (*PlaceFields)(p), p.Expired)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (p *Place) UnmarshalMsg(b []byte) ([]byte, error) {
	p.Expired = false
	return placeTuple.Read(b, (*PlaceFields)(p))
}

// AttemptFields are those of an Attempt, with their generated encoding.
type AttemptFields Attempt

var attemptTuple = packing.GrownTuple{Released: 7, Added: 1, Empty: "\xa0"}

// Msgsize implements msgp.Sizer.
func (a *Attempt) Msgsize() int { return (*AttemptFields)(a).Msgsize() }

// MarshalMsg implements msgp.Marshaler.
func (a *Attempt) MarshalMsg(b []byte) ([]byte, error) {
	return attemptTuple.Append(b, (*AttemptFields)(a), a.Delegations != "")
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (a *Attempt) UnmarshalMsg(b []byte) ([]byte, error) {
	a.Delegations = ""
	return attemptTuple.Read(b, (*AttemptFields)(a))
}

// EntryFields are those of an Entry, with their generated encoding.
type EntryFields Entry

var entryTuple = packing.GrownTuple{Released: 6, Added: 2, Empty: "\xc2\x92\x00\x00"}

// Msgsize implements msgp.Sizer.
func (e *Entry) Msgsize() int { return (*EntryFields)(e).Msgsize() }

// MarshalMsg implements msgp.Marshaler.
func (e *Entry) MarshalMsg(b []byte) ([]byte, error) {
	return entryTuple.Append(b, (*EntryFields)(e), e.HasKey || e.Deadline.IsSet())
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (e *Entry) UnmarshalMsg(b []byte) ([]byte, error) {
	e.HasKey, e.Deadline = false, Deadline{}
	return entryTuple.Read(b, (*EntryFields)(e))
}

// SettlementFields are those of a Settlement, with their generated encoding.
type SettlementFields Settlement

var settlementTuple = packing.GrownTuple{Released: 11, Added: 3, Empty: "\x00\x90\x00"}

// Msgsize implements msgp.Sizer.
func (s *Settlement) Msgsize() int { return (*SettlementFields)(s).Msgsize() }

// MarshalMsg implements msgp.Marshaler.
func (s *Settlement) MarshalMsg(b []byte) ([]byte, error) {
	return settlementTuple.Append(b, (*SettlementFields)(s), s.Digest != 0 || len(s.Groups) > 0 || s.Second != 0)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (s *Settlement) UnmarshalMsg(b []byte) ([]byte, error) {
	s.Digest, s.Groups, s.Second = 0, nil, 0
	return settlementTuple.Read(b, (*SettlementFields)(s))
}

// RangeFields are those of a Range, with their generated encoding.
type RangeFields Range

var rangeTuple = packing.GrownTuple{Released: 2, Added: 1, Empty: "\x92\x00\x00"}

// Msgsize implements msgp.Sizer.
func (r *Range) Msgsize() int { return (*RangeFields)(r).Msgsize() }

// MarshalMsg implements msgp.Marshaler.
func (r *Range) MarshalMsg(b []byte) ([]byte, error) {
	return rangeTuple.Append(b, (*RangeFields)(r), r.Share != Share{})
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (r *Range) UnmarshalMsg(b []byte) ([]byte, error) {
	r.Share = Share{}
	return rangeTuple.Read(b, (*RangeFields)(r))
}
