package version1

import (
	"github.com/ethereum/go-ethereum/common"
)

//msgp:tuple Proof

// A Result is an outcome as a host stores it.
type Result struct {
	Record  Record
	Outcome *Outcome
	// Moved holds what a move did to keys that the group did not host, whatever the verdict.
	Moved []Change `msg:",omitempty"`
}

// A Record says which transaction an outcome belongs to, and where.
type Record struct {
	Position  Position
	Block     uint64
	BlockHash common.Hash
	Time      uint64
	Index     uint32
	Hash      common.Hash
}

// A Proof names a batch that a node has seen. Only saved batches leave a sequencer,
// so a log of that name which lacks the batch has lost saved records. The zero value proves nothing.
type Proof struct {
	Log       uint64
	Seq, Hash uint64
	Tenure    uint64 // the batch's; 0 if it is not known
	Position  Position
	Block     uint64
	Time      uint64
	Roster    uint64 // the revision that the node knew at the time
}
