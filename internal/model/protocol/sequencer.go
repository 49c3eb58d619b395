package protocol

import (
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple SubmitRequest Submission LeaseRequest SubmitReply Admission LeaseReply Head Proposal Checkpoint

// Only the leader answers these; the others say rpc.NotLeader.
var (
	// Submit answers once the request is saved and applied. After any error but
	// NotLeader it may yet be applied. Sending it again is always safe.
	Submit = rpc.Define[SubmitRequest, SubmitReply](1, "Submit", gateway).Batched()
	// Latest returns a head that a quorum confirmed after the call arrived.
	Latest = rpc.Define[None, Head](2, "Latest", sequencer, relay, host, gateway, history, operator)
	// Orphans lists attempts that have stayed unsettled, or void without a retry.
	Orphans = rpc.Define[OrphansRequest, OrphansReply](3, "Orphans", gateway, operator)
	// Nonces reads senders' nonces from a state that holds all that was saved before the call.
	Nonces = rpc.Define[NoncesRequest, NoncesReply](4, "Nonces", gateway)
)

// A Head is the end of the log.
type Head struct {
	Seq        uint64
	Position   entry.Position
	Block      uint64         // the open block
	Time       uint64         // its time
	Ancestry   entry.Ancestry // and its ancestry
	Sealed     entry.Position // the last position of the block before it
	Placements int            // how many the log holds
	Hash       uint64         // of the last batch
	Rules      compat.Version // in force
	RulesFrom  entry.Position // the first position under them
}

// A SubmitRequest is applied in the order of its fields. An empty one says that the gateway lives.
type SubmitRequest struct {
	Gateway     string
	Code        [][]byte
	Settled     []entry.Settlement
	Leases      []LeaseRequest
	Submissions []Submission
	Move        *MoveRequest // comes alone, and not from a gateway
	Team        *TeamChange  // likewise
	Usage       *UsageReport // comes alone
}

// A Submission asks for a position.
type Submission struct {
	Attempt   entry.Attempt
	Replaces  entry.Position // the void attempt that this one retries, or 0
	Leased    bool           // predicted in order by a lease holder, so its leases do not stop it
	SpacingMs uint8          // how long an outcome takes to reach another group; 0 rules out TooSoon
}

// A LeaseRequest takes, renews or, with no time, ends a lease on keys.
type LeaseRequest struct {
	Keys   []entry.Key
	ForMs  uint32
	RestMs uint32 // how long after the lease ends nobody may lease the keys
	Steal  bool   // if others hold some, gather all at the first by name of those and this gateway
}

// A SubmitReply answers each lease request and submission, in order.
type SubmitReply struct {
	Head       Head
	WallMs     int64    // the leader's clock, which decides when the next block begins
	Gateways   []string // those heard from lately, sorted
	Leases     []LeaseReply
	Admissions []Admission
	Move       *MoveReply
	Team       *TeamChanged
}

// A LeaseReply says who holds the keys now.
type LeaseReply struct {
	Holder  string           // empty if they are resting or were released
	Writers []entry.Position // if granted: each key's last writer, or 0
}

// A Status is the sequencer's answer to a submission.
type Status uint8

const (
	Placed      Status = iota + 1 // it has a new position
	Duplicate                     // the same transaction already has one
	NonceUsed                     // the nonce has run, or another transaction holds it
	NonceGap                      // an earlier nonce has no live attempt
	Stale                         // a witness is older than the sequencer's memory
	UnknownCode                   // send the code of Missing along
	Leased                        // it writes a key that Holder has leased
	TooSoon                       // it would make a busy key wait for another group: send it again
	Spoiled                       // it was predicted on top of a submission that was turned down
	Full                          // the log takes no new transactions until it has room again
)

// ContractNonce is the Next of NonceUsed if the sender is a contract, which may not send (EIP-3607).
const ContractNonce uint64 = math.MaxUint64

// An Admission is a Status with its details.
type Admission struct {
	Status  Status
	Place   entry.Place   // Placed, Duplicate
	Exact   bool          // Placed: every witness is exact, so the attempt alone decides the outcome
	Next    uint64        // NonceUsed, NonceGap: the first nonce without a live attempt
	Missing []common.Hash // UnknownCode
	Holder  string        // Leased
	Keys    []entry.Key   // Leased: the keys in the way
}

// A Proposal is one record of the replicated log, before the rules are applied to it.
type Proposal struct {
	Rules    compat.Version // from this record on, unless newer ones are in force. It stays first: see RulesOf
	Derived  Checkpoint     // the leader's newest batch
	WallMs   int64          // the leader's clock, in Unix milliseconds
	Full     bool           // the leader wants no new transactions
	Requests []*SubmitRequest
}

// RulesOf returns the Rules of an encoded Proposal, even if the rest has a form that this binary does not know.
func RulesOf(proposal []byte) (compat.Version, error) {
	_, fields, err := msgp.ReadArrayHeaderBytes(proposal)
	if err != nil {
		return 0, err
	}
	rules, _, err := msgp.ReadUint8Bytes(fields)
	return compat.Version(rules), err
}

// A Checkpoint is a batch's Seq and Hash.
type Checkpoint struct {
	Seq, Hash uint64
}

// CheckNext returns an error unless a batch, whose Seq is the next, continues this log under rules that this binary knows.
func (h *Head) CheckNext(b *entry.Batch) error {
	if b.Parent != h.Hash {
		return fmt.Errorf("%w: batch %d has the hash %016x here, and %016x where the next comes from", entry.ErrFork, h.Seq, h.Hash, b.Parent)
	}
	if b.Rules != h.Rules {
		return compat.Rules.Check(b.Rules)
	}
	return nil
}

// A NoncesRequest names senders.
type NoncesRequest struct {
	Senders []common.Address
}

// A NoncesReply has, for each sender, the first nonce without any attempt in the log, even a void one.
type NoncesReply struct {
	Seq  uint64 // the end of that log
	Free []uint64
}

// An OrphansRequest asks for those of the gateway's senders that have waited a while.
type OrphansRequest struct {
	Gateway string // empty: any
	AgeMs   uint32
}

// An OrphansReply holds a page of attempts, in nonce order for each sender.
type OrphansReply struct {
	Entries []*entry.Entry
}
