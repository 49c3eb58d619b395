package protocol

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// A Refusal says that a submission will never execute.
type Refusal struct {
	Message string
	Gap     bool   // an earlier nonce is missing
	Next    uint64 // if so, which
	Retry   bool   // the same bytes may well be accepted later
	Used    bool   // the nonce is another transaction's, so no copy of this one can run

	// Counted is set by a quota, which counts its refusals. Withdraw that if the client is not given this one.
	Counted interface{ Withdraw() } `msg:"-"`
	// OfRun means that the quota refuses for what a run did, so that another run might pass.
	OfRun bool `msg:"-"`
	// OfPredictions means that there would be room but for the state that unfinished transactions are expected to add.
	OfPredictions bool `msg:"-"`
}

func (r *Refusal) Error() string { return r.Message }

// Postponed is what a quota answers in place of a refusal, if it may admit the transaction once others of the same client have ended.
var Postponed = &Refusal{Message: "too many of this client's transactions are unfinished: try again later", Retry: true}

// RefuseFull explains Full.
func RefuseFull() *Refusal {
	return &Refusal{Message: "the network takes no new transactions until it has room for them again", Retry: true}
}

// RefuseRevoked explains Revoked.
func RefuseRevoked() *Refusal {
	return &Refusal{Message: "the API key was revoked before this transaction was saved"}
}

// RefuseUsedNonce explains NonceUsed in go-ethereum's words, which clients match on.
func RefuseUsedNonce(sender common.Address, nonce, next uint64) *Refusal {
	if next == ContractNonce {
		return &Refusal{Message: fmt.Sprintf("sender not an eoa: address %s", sender), Used: true}
	}
	return &Refusal{Message: fmt.Sprintf("nonce too low: address %s, tx: %d state: %d", sender, nonce, max(next, nonce+1)), Used: true}
}
