package protocol

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// The leading sequencer answers these.
var (
	// Move puts a step of a move in the log. Sending it again is safe. A sequencer may only send pages.
	Move = rpc.Define[MoveRequest, MoveReply](20, "Move", sequencer, operator)
	// Moves returns the placement and the moves under way, as of the call or later.
	Moves = rpc.Define[MovesRequest, MovesReply](21, "Moves", sequencer, relay, host, gateway, lane, forerunner, history, operator)
)

// A MoveRequest begins a move, cancels it, or takes it one page further.
type MoveRequest struct {
	Range  entry.Range
	To     entry.Group
	Cancel bool
	// Page is nil to begin or to cancel.
	Page *MovePage
}

// A MovePage holds the keys that a scan found at a move's cursor.
type MovePage struct {
	// The move's Last, Scanned and Next when the scan began. If they have changed, the page is refused.
	After   entry.Position
	Scanned int
	Start   entry.Key

	Claims entry.Claims // witnessed at After or later
	Code   [][]byte     // behind them
	Next   *entry.Key   // nil if the group has no more of the range
	Owners []uint16     // of the claims' keys, while copying
}

// A MoveReply says why the request had no effect, if it had none.
type MoveReply struct {
	Refusal string
}

// A MoveState is a move under way. Its Range and To name it. The ranges of two overlap only if
// their groups differ, and one of them is cancelled.
type MoveState struct {
	Range entry.Range
	To    entry.Group
	Phase MovePhase
	Last  entry.Position // of its latest step
	// The phase scans these groups in turn. It has finished Scanned of them, and is at Next.
	Groups  []entry.Group
	Scanned int
	Next    entry.Key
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

// Involves reports whether the move needs a group.
func (move *MoveState) Involves(g entry.Group) bool {
	return move.To == g || slices.Contains(move.Groups, g)
}

// Supersede notes, in the moves under way, that one of a range begins.
func Supersede(moves []MoveState, r entry.Range) {
	for i := range moves {
		if moves[i].Phase == Cancelling && moves[i].Range.Overlaps(r) {
			moves[i].Phase = Superseded
		}
	}
}

// A MovesRequest says how many placements the caller has.
type MovesRequest struct {
	Placements int
}

// A MovesReply holds the placements after those.
type MovesReply struct {
	Placements []entry.Placement
	Moves      []MoveState
}

// Describe says how far a move has got, in words for an operator.
func (move *MoveState) Describe() string {
	verb := map[MovePhase]string{
		Copying: "copying from", Dropping: "switched; dropping from", Cancelling: "cancelled; dropping from",
		Superseded: "cancelled, and moved elsewhere since; dropping from",
	}[move.Phase]
	return fmt.Sprintf("%s group %d (%d of %d), %d keys so far", verb, move.Groups[move.Scanned], move.Scanned+1, len(move.Groups), move.Keys)
}
