package protocol

import "weft.dev/weft/internal/platform/rpc"

//msgp:tuple RaftRequest Fitness LogEnd Survey Report Membership RaftSnapshotRequest RaftSnapshotReply

// Sequencers call these on each other.
var (
	// Raft delivers one message. If it offers a snapshot, the reply comes when that has been fetched.
	Raft = rpc.Define[RaftRequest, None](10, "Raft", sequencer).Batched()
	// RaftSnapshot returns a piece of a snapshot's file; an empty one at its end.
	RaftSnapshot = rpc.Define[RaftSnapshotRequest, RaftSnapshotReply](11, "RaftSnapshot", sequencer)
)

// A RaftRequest holds one of Raft, Survey and Report.
type RaftRequest struct {
	From    uint64
	WallMs  int64 // the sender's opinion of the time
	Fitness Fitness
	Raft    []byte // a raftpb.Message
	Survey  *Survey
	Report  *Report
}

// A Fitness says what keeps a sequencer from its work. The zero value is a healthy one's.
type Fitness struct {
	Hangs bool // a write, or the applying of a record, has taken seconds
	Full  bool // it has too little room for new transactions
}

// A LogEnd names the last record of a Raft log.
type LogEnd struct {
	Term  uint64
	Index uint64
}

// A Survey asks a peer what the sender may have forgotten.
type Survey struct {
	Life  uint64 // drawn anew at each start
	Round uint64 // the next begins once every voter has answered
}

// A Report answers a Survey.
type Report struct {
	Life     uint64 // the survey's
	Round    uint64 // likewise
	OwnLife  uint64 // the sender's
	Term     uint64
	Leads    bool
	Last     LogEnd
	Commit   uint64 // the highest index that the sender knows, or was told, to be committed
	Surveyed bool   // the sender has finished its own survey
	Floor    LogEnd // what that found
	Members  Membership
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
