package protocol

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple ForwardRequest ForwardReply

// Forward has the gateway that holds a lease carry a transaction to its end. It answers then, however long that takes.
var Forward = rpc.Define[ForwardRequest, ForwardReply](90, "Forward", gateway)

// A ForwardRequest holds a transaction whose signature has been checked.
type ForwardRequest struct {
	Hash     common.Hash
	Sender   common.Address
	Raw      []byte
	Client   string         // who sent it, for fair shares
	Key      entry.Key      // the leased key that it comes for
	Replaces entry.Position // its void attempt, if any
	Backlog  bool           // it has waited long, and gives way to new transactions
	InTurn   bool           // its nonce was seen to be the sender's next

	// Of a run on the caller's values, if it has made one:
	Keys       entry.Claims // in the order of their use; an AsOf of 0 is no witness
	Failed     bool
	CostMicros uint32
}

// A ForwardReply has an outcome, a refusal or another holder. With none of them, the transaction may yet run.
type ForwardReply struct {
	Place   entry.Place
	Outcome *entry.Outcome
	Refusal *Refusal
	// Holder is where the transaction has to go instead, for the sake of Key.
	Holder    string
	Key       entry.Key
	Replaces  entry.Position
	Ambiguous bool // a submission of it went unanswered, and may yet be applied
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
