package version1

import (
	"github.com/ethereum/go-ethereum/common"
)

// A Range is the addresses from First to Last, both included.
type Range struct {
	First, Last common.Address
}

// Contains reports whether the address is in the range.
func (r Range) Contains(a common.Address) bool { return r.First.Cmp(a) <= 0 && a.Cmp(r.Last) <= 0 }

// Overlaps reports whether an address is in both ranges.
func (r Range) Overlaps(other Range) bool { return r.Contains(other.First) || other.Contains(r.First) }

func (r Range) String() string {
	if r.First == r.Last {
		return r.First.Hex()
	}
	return r.First.Hex() + ".." + r.Last.Hex()
}

// A Placement says that a group hosts a range from a position on.
type Placement struct {
	Range Range
	Group Group
	Since Position
}

// A Step is an entry's part in a move.
//
// State moves through the log, so a move needs no recovery of its own. From
// Begin to Switch the old groups still host the range, while the new one builds
// a copy from two kinds of entry: transactions that write there, and Copy steps.
// It applies both in log order, so the copy is exact at the Switch.
type Step uint8

const (
	Begin Step = iota + 1
	// Mirror marks a transaction that may write in the range: the new group takes part, and keeps those writes.
	Mirror
	// Copy claims some keys of the range, and the new group keeps their values.
	Copy
	// Switch makes the new group the range's host.
	Switch
	// Drop has its participant set some keys to zero that it does not host.
	Drop
	// End says that only its hosts have any of the range's state.
	End
)

// A Move says what an entry does towards moving a range to a group.
type Move struct {
	Range Range
	To    Group
	Step  Step
	Keys  []Key // to Drop
}

// Placement returns what the entry changes in the placement, if anything.
func (e *Entry) Placement() (Placement, bool) {
	if len(e.Moves) == 0 || e.Moves[0].Step != Switch {
		return Placement{}, false
	}
	return Placement{e.Moves[0].Range, e.Moves[0].To, e.Position}, true
}

// A MoveRequest begins a move, cancels it, or takes it one page further.
type MoveRequest struct {
	Range  Range
	To     Group
	Cancel bool
	// Page is nil to begin or to cancel.
	Page *MovePage
}

// A MovePage holds the keys that a scan found at a move's cursor.
type MovePage struct {
	// The move's Last, Scanned and Next when the scan began. If they have changed, the page is refused.
	After   Position
	Scanned int
	Start   Key

	Claims Claims   // witnessed at After or later
	Code   [][]byte // behind them
	Next   *Key     // nil if the group has no more of the range
}

// A MoveState is a move under way. Its Range and To name it. The ranges of two overlap only if
// their groups differ, and one of them is cancelled.
type MoveState struct {
	Range Range
	To    Group
	Phase MovePhase
	Last  Position // of its latest step
	// The phase scans these groups in turn. It has finished Scanned of them, and is at Next.
	Groups  []Group
	Scanned int
	Next    Key
	Keys    uint64 // how many the phase has dealt with
}

// A MovePhase is what a move is busy with.
type MovePhase uint8

const (
	Copying    MovePhase = iota + 1 // from the old groups, which still host the range
	Dropping                        // from the old groups, after the switch
	Cancelling                      // dropping from the new group, which never hosted it
	// Superseded is Cancelling, after another move of some of the range has begun. Only a move to the same group has to wait for it.
	Superseded
)

// IsCancelled reports whether all that is left of the move is to drop what its new group has copied.
func (move *MoveState) IsCancelled() bool {
	return move.Phase == Cancelling || move.Phase == Superseded
}

// Supersede notes, in the moves under way, that one of a range begins.
func Supersede(moves []MoveState, r Range) {
	for i := range moves {
		if moves[i].Phase == Cancelling && moves[i].Range.Overlaps(r) {
			moves[i].Phase = Superseded
		}
	}
}
