package version1

import (
	"math"
)

//msgp:tuple SubmitRequest Trust Submission Lane Head Proposal Checkpoint CursorChange

// A Proposal is one record of the replicated log, before the rules are applied to it.
type Proposal struct {
	Rules    uint8      // from this record on, unless newer ones are in force
	Derived  Checkpoint // the leader's newest batch
	WallMs   int64      // the leader's clock, in Unix milliseconds
	Tenure   uint64     // for the batch
	Full     bool       // the leader wants no new transactions
	Crowded  bool       // or only those whose attempts can't be void
	Requests []*SubmitRequest
}

// A Checkpoint is a batch's Seq and Hash.
type Checkpoint struct {
	Seq, Hash uint64
}

// A SubmitRequest is applied in the order of its fields. An empty one says that its node lives.
type SubmitRequest struct {
	Gateway     string // or lane
	LaneOnly    bool   // the node serves no clients
	Code        [][]byte
	Settled     []Settlement
	Grown       []Growth   // for each of Settled, without its Created
	Misleading  []Key      // whose writers have spoiled a prediction. They are passed on in updates
	Reserved    []Key      // whose writers are to go to the lane for a moment. Likewise
	Delayed     []Position // the node's entries whose outcomes wait for hosts
	Submissions []Submission
	Move        *MoveRequest  // comes alone, and not from a gateway
	Team        *TeamChange   // likewise
	Usage       *UsageReport  // comes alone
	Cursor      *CursorChange // likewise
	// Trust is checked by the leader, and does not go in the log. Every gateway and lane sets it.
	Trust *Trust
}

// GrowthOf returns that of one of Settled.
func (r *SubmitRequest) GrowthOf(i int) Growth {
	if i >= len(r.Grown) {
		return Growth{}
	}
	return r.Grown[i]
}

// Trust says whom a node has believed in making a request. The log does not check signatures, so a request that
// rests on the word of a removed node could spend anybody's funds.
type Trust struct {
	// Roster is the Revision of the node's roster. If the leader's is newer, the request is rpc.Outdated.
	Roster uint64
	// Vouchers are the gateways that have checked the signatures, or passed on witnesses. Unless all are on the list, the request is rpc.Invalid.
	Vouchers []string
}

// A Submission asks for a position, on the conditions that its prediction relied on.
type Submission struct {
	Attempt  Attempt
	Replaces Position // the void attempt that this one retries, or 0
	// Tag names the submission, so that later ones can follow it before it has been answered.
	Tag   uint64
	After []uint64 // the tags of submissions that must have a position already
	// Time and Ancestry, unless they are zero, must be those of the open block.
	Time     uint64
	Ancestry Ancestry
	// Independent means that each of its inputs must be a witness, or come from an entry that is settled.
	//
	// The lane's chain takes inputs from gateways' entries. If those could in turn wait for that chain, it
	// would cross the network twice at each, and so take longer to finish than to grow.
	Independent bool
	// Speculative means that its prediction ran on other values than its witnesses, or may have been for another block.
	// So it may be void even if it is exact.
	Speculative bool
	// Payer counts only if this becomes the transaction's first attempt. It stays out of the entry.
	Payer Payer
}

// MaxPending bounds a sender's attempts that are not yet settled.
const MaxPending = 1024

// ContractNonce is the nonce in the table of a contract, which may not send (EIP-3607).
const ContractNonce uint64 = math.MaxUint64

// A Lane names the node that predicts the transactions of hot keys. No outcome depends on it.
type Lane struct {
	Node string
	Term uint64 // grows whenever another node is named
}

// A Head is the end of the log.
type Head struct {
	Seq        uint64
	Position   Position
	Block      uint64   // the open block
	Time       uint64   // its time
	Ancestry   Ancestry // and its ancestry
	Sealed     Position // the last position of the block before it
	Placements int      // how many the log holds
	Hash       uint64   // of the last batch
	Tenure     uint64   // likewise
	Rules      uint8    // in force
	RulesFrom  Position // the first position under them
	Roster     uint64   // the Revision of the leader's roster. Only Latest sets it
}

// A CursorChange is applied in the order of its fields.
type CursorChange struct {
	ID           string
	Open, Remove bool
	Given        uint64 // it ends a lease that reaches no further
	Release      uint64 // a lease whose poll will give nothing more
	Break        uint64 // a lease to end if it has expired, and is not Finishing
	// Lease is taken, or renewed, unless another is held or all up to LeaseTo has been given.
	Lease, LeaseTo uint64
	Holder         string
	Finish         bool // makes that lease Finishing
}
