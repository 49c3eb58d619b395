package protocol

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple Trust SubmitReply Lane SenderNonces Head Proposal Checkpoint UpdatesRequest UpdatesReply Source Output
//msgp:vartuple SubmitFields SubmissionFields
//msgp:ignore Admission SubmitRequest Submission

// Only the leader answers these; the others say rpc.NotLeader.
var (
	// Submit answers once the request is saved and applied. After any error but
	// NotLeader it may yet be applied. Sending it again is always safe.
	Submit = rpc.Define[SubmitRequest, SubmitReply](1, "Submit", gateway, lane).Batched()
	// Latest returns a head that a quorum confirmed after the call arrived.
	Latest = rpc.Define[None, Head](2, "Latest", sequencer, relay, host, gateway, lane, forerunner, history, operator)
	// Orphans lists attempts that have stayed unsettled, or void without a retry.
	Orphans = rpc.Define[OrphansRequest, OrphansReply](3, "Orphans", gateway, operator)
	// Nonces reads senders' nonces from a state that holds all that was saved before the call.
	Nonces = rpc.Define[NoncesRequest, NoncesReply](4, "Nonces", gateway, lane).Batched()
	// PeekNonces is Nonces without the quorum's confirmation: quicker, but it may be out of date.
	PeekNonces = rpc.Define[NoncesRequest, NoncesReply](19, "PeekNonces", gateway, lane).Batched()
	// Updates waits a moment for the log's next writes. A follower answers too, if the request says so.
	Updates = rpc.Define[UpdatesRequest, UpdatesReply](5, "Updates", gateway, lane)
	// Outputs says at once what recent entries have left in some keys, as far as they are settled.
	Outputs = rpc.Define[OutputsRequest, OutputsReply](92, "Outputs", gateway, lane).Batched()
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
	Tenure     uint64         // likewise
	Rules      compat.Version // in force
	RulesFrom  entry.Position // the first position under them
	Roster     uint64         // the Revision of the leader's roster. Only Latest sets it
}

// A SubmitRequest is applied in the order of its fields. An empty one says that its node lives.
type SubmitRequest struct {
	Gateway     string // or lane
	LaneOnly    bool   // the node serves no clients
	Code        [][]byte
	Settled     []entry.Settlement
	Grown       []entry.Growth   // for each of Settled
	Misleading  []entry.Key      // whose writers have spoiled a prediction. They are passed on in updates
	Reserved    []entry.Key      // whose writers are to go to the lane for a moment. Likewise
	Delayed     []entry.Position // the node's entries whose outcomes it has asked hosts for. See Output
	Submissions []Submission
	Move        *MoveRequest   // comes alone, and not from a gateway
	Team        *TeamChange    // likewise
	Refusals    *RefusalReport // comes alone
	Credits     *CreditReport  // likewise
	Cursor      *CursorChange  // likewise
	// Trust is checked by the leader, and does not go in the log. Every gateway and lane sets it.
	Trust *Trust

	// Records from before version 4 lack the rest.

	WaitedMs uint32 // from the node's detector.Meter. The lane goes to a node that works fast
	// Packed stands for Settled, Grown and Submissions, once Pack has encoded them. The leader puts it in the log as it is.
	Packed []byte
	// IsCompressed says that Packed is compressed for its way to the leader, which expands it again.
	IsCompressed bool
	Division     uint64      // the Version that the node has
	Proposed     *Division   // by the named lane, with the Version that it is to replace
	Passed       []string    // lanes that have failed this gateway, so that it uses its own in their place
	Recalled     []entry.Key // whose writers are not to skip the lane for a moment. They are passed on in updates
}

// SubmitFields are those of a SubmitRequest, with their generated encoding.
type SubmitFields SubmitRequest

var submitTuple = packing.GrownTuple{Released: 15, Added: 7, Empty: "\x00\xc4\x00\xc2\x00\xc0\x90\x90"}

// Msgsize implements msgp.Sizer.
func (r *SubmitRequest) Msgsize() int { return (*SubmitFields)(r).Msgsize() }

