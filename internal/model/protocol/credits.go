package protocol

import (
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple CreditReport TeamBytes CreditedRequest CreditedReply

// Any sequencer answers these, so that the leader needs no connection to a host of each group.
var (
	// Credited says how far the accounts have a group's credits. The answer may be too low.
	Credited = rpc.Define[CreditedRequest, CreditedReply](8, "Credited", host)
	// ReportCredits answers once the report is in the log. It may be lost, repeated or overtaken, and any replica may send it.
	ReportCredits = rpc.Define[CreditReport, None](9, "ReportCredits", host)
	// ForwardCredits is how a follower passes a report on. Only the leader answers it.
	ForwardCredits = rpc.Define[CreditReport, None](177, "ForwardCredits", sequencer)
)

// StandbyCreditsEvery is how often a group's other replicas look whether its first has reported. They report only
// what they already had when they last looked, so a credit takes up to twice that while the first replica is down.
const StandbyCreditsEvery = 2 * time.Second

// A CreditedRequest names a group.
type CreditedRequest struct {
	Group entry.Group
}

// A CreditedReply has the Through of the group's last report that counted.
type CreditedReply struct {
	Through entry.Position
}

// A CreditReport has totals of all the state that has ever been cleared in a group, while the group hosted it.
// It has every total whose last change is after After, and not after Through.
type CreditReport struct {
	Group          entry.Group
	After, Through entry.Position
	Teams          []TeamBytes           // by the team that had paid
	Contracts      []entry.ContractBytes // of the keys whose owner is entry.NoPayer
}

// A TeamBytes is an amount of state, with a team's number as in entry.Entry.Payer.
type TeamBytes struct {
	Team  uint16
	Bytes int64
}
