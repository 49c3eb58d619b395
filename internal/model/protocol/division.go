package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"

	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple Division LaneShare Seat Census LoopReport Call

// ReportCensus gives the named lane what it needs to divide the calls. It is not sent again.
var ReportCensus = rpc.Define[Census, None](160, "ReportCensus", lane)

const (
	// MostLoops bounds the serial loops of a lane node.
	MostLoops = 4
	// MostFamilies bounds the shares of a Division.
	MostFamilies = 255
)

// A Family is the calls that begin in one function, of any contract.
type Family uint32

// FamilyOf takes a transaction's calldata.
func FamilyOf(data []byte) Family {
	var selector [4]byte
	copy(selector[:], data)
	return Family(binary.BigEndian.Uint32(selector[:]))
}

// A Seat is one serial loop of one lane.
type Seat struct {
	Node string
	Loop uint8
}

// A LaneShare gives a family to a seat.
type LaneShare struct {
	Family Family
	Seat   Seat
	// IsLight means that its calls write no key that a prediction follows. So any seat can take them, and they stay with their sender's other calls.
	IsLight bool
	// IsMoving means that its last seat may still have attempts. Gateways keep its offers until then.
	IsMoving bool
}

// A Division says which seat predicts each family. The named lane proposes it, and the sequencers name it. No outcome depends on it.
//
// It never changes once it has been sent.
type Division struct {
	Version uint64      // the Seq of the batch that made it, or 0 before any
	Lanes   []string    // the lane nodes that may have shares, in order
	Shares  []LaneShare // in the order of their families
}

// ShareOf returns a family's share. One that is not listed belongs to the first loop of the named lane.
func (d *Division) ShareOf(family Family, named Lane) LaneShare {
	i, isListed := slices.BinarySearchFunc(d.Shares, family, func(s LaneShare, f Family) int { return cmp.Compare(s.Family, f) })
	if isListed {
		return d.Shares[i]
	}
	return LaneShare{Family: family, Seat: Seat{Node: named.Node}}
}

// IsMoving reports whether any family is.
func (d *Division) IsMoving() bool {
	return slices.ContainsFunc(d.Shares, func(s LaneShare) bool { return s.IsMoving })
}

// A Census is what one lane node has been offered since its last.
type Census struct {
	Lane  string
	Loops []LoopReport
	Calls []Call
	// Keys has the keys of those calls, one call's after another. See package division.
	Keys []uint64
	// Loose has the contracts whose keys were left out, since no prediction there follows their values.
	Loose []uint32
}

// A LoopReport is the state of one seat.
type LoopReport struct {
	Strain   int32  // how often it has found a long queue since the last census, less how often it has not
	Division uint64 // the Version that it knows
	Leaving  int32  // its unfinished attempts of the families that are moving away under that Version
}

// A Call is one offer in a Census.
type Call struct {
	Family  Family
	Sender  uint32 // a hash
	Load    uint16 // about the µs that it costs its node
	Keys    uint16 // how many of the census's are its own
	IsLight bool   // see LaneShare
}
