// Package stored encodes the shared types for a disk, and decodes what any release has stored there.
//
// One folder may hold values of several versions, so each value begins with its version. Those of version 1
// have none. They begin with the header of a MessagePack array or map, which is above every version.
//
// A value of version 1 is decoded into its frozen type, and converted by version1.go. To add a field to a stored type,
// add it to the live type alone. If zero is not its right value in old data, give it that value in version1.go.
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
	if isCurrent(b) {
		return Whole(e.UnmarshalMsg(b[1:]))
	}
	return older(b, e, EntryFrom1)
}

// Batch decodes a batch.
func Batch(b []byte, batch *entry.Batch) error {
	if isCurrent(b) {
		return Whole(batch.UnmarshalMsg(b[1:]))
	}
	return older(b, batch, BatchFrom1)
}

// Placement decodes a placement.
func Placement(b []byte, p *entry.Placement) error {
	if isCurrent(b) {
		return Whole(p.UnmarshalMsg(b[1:]))
	}
	return older(b, p, PlacementFrom1)
}

// Head decodes a head.
func Head(b []byte, h *protocol.Head) error {
	if isCurrent(b) {
		return Whole(h.UnmarshalMsg(b[1:]))
	}
	return older(b, h, HeadFrom1)
}

// Proof decodes a proof.
func Proof(b []byte, p *protocol.Proof) error {
	if isCurrent(b) {
		return Whole(p.UnmarshalMsg(b[1:]))
	}
	return older(b, p, proofFrom1)
}

// Roster decodes a roster.
func Roster(b []byte, r *protocol.Roster) error {
	if isCurrent(b) {
		return Whole(r.UnmarshalMsg(b[1:]))
	}
	return older(b, r, rosterFrom1)
}

func isCurrent(b []byte) bool { return len(b) > 0 && b[0] == byte(compat.Written) }

// A decodable is a pointer to a type that has a generated decoder.
type decodable[T any] interface {
	*T
	msgp.Unmarshaler
}

// older decodes a value whose version is not the one that this binary writes.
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
