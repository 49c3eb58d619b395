package protocol

import (
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// Disclosures asks a gateway since when its clients may have had some receipts.
var Disclosures = rpc.Define[DisclosuresRequest, DisclosuresReply](94, "Disclosures", gateway)

// A DisclosuresRequest names the final attempts of transactions.
type DisclosuresRequest struct {
	Positions []entry.Position
}

// A DisclosuresReply has an age for each position: the gateway gave no client that receipt any longer ago.
// It is 0 if the gateway has not given it, and the longest duration if it can't tell.
type DisclosuresReply struct {
	Ages []time.Duration
}
