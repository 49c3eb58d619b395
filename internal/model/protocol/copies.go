package protocol

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/platform/rpc"
)

// Copies asks a gateway what it knows of transactions that their clients may have sent there too.
var Copies = rpc.Define[CopiesRequest, CopiesReply](103, "Copies", gateway)

// A CopiesRequest names transactions.
type CopiesRequest struct {
	Hashes []common.Hash
}

// A CopiesReply lists those that the gateway may yet have run, and those that it has lately told to try again.
type CopiesReply struct {
	Held    []common.Hash
	Refused []common.Hash
	Ages    []time.Duration // see AgeOf
}

// AgeOf returns how long ago Refused[i] was last refused. Earlier builds don't say, so their refusals count as new.
func (r *CopiesReply) AgeOf(i int) time.Duration {
	if i >= len(r.Ages) {
		return 0
	}
	return r.Ages[i]
}
