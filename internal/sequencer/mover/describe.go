package mover

import (
	"fmt"

	"weft.dev/weft/internal/model/protocol"
)

// Describe says how far a move has got, in words for an operator.
func Describe(move *protocol.MoveState) string {
	verb := map[protocol.MovePhase]string{
		protocol.Copying: "copying from", protocol.Dropping: "switched; dropping from", protocol.Cancelling: "cancelled; dropping from",
	}[move.Phase]
	return fmt.Sprintf("%s group %d (%d of %d), %d keys so far", verb, move.Groups[move.Scanned], move.Scanned+1, len(move.Groups), move.Keys)
}
