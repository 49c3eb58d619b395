package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple OfferRequest Offered RunSummary Skips SteadyWrites ReportRequest Taken Finished Returned CodeRef Addition

var (
	// Offer gives a lane transactions to predict. It is answered at once. After an error they may yet run.
	Offer = rpc.Define[OfferRequest, None](90, "Offer", gateway).Batched()
	// ReportOffers tells a gateway what has become of its offers. It is not sent again.
	ReportOffers = rpc.Define[ReportRequest, None](91, "ReportOffers", gateway, lane).Batched()
)

// An OfferRequest holds as many transactions as its gateway has credit for.
type OfferRequest struct {
	Gateway string
	Offers  []Offered
}

// Offered is a transaction whose signature has been checked, and whose keys have been found and fetched.
type Offered struct {
	Ticket uint64 // names this offer in reports
	Hash   common.Hash
	Sender common.Address
	Raw    []byte
	Keys   entry.Claims // in the order in which the gateway's run used them
	Newer  []NewerValue // of those that are not hot
	Run    RunSummary
	Skips  Skips // of its shape, since the pool's last such offer
	// Elsewhere has the Skips that the pool has told other lanes of since its last offer to this one.
	Elsewhere []SteadyWrites

	Delegations entry.Delegations // as that run assumed
	Verified    []byte            // the signatures and proofs that the run has checked: see evm.Remember

	Client    string // who sent it, for fair shares
	Flow      uint64 // which of that client's queues it is in
	AgeMicros int64  // since it came to the gateway
	Term      uint64 // of the Lane, as its gateway knew it. Once that has passed, the gateway offers it anew
	Loop      uint8  // of its Seat
	Division  uint64 // the Version that has given its family that seat, or 0 if it is there for another reason

	Next      uint64         // the sender's first nonce without an attempt, as far as the gateway knows
	Replaces  entry.Position // its void attempt, if any
	Insists   bool           // its nonce seemed to be taken, but the leader has said that it is free
	Exact     bool           // the sequencer takes only an exact attempt
	Heavy     bool           // its run needs more than the usual budget of gas
	Outlasted uint8          // see Returned

	// Admitted, unless it is nil, is the most that its quota lets its first attempt add.
	Admitted *Addition
	Payer    Payer          // for its submissions
	Deadline entry.Deadline // likewise

	// Stays means that it is for its gateway's own lane, only because it follows its sender's nonce before.
	Stays bool
}

// A NewerValue is what a key has been given since its witness. The lane has heard that too, but its cache may have forgotten it.
type NewerValue struct {
	Key   uint32 // an index into Keys
	Value common.Hash
	AsOf  entry.Position
}

// A RunSummary is the rest of a gateway's run. By that the lane learns whether such runs' claims would have been right.
// It is zero if the run has made a wrong guess.
type RunSummary struct {
	Succeeded bool
	Gas       uint64
	Logs      uint32
	Shape     uint64 // see predict.Run.Shape. It is 0 if the call could not skip the lane anyway
	// Block and Time are those that the run has read, or 0.
	Block, Time uint64
	// Inputs has the Fingerprint of the value that it took for each key, which may be newer than the key's witness.
	Inputs []byte
}

// Skips counts the calls on hot keys that a pool has submitted without the lane, and its attempts of their shape that were void.
type Skips struct{ Calls, Voids uint32 }

// SteadyWrites counts the calls that have written a contract without the lane.
type SteadyWrites struct {
	Contract common.Address
	Calls    uint32
}

// Fingerprint returns a byte that usually differs between two values.
func Fingerprint(value *common.Hash) byte { return byte(xxhash.Sum64(value[:])) }

// A ticket's low repeatBits count how often its offer has been repeated. The rest names the offer.
const repeatBits = 16

// NextTicket returns the ticket for the offer after another.
func NextTicket(ticket uint64) uint64 { return ticket + 1<<repeatBits }

// RepeatTicket returns the ticket with which an offer is made again.
func RepeatTicket(ticket uint64) uint64 {
	const repeats = 1<<repeatBits - 1
	return ticket&^repeats | (ticket+1)&repeats
}

// IsSameOffer reports whether one ticket's offer repeats the other's.
func IsSameOffer(a, b uint64) bool { return a>>repeatBits == b>>repeatBits }

// An Addition is as much of a run as decides whether a quota admits it. Gas does not: it is owed afterwards.
type Addition struct {
	StateBytes int64
	Deploys    bool
}

// AnyBytes is more state than a transaction can add.
const AnyBytes = 1 << 40

// AdditionOf counts what a run clears only against what it adds.
func AdditionOf(g entry.Growth) Addition { return Addition{max(g.Bytes(), 0), len(g.Created) > 0} }

// Covers reports whether a is at least as much as another.
func (a Addition) Covers(other Addition) bool {
	return a.StateBytes >= other.StateBytes && (a.Deploys || !other.Deploys)
}

// A ReportRequest has news of one gateway's offers.
type ReportRequest struct {
	Lane     string // whose news it is
	Taken    []Taken
	Finished []Finished
	Returned []Returned
}

// Taken says that an offer is not in the lane's queue, and so holds no credit any more.
type Taken struct {
	Ticket uint64
	// WaitMicros is how much later it could have been sent. It is 0 if the offer has only been set aside.
	WaitMicros uint32
}

