package entry

import "weft.dev/weft/internal/model/packing"

//msgp:tuple Deadline

// A Deadline is the first block time, and the first block number, that are too late for a transaction. 0 is no bound.
//
// It is not signed, and comes with a submission. The one with which a transaction is first saved binds all its attempts.
// Neither the log's time nor its blocks go back, so a deadline that has passed stays passed.
type Deadline struct {
	Time  uint64 // in Unix seconds
	Block uint64
}

// IsSet reports whether there is any bound.
func (d Deadline) IsSet() bool { return d != Deadline{} }

// HasPassed reports whether a block with this number and time is too late.
func (d Deadline) HasPassed(block, time uint64) bool {
	return d.Time != 0 && time >= d.Time || d.Block != 0 && block >= d.Block
}

// AppendPacked appends the deadline for ReadDeadline.
func (d Deadline) AppendPacked(b []byte) []byte { return packing.AppendNumbers(b, d.Time, d.Block) }

// ReadDeadline reverses AppendPacked.
func ReadDeadline(r *packing.Reader) Deadline { return Deadline{Time: r.Number(), Block: r.Number()} }
