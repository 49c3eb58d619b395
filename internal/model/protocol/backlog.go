package protocol

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple BacklogNews LateArrival Resend Original

// TellBacklog passes between gateways while transactions wait there for long. It is not sent again.
var TellBacklog = rpc.Define[BacklogNews, None](93, "TellBacklog", gateway).Batched()

// BacklogNews lets a gateway that gets a resend wait for the gateway that has the original.
type BacklogNews struct {
	Gateway string
	// Moving means that the gateway has just finished a transaction of its backlog.
	Moving    bool
	Arrivals  []LateArrival
	Resends   []Resend
	Originals []Original
}

// A LateArrival tells of a transaction that has joined a gateway's backlog, or has been turned away.
type LateArrival struct {
	ID        uint64 // the first bytes of its hash
	AgeMicros uint32
	Held      bool // it is in the backlog
}

// A Resend asks for an Original, within a time.
type Resend struct {
	Ticket         uint64
	Hash           common.Hash
	PatienceMicros uint32
}

// An Original answers a Resend. Without an Outcome it says only that the gateway will give none.
type Original struct {
	Ticket  uint64
	Hash    common.Hash
	Sender  common.Address
	Place   entry.Place
	Outcome *entry.Outcome // final, and as much of it as a receipt needs
}
