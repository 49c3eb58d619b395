package protocol

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple StretchRequest StretchReply
//msgp:ignore StretchCutter

// Stretch returns the next entries of all groups, up to the first that is not settled. Relays and history nodes answer it.
var Stretch = rpc.Define[StretchRequest, StretchReply](39, "Stretch", gateway)

// A stretch ends with the entry that reaches one of these. Its gas bounds the size of its outcomes, and the time that they take to compute.
const (
	stretchPositions = 1024
	stretchGas       = 4 * limits.TxGas
)

// A StretchRequest asks for the positions after After.
type StretchRequest struct {
	Seq   uint64
	After entry.Position
}

// A StretchReply has each entry up to Last that is not void, and its settlement without the Outputs.
type StretchReply struct {
	Part   entry.CompressedPart
	Last   entry.Position // the request's After if the next entry is not settled
	IsFull bool           // more may be settled already
}

// A StretchCutter makes a StretchReply.
type StretchCutter struct {
	after, last entry.Position
	gas         uint64
	part        entry.Part
}

// Cutter returns one for the request.
func (r *StretchRequest) Cutter() *StretchCutter {
	return &StretchCutter{after: r.After, last: r.After}
}

// Furthest is the last position that a reply can have.
func (r *StretchRequest) Furthest() entry.Position { return r.After + stretchPositions }

// Next is the position that Add takes.
func (c *StretchCutter) Next() entry.Position { return c.last + 1 }

// IsFull reports whether the reply takes no more.
func (c *StretchCutter) IsFull() bool {
	return c.last-c.after >= stretchPositions || c.gas >= stretchGas || len(c.part.Data) >= limits.PageBytes
}

// Add takes an element of a batch's Entries, with its settlement.
func (c *StretchCutter) Add(b *entry.PackedBatch, i int, note entry.Settlement) {
	if c.last++; note.Verdict == entry.Void {
		return
	}
	c.gas += note.GasUsed
	c.part.AddSummed(b, i, 1) // nothing is stored on this word, so no reader checks the sum
	c.part.AddNote(note)
}

// Reply returns all that has been added.
func (c *StretchCutter) Reply() *StretchReply {
	return &StretchReply{Part: c.part.Compress(), Last: c.last, IsFull: c.IsFull()}
}
