package version1

import (
	"github.com/ethereum/go-ethereum/common"
)

//msgp:tuple SegmentBlock SegmentRecord SegmentCode SegmentPage SegmentFooter Unsealed

// A SegmentBlock covers the positions from First to Last; Last is First-1 if there are none.
type SegmentBlock struct {
	Number      uint64
	Time        uint64
	Ancestry    Ancestry
	First, Last Position
	Seq, Hash   uint64 // of its last batch
	Rules       uint8  // likewise
	Parent      uint64 // the Hash of the block before
}

// A SegmentRecord is an entry with what went into it and what a client sees of its outcome.
type SegmentRecord struct {
	Entry   *Entry
	Inputs  []common.Hash // for the claims that have a writer; the others' are their witnesses
	Verdict Verdict
	GasUsed uint64
	Logs    []Log
	Output  []byte
	Growth  Growth // without its Created. It is what a recovery charges the entry's Payer for
}

// A SegmentPage of blocks, code or records holds those from number Key on. One of
// the index starts with the posting (Key, Value).
type SegmentPage struct {
	Key, Value uint64
	Offset     int64
	Bytes      int
}

// A SegmentFooter ends a segment or a merged index.
type SegmentFooter struct {
	Blocks, Code, Records, Index []SegmentPage
	Postings                     uint64
	// These are the last block's. So an index has them too, and they can be compared though a page is damaged.
	Seq, Hash uint64
	Tenures   []Tenure
}

// SegmentCode is the code that a block brought.
type SegmentCode struct{ Code [][]byte }

// Unsealed is the object in which history keeps the batches that it has not sealed.
type Unsealed struct {
	Batches []*Batch
	End     uint64 // the relay's newest Seq
	// Tenures is set if OrOldest has left batches out. It has the log's up to the last of those.
	Tenures []Tenure
}

// A Ledger describes the log up to its Head. A backup has it in package gob's encoding.
type Ledger struct {
	Head   Head
	Groups int // that share addresses by hash

	// Nonces has each sender's first nonce that has not run, and ContractNonce for a contract.
	Nonces map[common.Address]uint64
	// Unfinished has the last attempts of transactions that are saved, but have only been void so far.
	// A sender's have consecutive nonces, from its entry in Nonces on.
	Unfinished map[common.Address][]*Entry
	// Code has all that blocks have brought or created, by its hash.
	Code map[common.Hash][]byte
	// LastEntries has the last position in which each group took part.
	LastEntries map[Group]Position
	// FirstEntries has the first such position. Where one of these two is not known, it errs on the side of more entries.
	FirstEntries map[Group]Position

	// Tenures has the log's, as of the last block that was read from history.
	Tenures []Tenure

	Placements []Placement
	// Moves are those under way. How far each has come within its phase is not in the log's entries.
	Moves []MoveState
}
