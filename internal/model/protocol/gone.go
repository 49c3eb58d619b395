package protocol

import (
	"strings"

	"weft.dev/weft/internal/platform/rpc"
)

const keepsOnly = "pruned history unavailable: this network keeps only "

// GoneForGood returns the rpc.Pruned for what the operator has chosen not to keep. Unlike a gap in history, nobody will bring that back.
func GoneForGood(kept string) error { return rpc.Errorf(rpc.Pruned, "%s%s", keepsOnly, kept) }

// IsGoneForGood recognises that error, also from another node.
func IsGoneForGood(err error) bool {
	return rpc.CodeOf(err) == rpc.Pruned && strings.Contains(err.Error(), keepsOnly)
}
