package protocol

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// A LogHealth is what a sequencer knows of whether transactions get through.
type LogHealth struct {
	Rules     compat.Version
	RulesFrom entry.Position
	// StillMs is the time since it applied a record. A leader proposes one for every block, even when idle.
	StillMs int64
	Causes  []string // of that, if it is long and the sequencer leads
	Crowded bool     // it takes only new transactions that can't be void
	// Unlisted are sequencers that count in the quorum, but are not on the list of nodes.
	Unlisted []string `msg:",omitempty"`

	// The rest is as of one of its last records.
	ClockErrorMs int64 // how far its wall clock is ahead of the log's time
	Backlog      Backlog
	SilentMs     map[string]int64 // for each gateway, the log's time since its last request
}

// A Backlog sums up the saved transactions whose outcome the log has yet to hear of.
type Backlog struct {
	Count    int
	Oldest   Unfinished
	MostVoid Unfinished
}

// An Unfinished is one such transaction, or zero.
type Unfinished struct {
	Hash  common.Hash
	To    common.Address // zero for a creation
	AgeMs int64          // since its first attempt
	Voids int
	// Its latest attempt.
	Position entry.Position
	Groups   []entry.Group
	Void     bool
}
