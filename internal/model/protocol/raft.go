package protocol

import (
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple RaftRequest Fitness LogEnd Survey Report Membership RaftSnapshotRequest RaftSnapshotReply

// Sequencers call these on each other.
var (
	// Raft delivers one message. If it offers a snapshot, the reply comes when that has been fetched.
	Raft = rpc.Define[RaftRequest, None](10, "Raft", sequencer).Batched()
	// RaftSnapshot returns a piece of a snapshot's file; an empty one at its end.
	RaftSnapshot = rpc.Define[RaftSnapshotRequest, RaftSnapshotReply](11, "RaftSnapshot", sequencer)
)

// GiveUp has a sequencer that has started stop waiting for others, which the operator says are gone for good.
var GiveUp = rpc.Define[GiveUpRequest, None](12, "GiveUp", operator)

// Hail tells a sequencer that a gateway reaches it. The lead goes to one that most gateways reach.
var Hail = rpc.Define[HailRequest, None](13, "Hail", gateway).WithoutLease()

// Echo is answered once the callee has pinged the caller. So it crosses both connections, as a record and its acknowledgement do.
var Echo = rpc.Define[EchoRequest, None](22, "Echo", sequencer).Batched()

// TimeLinks has a follower time a probe to a quorum. It fails if that is slow. The lead goes to one that is far quicker than the leader.
var TimeLinks = rpc.Define[None, TimeLinksReply](23, "TimeLinks", sequencer)

// An EchoRequest has bytes that only take time.
type EchoRequest struct {
	Padding []byte
}

// A TimeLinksReply says how long the probe took.
type TimeLinksReply struct {
	Micros int64
}

// A HailRequest says whether the link works both ways.
type HailRequest struct {
	Answered bool // the sequencer has answered a Hail lately
}

// A GiveUpRequest names sequencers.
type GiveUpRequest struct {
	Names []string
}

// A RaftRequest holds one of Raft, Survey and Report.
type RaftRequest struct {
	From    uint64
	Clocks  Clocks
	Fitness Fitness
	Raft    []byte // a raftpb.Message
	Survey  *Survey
	Report  *Report
}

// A Fitness says how well a sequencer could lead.
type Fitness struct {
	Hangs bool // a write, or the applying of a record, has taken seconds
	Full  bool // it has too little room for new transactions
	// Gateways is how many have lately both reached it and heard its answer.
	Gateways int
}

// A LogEnd names the last record of a Raft log.
type LogEnd struct {
	Term  uint64
	Index uint64
}

// Behind compares two logs as an election does.
func (e LogEnd) Behind(other LogEnd) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// A Survey asks a peer what the sender may have forgotten.
type Survey struct {
	Life  uint64 // drawn anew at each start
	Round uint64 // the next begins once every voter has answered
	// Recovered says that the sender has not just started. It asks only to be counted.
	Recovered bool
}

// A Report answers a Survey.
type Report struct {
	Life     uint64 // the survey's
	Round    uint64 // likewise
	OwnLife  uint64 // the sender's
	Term     uint64
	Leads    bool // and has no change of voters under way
	Last     LogEnd
	Commit   uint64 // the highest index that the sender knows, or was told, to be committed
	Surveyed bool   // the sender has finished its own survey
	Floor    LogEnd // what that found. Until then, the last record that damage has taken from its disk, if any
	Members  Membership
	Counted  uint64 // how many lives of the asker have surveyed this life of the sender. One that returns counts again
	Steady   bool   // the sender has recovered, and has no change of voters under way
	Forgot   bool   // the sender's disk was found damaged, empty or old, and has not caught up
	// VotersSince is a record after which, as far as the sender has applied the log, the voters have not changed. If it is 0, take Members.Index.
	VotersSince uint64
}

// A Membership is Raft's configuration.
type Membership struct {
	Index    uint64 // it holds as of this record; 0 if it is only a guess
	Voters   []uint64
	Learners []uint64
}

// A RaftSnapshotRequest names a snapshot by its last record.
type RaftSnapshotRequest struct {
	Index     uint64
	TableFile uint64 // the ID of one of the files that the snapshot lists, or 0 for its own
	Offset    int64
}

// A RaftSnapshotReply holds a bounded number of bytes.
type RaftSnapshotReply struct {
	Data []byte
}

//msgp:tuple Clocks

// Clocks are a sequencer's opinions of the time, in Unix milliseconds. See clock.Reading.
type Clocks struct {
	WallMs, ReckonedMs, StampMs int64
	// StoppedAtMs is the log's time if the sender leads and awaits the operator's word, and otherwise 0.
	StoppedAtMs int64
}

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

// Detour has a sequencer carry the bytes of a gateway's connection to another sequencer. TLS runs inside, from end to end.
var Detour = rpc.Define[DetourRequest, DetourReply](44, "Detour", gateway)

// A DetourStep is what a DetourRequest does with the connection.
type DetourStep uint8

const (
	DetourOpen DetourStep = iota + 1 // which closes the gateway's earlier one to the same sequencer
	DetourWrite
	DetourRead // which waits for bytes
	DetourClose
)

// A DetourRequest is one step. The caller has at most one write and one read under way.
type DetourRequest struct {
	To         string
	Connection uint64 // a random number
	Step       DetourStep
	Bytes      []byte
}

// A DetourReply has what a read found.
type DetourReply struct{ Bytes []byte }
