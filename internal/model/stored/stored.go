// Package stored encodes the shared types for a disk, and decodes what any release has stored there.
//
// One folder may hold values of several versions, so each value begins with its version. Those of version 1
// have none. They begin with the header of a MessagePack array or map, which is above every version.
//
// A value of version 1 is decoded into its frozen type, and converted by version1.go. Later values are decoded by the live types.
// To add a field to a stored type, add it to the live type alone: to a tuple as its last, by packing.GrownTuple.
// It is zero in old data.
package stored

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Begin appends what comes before a value's own encoding: value.MarshalMsg(stored.Begin(buffer)).
func Begin(b []byte) []byte { return append(b, byte(compat.Written)) }

// The functions below decode one whole value, which has passed a checksum. So their errors are all compat.ErrUnknown.

// Entry decodes an entry.
func Entry(b []byte, e *entry.Entry) error {
	if isLive(b) {
		return Whole(e.UnmarshalMsg(b[1:]))
	}
	return older(b, e, EntryFrom1)
}

// Batch decodes a batch.
func Batch(b []byte, batch *entry.Batch) error {
	if isLive(b) {
		return Whole(batch.UnmarshalMsg(b[1:]))
	}
	return older(b, batch, BatchFrom1)
}

// Placement decodes a placement.
func Placement(b []byte, p *entry.Placement) error {
	if isLive(b) {
		return Whole(p.UnmarshalMsg(b[1:]))
	}
	return older(b, p, PlacementFrom1)
}

// Head decodes a head.
func Head(b []byte, h *protocol.Head) error {
	if isLive(b) {
		return Whole(h.UnmarshalMsg(b[1:]))
	}
	return older(b, h, HeadFrom1)
}

// Proof decodes a proof.
func Proof(b []byte, p *protocol.Proof) error {
	if isLive(b) {
		return Whole(p.UnmarshalMsg(b[1:]))
	}
	return older(b, p, proofFrom1)
}

// Roster decodes a roster.
func Roster(b []byte, r *protocol.Roster) error {
	if isLive(b) {
		return Whole(r.UnmarshalMsg(b[1:]))
	}
	return older(b, r, rosterFrom1)
}

// Tail decodes the list of whole batches that versions 2 and 3 put in a relay's journal and in history's unsealed objects. It has no version of its own.
func Tail(b []byte) (batches []*entry.Batch, _ error) {
	var tail wholeTail
	err := Whole(tail.UnmarshalMsg(b))
	return tail.Batches, err
}

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple wholeTail

type wholeTail struct {
	Batches []*entry.Batch
	End     uint64
	Tenures entry.Tenures
}

// isLive reports whether a value is of a version that the live types decode. Version 3 wrote the formats of version 2.
func isLive(b []byte) bool { return hasVersion(b, compat.Version2) || hasVersion(b, compat.Version4) }

func hasVersion(b []byte, v compat.Version) bool { return len(b) > 0 && b[0] == byte(v) }

// A decodable is a pointer to a type that has a generated decoder.
type decodable[T any] interface {
	*T
	msgp.Unmarshaler
}

// older decodes a value that is not live.
func older[Old, Live any, P decodable[Old]](b []byte, into *Live, convert func(*Old) Live) error {
	const firstHeader = 0x80 // of a map or an array
	if len(b) > 0 && b[0] < firstHeader {
		return fmt.Errorf("%w %d of a stored record: run the release that wrote it", compat.ErrUnknown, b[0])
	}
	return From1[Old, Live, P](b, into, convert)
}

// From1 decodes bytes that are known to be of version 1 into a frozen type, and converts that.
func From1[Old, Live any, P decodable[Old]](b []byte, into *Live, convert func(*Old) Live) error {
	old := new(Old)
	if err := Whole(P(old).UnmarshalMsg(b)); err != nil {
		return err
	}
	*into = convert(old)
	return nil
}

// Whole takes what UnmarshalMsg made of one value that has passed its checksum. Such a value is
// as it was written, so if it has another shape than expected, it is another version's, and not damaged.
func Whole(rest []byte, err error) error {
	if err == nil && len(rest) > 0 {
		err = fmt.Errorf("%d bytes follow its end", len(rest))
	}
	return compat.UnknownShape(err)
}