// MarshalMsg implements msgp.Marshaler.
func (r *SubmitRequest) MarshalMsg(b []byte) ([]byte, error) {
	hasLaneNews := r.WaitedMs != 0 || r.Division != 0 || r.Proposed != nil || len(r.Passed)+len(r.Recalled) > 0
	return submitTuple.Append(b, (*SubmitFields)(r), hasLaneNews || len(r.Packed) > 0 || r.IsCompressed)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (r *SubmitRequest) UnmarshalMsg(b []byte) ([]byte, error) {
	r.WaitedMs, r.Packed, r.IsCompressed = 0, nil, false
	r.Division, r.Proposed, r.Passed, r.Recalled = 0, nil, nil, nil
	return submitTuple.Read(b, (*SubmitFields)(r))
}

// AllDelayed, among a request's Delayed, said that the node's process kept stopping. Only stored records have it: see compat.ReportedStops.
const AllDelayed = entry.Forever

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
	Attempt  entry.Attempt
	Replaces entry.Position // the void attempt that this one retries, or 0
	// Tag names the submission, so that later ones can follow it before it has been answered.
	Tag   uint64
	After []uint64 // the tags of submissions that must have a position already
	// Time and Ancestry, unless they are zero, must be those of the open block.
	Time     uint64
	Ancestry entry.Ancestry
	// NotBefore is a block that must have begun. The attempt, or one that follows it, may show that block's secrets in its claims.
	NotBefore uint64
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

	// Records from before version 4 lack the rest.

	// Deadline too counts only for the first attempt. So whoever has seen a saved transaction can't make it expire.
	Deadline entry.Deadline
	// Expires means that it is no prediction, and is to have a position only as an entry that is Expired.
	Expires bool
}

// SubmissionFields are those of a Submission, with their generated encoding.
type SubmissionFields Submission

var submissionTuple = packing.GrownTuple{Released: 10, Added: 2, Empty: "\x92\x00\x00\xc2"}

// Msgsize implements msgp.Sizer.
func (s *Submission) Msgsize() int { return (*SubmissionFields)(s).Msgsize() }

