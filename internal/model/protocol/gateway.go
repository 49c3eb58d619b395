package protocol

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple Transaction HandOverReply Candidate PlaceRequest PlaceReply Placing

// Gateways answer these, to one another.
var (
	// HandOver gives a transaction to its sender's home gateway, and returns its
	// fate or, after some seconds, what is known so far.
	HandOver = rpc.Define[Transaction, HandOverReply](90, "HandOver", gateway)
	// Place has a lease holder predict and submit one sender's next transactions.
	Place = rpc.Define[PlaceRequest, PlaceReply](91, "Place", gateway)
)

// A Transaction has been checked by the gateway that sends it.
type Transaction struct {
	Hash   common.Hash
	Sender common.Address
	Raw    []byte
}

// A HandOverReply has an outcome, a refusal, or neither.
type HandOverReply struct {
	Saved   bool
	Place   entry.Place
	Outcome *entry.Outcome
	Refusal *Refusal
}

// A Refusal says that a submission will never execute.
type Refusal struct {
	Message string
	Gap     bool   // an earlier nonce is missing
	Next    uint64 // if so, which
	Retry   bool   // the same bytes may well be accepted later
	Used    bool   // the nonce is another transaction's, so no copy of this one can run
}

func (r *Refusal) Error() string { return r.Message }

// RefuseFull explains Full.
func RefuseFull() *Refusal {
	return &Refusal{Message: "the network takes no new transactions until it has room for them again", Retry: true}
}

// RefuseUsedNonce explains NonceUsed in go-ethereum's words, which clients match on.
func RefuseUsedNonce(sender common.Address, nonce, next uint64) *Refusal {
	if next == ContractNonce {
		return &Refusal{Message: fmt.Sprintf("sender not an eoa: address %s", sender), Used: true}
	}
	return &Refusal{Message: fmt.Sprintf("nonce too low: address %s, tx: %d state: %d", sender, nonce, max(next, nonce+1)), Used: true}
}

// A Candidate is a transaction that is ready for an attempt.
type Candidate struct {
	Transaction Transaction
	Replaces    entry.Position // its void attempt, if any
	Voids       int            // how many of its attempts were mispredicted
	Alone       []uint64       // digests of the claims that it seemed to need, predicted alone
}

// A PlaceRequest holds consecutive nonces of one sender.
type PlaceRequest struct {
	Key        entry.Key // the leased key that they come for
	Candidates []Candidate
	After      []Want // keys that the sender's earlier attempts write
	Late       bool   // they are backlog, and give way to those on time
}

// A PlaceReply answers the first of the candidates, or none.
type PlaceReply struct {
	Placings []Placing
	Ended    bool // the gateway does not hold that lease
	Doubt    bool // a submission went unanswered, and may yet be applied
}

// A Placing is an attempt's claims with the sequencer's answer.
type Placing struct {
	Claims    entry.Claims
	Admission Admission
}
