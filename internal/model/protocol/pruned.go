package protocol

import (
	"errors"
	"fmt"
	"strings"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

const prunedState = "position %d is pruned: the oldest kept is %d"

// PrunedState is a host's error for a position that it no longer has.
func PrunedState(asked, oldest entry.Position) error {
	return rpc.Errorf(rpc.Pruned, prunedState, asked, oldest)
}

// OldestState returns the oldest position that an error of PrunedState names, and false for any other error.
func OldestState(err error) (oldest entry.Position, isPruned bool) {
	failure, ok := errors.AsType[*rpc.Error](err)
	if !ok {
		return 0, false
	}
	_, err = fmt.Sscanf(failure.Message, prunedState, new(entry.Position), &oldest)
	return oldest, err == nil
}

const keepsOnly = "pruned history unavailable: this network keeps only "

// GoneForGood returns the rpc.Pruned for what the operator has chosen not to keep. Unlike a gap in history, nobody will bring that back.
func GoneForGood(kept string) error { return rpc.Errorf(rpc.Pruned, "%s%s", keepsOnly, kept) }

// IsGoneForGood recognises that error, also from another node.
func IsGoneForGood(err error) bool {
	return rpc.CodeOf(err) == rpc.Pruned && strings.Contains(err.Error(), keepsOnly)
}