// MarshalMsg implements msgp.Marshaler.
func (s *Submission) MarshalMsg(b []byte) ([]byte, error) {
	return submissionTuple.Append(b, (*SubmissionFields)(s), s.Deadline.IsSet() || s.Expires)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (s *Submission) UnmarshalMsg(b []byte) ([]byte, error) {
	s.Deadline, s.Expires = entry.Deadline{}, false
	return submissionTuple.Read(b, (*SubmissionFields)(s))
}

// MaxPending bounds a sender's attempts that are not yet settled. One more is a NonceGap.
const MaxPending = 1024

// SenderKey stands for a sender in updates.
func SenderKey(sender common.Address) entry.Key { return entry.Key{Address: sender, Kind: entry.Logs} }

// TransactionKey stands for a transaction in updates. Each of its attempts is told as entry.Ordered.
func TransactionKey(hash common.Hash) entry.Key { return entry.Key{Kind: entry.Logs, Slot: hash} }

// NonceValue is the value of a SenderKey: the nonce after that of the sender's last attempt.
func NonceValue(next uint64) (value common.Hash) {
	binary.BigEndian.PutUint64(value[common.HashLength-8:], next)
	return value
}

// DelegatedValue is NonceValue for a sender that has delegated. See entry.Delegations.
func DelegatedValue(next uint64) common.Hash {
	value := NonceValue(next)
	value[delegatedByte] = 1
	return value
}

const delegatedByte = common.HashLength - 9

// HasDelegated tells a DelegatedValue from a NonceValue.
func HasDelegated(value common.Hash) bool { return value[delegatedByte] != 0 }

// NonceOf reverses NonceValue.
func NonceOf(value common.Hash) uint64 { return binary.BigEndian.Uint64(value[common.HashLength-8:]) }

// A Lane names the node that predicts the transactions of hot keys, but for those that the Division gives to others. No outcome depends on it.
type Lane struct {
	Node string
	Term uint64 // grows whenever another node is named
}

// A SubmitReply answers each submission, in order.
type SubmitReply struct {
	Head       Head
	WallMs     int64          // the leader's clock, which decides when the next block begins
	Floor      entry.Position // a witness from before this is Stale
	Lane       Lane
	Seed       entry.MixSeed // for predictions. So only gateways and lanes may get this reply
	Admissions Admissions
	Move       *MoveReply
	Team       *TeamChanged
	Cursor     *FilterCursor
	Division   *Division // nil if the request has named the one in force
}

// A Status is the sequencer's answer to a submission.
type Status uint8

const (
	Placed           Status = iota + 1 // it has a new position, or an earlier copy of this very submission got one
	Duplicate                          // another attempt at the same transaction has one
	NonceUsed                          // the nonce has run, or another transaction holds it
	NonceGap                           // an earlier nonce has no live attempt
	Stale                              // a witness is older than the sequencer's memory
	UnknownCode                        // send the code of Missing along
	OtherBlock                         // it was predicted for an earlier or a later block
	Spoiled                            // a submission that it was to follow has no position
	Inexact                            // only an exact attempt will do: the transaction has often been void or claims very many logs, or the log is crowded
	Dependent                          // it was to be independent, and an input comes from an entry that is not settled
	Full                               // the log takes no new transactions until it has room again
	Revoked                            // the transaction is not saved, and its Payer's key has been revoked
	BlockFull                          // the open block has no room for its logs or its bytes, or none for its Payer's
	OtherDelegations                   // predict it again, with the admission's Delegations
	NonceHeld                          // an unfinished transaction may use its sender's nonce by an authorization, or the nonce of one of its own authorizations
	TooLate                            // the transaction is not saved, and its Deadline has passed
	NotExpired                         // it Expires, but the transaction was saved with a deadline that has not passed, or with none
)

// ContractNonce is the Next of NonceUsed if the sender is a contract, which may not send (EIP-3607).
const ContractNonce uint64 = math.MaxUint64

// An Admission is a Status with its details.
type Admission struct {
	Status   Status
	Place    entry.Place      // Placed, Duplicate
	Writers  []entry.Position // Placed, Inexact: each claim's Writer; nil if none has one
	Inputs   []byte           // Placed: what some of those have left in their keys, by their settlements in the log. See entry.Unpack
	Previous entry.Position   // Placed: the entry's
	Next     uint64           // NonceUsed, NonceGap: the first nonce without a live attempt
	Missing  []common.Hash    // UnknownCode

	Delegations entry.Delegations // OtherDelegations
}

// A Proposal is one record of the replicated log, before the rules are applied to it. See ProposalEncoder.
type Proposal struct {
	Rules    compat.Version // from this record on, unless newer ones are in force. It stays first: see RulesOf
	Derived  Checkpoint     // the leader's newest batch
	WallMs   int64          // the leader's clock, in Unix milliseconds. It may jump either way
	Tenure   uint64         // for the batch
	Seed     entry.MixSeed  // which the leader has drawn. Under rules 2 it counts only if the log has none yet
	Full     bool           // the leader wants no new transactions
	Crowded  bool           // or only those whose attempts can't be void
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

// A NoncesReply has an element for each sender.
type NoncesReply struct {
	Seq    uint64 // the end of the log that it describes
	Nonces []SenderNonces
	// Ended counts each sender's transactions that are settled, and not void. A sequencer of version 2 leaves it out.
	Ended []uint64 `msg:",omitempty"`
}

// FirstUnended returns the first nonce of a sender that may yet change the state. Of a sequencer that does not say, the best guess is Next.
func (r *NoncesReply) FirstUnended(sender int) uint64 {
	if r.Ended == nil {
		return r.Nonces[sender].Next
	}
	return r.Ended[sender]
}

// SenderNonces says how far a sender has come.
type SenderNonces struct {
	Free uint64 // the first nonce without any attempt in the log, even a void one
	Next uint64 // the first nonce without a live attempt

	HasDelegated bool // see entry.Delegations
}

// An UpdatesRequest asks what has been written.
type UpdatesRequest struct {
	Seed       uint64 // for the keys' tags
	After      uint64 // the Seq of the last reply, from any sequencer. With 0, it asks for none of the past
	OfFollower bool   // the sequencer need not lead. The caller checks that it keeps up
}

// An UpdatesReply may skip updates.
type UpdatesReply struct {
	Updates []byte // see entry.Updates
	Seq     uint64 // of the last batch that the sequencer has applied
}

// An OutputsRequest names inputs of ordered entries.
type OutputsRequest struct {
	Sources []Source
}

// A Source is a key that an entry claims to write. With a SenderKey it asks only for the entry's verdict.
type Source struct {
	Position entry.Position
	Key      entry.Key
}

// An OutputsReply has an element for each source.
type OutputsReply struct {
	Outputs []Output
}

// An Output is taken from an entry's settlement.
type Output struct {
	Verdict  entry.Verdict // 0 unless the output is known
	Value    common.Hash
	Pending  bool // the entry is not settled yet, so it is worth asking again
	Delayed  bool // it is pending, and its finisher has asked hosts for its outcome
	Attended bool // it is pending, and the leader knows the node that is to settle it
	// SilentMs is how long the log has gone on without a request of that node.
	SilentMs int64
	// Instead, unless it is 0, is an earlier entry with the same output, since the entry that was asked for is void. The fields from Pending on are then of the earlier entry.
	Instead entry.Position
}

// An OrphansRequest asks for those of the gateway's senders that have waited a while.
type OrphansRequest struct {
	Gateway string // empty: any
	AgeMs   uint32
	// Known are, in order, the attempts that the gateway is dealing with already, so they need not be listed. A sequencer of version 2 lists them all the same.
	Known []entry.Position `msg:",omitempty"`
}

// An OrphansReply holds a page of attempts, in nonce order for each sender.
type OrphansReply struct {
	Entries []*entry.Entry
	// Void has the positions of those that are settled as void. Their outcomes may have been pruned.
	Void []entry.Position
}

// GrowthOf returns that of one of Settled.
func (r *SubmitRequest) GrowthOf(i int) entry.Growth {
	if i >= len(r.Grown) {
		return entry.Growth{}
	}
	return r.Grown[i]
}

// Pieces cuts a request into ones that the sequencer takes, whatever its size. Applied in
// order they do what the whole would.
func (r *SubmitRequest) Pieces() []*SubmitRequest {
	if r.Msgsize() <= limits.PieceBytes || r.Move != nil {
		return []*SubmitRequest{r}
	}
	var pieces []*SubmitRequest
	filled := 0
	pieceFor := func(bytes int) *SubmitRequest {
		if filled += bytes; pieces == nil || filled > limits.PieceBytes {
			pieces, filled = append(pieces, &SubmitRequest{Gateway: r.Gateway, LaneOnly: r.LaneOnly, Trust: r.Trust}), bytes
		}
		return pieces[len(pieces)-1]
	}
	for _, code := range r.Code {
		p := pieceFor(len(code))
		p.Code = append(p.Code, code)
	}
	for i, settlement := range r.Settled {
		growth := r.GrowthOf(i)
		p := pieceFor(settlement.Msgsize() + growth.Msgsize())
		p.Settled, p.Grown = append(p.Settled, settlement), append(p.Grown, growth)
	}
	for _, position := range r.Delayed {
		p := pieceFor(msgp.Uint64Size)
		p.Delayed = append(p.Delayed, position)
	}
	for _, key := range r.Misleading {
		p := pieceFor(key.Msgsize())
		p.Misleading = append(p.Misleading, key)
	}
	for _, key := range r.Reserved {
		p := pieceFor(key.Msgsize())
		p.Reserved = append(p.Reserved, key)
	}
	for _, key := range r.Recalled {
		p := pieceFor(key.Msgsize())
		p.Recalled = append(p.Recalled, key)
	}
	for _, submission := range r.Submissions {
		p := pieceFor(submission.Msgsize())
		p.Submissions = append(p.Submissions, submission)
	}
	last := pieceFor(0)
	last.Division, last.Proposed, last.Passed = r.Division, r.Proposed, r.Passed
	return pieces
}
