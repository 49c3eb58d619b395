package protocol

import "weft.dev/weft/internal/platform/rpc"

// Sequencers call these only once the log follows rules 3. Package consensus explains pledges.
var (
	// TellPledges delivers a message from one sequencer to another.
	TellPledges = rpc.Define[Pledges, None](42, "TellPledges", sequencer)
	// Spend has any node act as a notary.
	Spend = rpc.Define[SpendRequest, SpendReply](43, "Spend", sequencer)
)

// A PledgeID names one of the pledges of a sequencer's life.
type PledgeID struct{ Life, Serial uint64 }

// A Pledge is a sequencer's word that it takes part in Raft with no voters but the holders, until the pledge is spent.
type Pledge struct {
	ID       PledgeID
	Holders  []Holder
	Notaries []Notary
	// What the sequencer had when it gave its word.
	Term, Commit uint64
	End          LogEnd
}

// A Holder is a life of a voter, with its count of the pledger's lives.
type Holder struct{ ID, Life, Counted uint64 }

// A Notary is a life of any node, which remembers who was the first to spend each pledge there.
type Notary struct {
	ID, Life uint64
	Machine  uint64 // the same for nodes that fail together
}

// Pledges is what one voter tells another. It is also a sign of life.
type Pledges struct {
	Own  *Pledge // the sender's, if the receiver is to hold it
	Held *Pledge // the receiver's, if it has restarted, or if the sender would vouch for that pledge
}

// A SpendRequest spends a pledge. The zero value only asks for the notary's life.
type SpendRequest struct {
	Pledge PledgeID
	By     uint64 // a life of the pledger
}

// A SpendReply answers a SpendRequest.
type SpendReply struct {
	Life  uint64 // the notary's
	First uint64 // the life that first spent the pledge there
}
