package protocol

import (
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// A Refusal says that a submission will never execute.
type Refusal struct {
	Message string
	Gap     bool   // an earlier nonce is missing
	Next    uint64 // if so, which
	Retry   bool   // the same bytes may well be accepted later
	Used    bool   // the nonce is another transaction's, so no copy of this one can run
	Expired bool   // its deadline has passed, so no copy that came with that deadline can run

	// Counted is set by a quota, which counts its refusals. Withdraw that if the client is not given this one.
	Counted interface{ Withdraw() } `msg:"-"`
	// OfRun means that the quota refuses for what a run did, so that another run might pass.
	OfRun bool `msg:"-"`
	// OfPredictions means that there would be room but for the state that unfinished transactions are expected to add.
	OfPredictions bool `msg:"-"`
	// OfSpace means that a group's disks are full, and no quota is the cause.
	OfSpace bool `msg:"-"`
}

func (r *Refusal) Error() string { return r.Message }

// Postponed is what a quota answers in place of a refusal, if it may admit the transaction once others of the same client have ended.
var Postponed = &Refusal{Message: "too many of this client's transactions are unfinished: try again later", Retry: true}

// Withdrawn is for a copy that a Withdrawal has ended.
var Withdrawn = &Refusal{Message: "another gateway has refused a copy of this transaction: try again later", Retry: true}

// Withdraws reports whether a refusal is to end its client's copies at other gateways. It goes by the words, which are all that a forwarded one has.
//
// Two gateways could otherwise end each other's jobs: by turns, for copies that are withdrawn, or at once, for rivals that came to them in different orders.
func (r *Refusal) Withdraws() bool {
	return r.Message != Withdrawn.Message && !strings.HasPrefix(r.Message, underpriced)
}

// RefuseFull explains Full.
func RefuseFull() *Refusal {
	return &Refusal{Message: "the network takes no new transactions until it has room for them again", Retry: true}
}

// RefuseRevoked explains Revoked.
func RefuseRevoked() *Refusal {
	return &Refusal{Message: "the API key was revoked before this transaction was saved"}
}

// RefuseExpired explains TooLate, given the end of the log.
func RefuseExpired(head *Head) *Refusal {
	return &Refusal{Message: fmt.Sprintf("deadline passed: the log is at block %d, time %d", head.Block, head.Time), Expired: true}
}

// RefuseReplaced is for a transaction whose sender has offered more for another with its nonce.
func RefuseReplaced(by common.Hash) *Refusal {
	return &Refusal{Message: fmt.Sprintf("replaced: transaction %v has the same nonce and a higher price", by)}
}

const underpriced = "replacement transaction underpriced"

// RefuseUnderpriced begins with go-ethereum's words.
func RefuseUnderpriced(waiting common.Hash) *Refusal {
	return &Refusal{Message: fmt.Sprintf(underpriced+": transaction %v waits with the same nonce. Raise both the fee cap and the tip by 10%%", waiting)}
}

// RefuseUsedNonce explains NonceUsed in go-ethereum's words, which clients match on.
func RefuseUsedNonce(sender common.Address, nonce, next uint64) *Refusal {
	if next == ContractNonce {
		return &Refusal{Message: fmt.Sprintf("sender not an eoa: address %s", sender), Used: true}
	}
	return &Refusal{Message: fmt.Sprintf("nonce too low: address %s, tx: %d state: %d", sender, nonce, max(next, nonce+1)), Used: true}
}

// Copies asks a gateway what it knows of transactions that their clients may have sent there too.
var Copies = rpc.Define[CopiesRequest, CopiesReply](103, "Copies", gateway)

// A CopiesRequest names transactions, or else gaps. Release 4 reads only the Hashes.
type CopiesRequest struct {
	Hashes      []common.Hash
	Withdrawals []Withdrawal `msg:",omitempty"` // one for each of those, or none
	Gaps        []Gap        `msg:",omitempty"`
}

// A Withdrawal says that a client is about to be refused a transaction, so that the copies which it has sent elsewhere should not run. The zero value asks for nothing.
type Withdrawal struct {
	IsSet  bool
	Client string
	Retry  bool // as in the Refusal
}

// A Gap is a nonce that a client's later ones have waited for.
type Gap struct {
	Sender common.Address
	Nonce  uint64
	Client string
}

// A CopiesReply lists the transactions that the gateway may yet have run, and those that it has lately refused.
type CopiesReply struct {
	Held    []common.Hash
	Refused []common.Hash
	Ages    []time.Duration // how long ago each of those was last refused
	// MayFill says for each of the Gaps whether that nonce may be at this gateway, or on its way back to it. It is empty if the gateway can't tell.
	MayFill []bool `msg:",omitempty"`
}

//msgp:tuple Withdrawal Gap Bid BacklogNews LateArrival Resend Original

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
	Bids      []Bid
}

// A Bid tells of a transaction that waits for a nonce or a group, so that it replaces cheaper ones at other gateways.
type Bid struct {
	Hash        common.Hash
	Sender      common.Address
	Nonce       uint64
	FeeCap, Tip []byte // big-endian
	Value       []byte // likewise. It replaces nothing unless its sender has that
}

// Untried marks a bid whose gateway has yet to find out whether the transaction can run. The mark is a leading zero in Value, which release 4 reads past.
func (b Bid) Untried() Bid {
	b.Value = append([]byte{0}, b.Value...)
	return b
}

// IsTried reports whether a bid lacks that mark.
func (b *Bid) IsTried() bool { return len(b.Value) == 0 || b.Value[0] != 0 }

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

//msgp:tuple ForwardRequest ForwardReply ToldRefusal CoreWaitReply

var (
	// Forward has another gateway take a client's send. After an error the transaction may yet run.
	Forward = rpc.Define[ForwardRequest, ForwardReply](180, "Forward", gateway)
	// CoreWait asks a gateway whether it has cores for that. An error means that it is in no state to serve.
	CoreWait = rpc.Define[None, CoreWaitReply](181, "CoreWait", gateway)
)

// A ForwardRequest is all that a send is, once its gateway has counted the call and checked the key.
type ForwardRequest struct {
	Raw      []byte
	Client   string
	Key      APIKeyID
	Patience time.Duration // or 0 for no end
	RunBy    entry.Deadline
}

// A ForwardReply has an Outcome or a Refusal. Without either, the Patience has run out.
type ForwardReply struct {
	Sender  common.Address
	Place   entry.Place
	Outcome *entry.Outcome // final, and as much of it as a receipt needs
	IsNew   bool           // it had not run when the request came
	Refusal *ToldRefusal
	Saved   bool // only if the Patience has run out
}

// A ToldRefusal is as much of a Refusal as its client is told.
type ToldRefusal struct {
	Message                   string
	Next                      uint64
	Gap, Retry, Used, Expired bool
}

// Told leaves out what only the refusing gateway's quota needs.
func (r *Refusal) Told() *ToldRefusal {
	return &ToldRefusal{Message: r.Message, Next: r.Next, Gap: r.Gap, Retry: r.Retry, Used: r.Used, Expired: r.Expired}
}

// Refusal undoes Told.
func (r *ToldRefusal) Refusal() *Refusal {
	return &Refusal{Message: r.Message, Next: r.Next, Gap: r.Gap, Retry: r.Retry, Used: r.Used, Expired: r.Expired}
}

// A CoreWaitReply says how long a gateway's new transactions have lately waited for a core.
type CoreWaitReply struct{ Wait time.Duration }