// Finished has the final outcome of an offer, as far as its receipt needs it. Its attempt was submitted after the offer was first made.
type Finished struct {
	Ticket   uint64
	Place    entry.Place
	Outcome  *entry.Outcome
	Voids    uint8
	IsSteady bool // calls of its Shape may skip the lane
	// How long the last attempt waited for the lane's core, outside the log, for its position, and for its outcome.
	QueueMicros, HoldMicros, OrderMicros, ExecuteMicros uint32
}

// A Reason says why a lane has returned a transaction.
type Reason uint8

const (
	TryAgain      Reason = iota // nothing is wrong with the transaction
	NonceTaken                  // it, or a rival, seems to have an attempt already
	NonceOffered                // it, or a rival, is at the lane already
	NonceEarly                  // the nonce before it has not come
	GroupAbsent                 // it needs a group that is suspected to be down
	OverBudget                  // it is heavy, and was not offered as such
	CodeMissing                 // the log lacks some of its code
	KeysMove                    // it has held up the lane for too long
	LogFull                     // the log takes no new transactions
	NotAdmitted                 // its run adds more than was Admitted
	KeyRevoked                  // the log has turned it down as Revoked
	NextBlock                   // the log has turned it down as BlockFull
	AuthorityHeld               // the log has turned it down as NonceHeld
	Contended                   // it Stays, but others write its keys
)

// Returned says that the lane will make no further attempt at an offer.
type Returned struct {
	Ticket      uint64
	Reason      Reason
	Replaces    entry.Position // its last void attempt, if any
	Ambiguous   bool           // a submission of it went unanswered, and may yet be applied
	Code        []CodeRef      // for CodeMissing
	Needs       Addition       // for NotAdmitted
	Absent      common.Address // for GroupAbsent: one of that group's
	HearsNoHost bool           // likewise: no other group has lately answered the lane either
	// Outlasted counts its reservations that were too short. It comes back with the next offer, or a
	// transaction that is returned now and then would never get a long one.
	Outlasted uint8
}

// A CodeRef names a contract's code.
type CodeRef struct {
	Address common.Address
	Hash    common.Hash
}

//msgp:tuple Division LaneShare Seat Census LoopReport Call

// ReportCensus gives the named lane what it needs to divide the calls. It is not sent again.
var ReportCensus = rpc.Define[Census, None](160, "ReportCensus", lane)

const (
	// MostLoops bounds the serial loops of a lane node.
	MostLoops = 4
	// MostFamilies bounds the shares of a Division.
	MostFamilies = 255
)

// A Family is the calls that begin in one function, of any contract.
type Family uint32

// FamilyOf takes a transaction's calldata.
func FamilyOf(data []byte) Family {
	var selector [4]byte
	copy(selector[:], data)
	return Family(binary.BigEndian.Uint32(selector[:]))
}

// A Seat is one serial loop of one lane.
type Seat struct {
	Node string
	Loop uint8
}

// A LaneShare gives a family to a seat.
type LaneShare struct {
	Family Family
	Seat   Seat
	// IsLight means that its calls write no key that a prediction follows. So any seat can take them, and they stay with their sender's other calls.
	IsLight bool
	// IsMoving means that its last seat may still have attempts. Gateways keep its offers until then.
	IsMoving bool
}

// A Division says which seat predicts each family. The named lane proposes it, and the sequencers name it. No outcome depends on it.
//
// It never changes once it has been sent.
type Division struct {
	Version uint64      // the Seq of the batch that made it, or 0 before any
	Lanes   []string    // the lane nodes that may have shares, in order
	Shares  []LaneShare // in the order of their families
}

// ShareOf returns a family's share. One that is not listed belongs to the first loop of the named lane.
func (d *Division) ShareOf(family Family, named Lane) LaneShare {
	i, isListed := slices.BinarySearchFunc(d.Shares, family, func(s LaneShare, f Family) int { return cmp.Compare(s.Family, f) })
	if isListed {
		return d.Shares[i]
	}
	return LaneShare{Family: family, Seat: Seat{Node: named.Node}}
}

// IsMoving reports whether any family is.
func (d *Division) IsMoving() bool {
	return slices.ContainsFunc(d.Shares, func(s LaneShare) bool { return s.IsMoving })
}

// A Census is what one lane node has been offered since its last.
type Census struct {
	Lane  string
	Lost  uint8 // a detector.Loss
	Loops []LoopReport
	Calls []Call
	// Keys has the keys of those calls, one call's after another. See package division.
	Keys []uint64
	// Loose has the contracts whose keys were left out, since no prediction there follows their values.
	Loose []uint32
}

// A LoopReport is the state of one seat.
type LoopReport struct {
	Strain   int32  // how often it has found a long queue since the last census, less how often it has not
	Division uint64 // the Version that it knows
	Leaving  int32  // its unfinished attempts of the families that are moving away under that Version
}

// A Call is one offer in a Census.
type Call struct {
	Family  Family
	Sender  uint32 // a hash
	Load    uint16 // about the µs that it costs its node
	Keys    uint16 // how many of the census's are its own
	IsLight bool   // see LaneShare
	IsEarly bool   // its gateway had not heard that the nonce before it is placed
}
