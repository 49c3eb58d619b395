package protocol

import "fmt"

// Describe says how far a move has got, in words for an operator.
func (move *MoveState) Describe() string {
	verb := map[MovePhase]string{
		Copying: "copying from", Dropping: "switched; dropping from", Cancelling: "cancelled; dropping from",
		Superseded: "cancelled, and moved elsewhere since; dropping from",
	}[move.Phase]
	return fmt.Sprintf("%s group %d (%d of %d), %d keys so far", verb, move.Groups[move.Scanned], move.Scanned+1, len(move.Groups), move.Keys)
}
