package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// FindActivity asks a history node for a page of some addresses' transactions.
// If the page would begin at a position that is not sealed yet, the answer is rpc.NotReady, and the writer seals early.
var FindActivity = rpc.Define[FindActivityRequest, FindActivityReply](148, "FindActivity", gateway, operator)

// A Relation says how a transaction must concern an address to be found.
type Relation uint8

const (
	// Touches means that the address sent the transaction, or that the transaction claimed one of the address's keys.
	// So it holds for every account in the transaction's calls but the precompiles, and for accounts that were only looked at, if only in the prediction.
	Touches Relation = iota
	// MovesTokens means that IsTransferOf holds for one of its logs.
	MovesTokens
	// MayCreate means that it claimed to write the address's code, and committed.
	MayCreate
)

// MostActivityAddresses bounds those of one request.
const MostActivityAddresses = 64

// A FindActivityRequest asks for the transactions from First to Last that have a relation to any of the addresses.
type FindActivityRequest struct {
	Addresses   []common.Address
	Relation    Relation
	First, Last entry.Position
	NewestFirst bool
	Limit       int    // of a page's transactions
	LastBlock   uint64 // one that the log has begun, and that does not end before Last
}

// Pass takes the positions up to p, in the order of the search, out of the request's range.
func (r *FindActivityRequest) Pass(p entry.Position) {
	if r.NewestFirst {
		r.Last = p - 1
	} else {
		r.First = p + 1
	}
}

// IsDone reports whether the range has no position left.
func (r *FindActivityRequest) IsDone() bool { return max(r.First, 1) > r.Last }

// A FindActivityReply covers at least one position, and may have no transaction.
type FindActivityReply struct {
	Transactions []Summary        // with their signed bytes
	Receipts     []*entry.Outcome // for each of those
	Through      entry.Position   // the last that was searched
	WorkMicros   int64
}

var (
	transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
	// These are ERC-1155's, whose first indexed field is the operator.
	multiTransferTopics = []common.Hash{
		crypto.Keccak256Hash([]byte("TransferSingle(address,address,address,uint256,uint256)")),
		crypto.Keccak256Hash([]byte("TransferBatch(address,address,address,uint256[],uint256[])")),
	}
)

// IsTransferOf reports whether a log says that tokens of ERC-20, ERC-721 or ERC-1155 have gone from an address, or to it.
func IsTransferOf(address common.Address, log *entry.Log) bool {
	var parties []common.Hash
	switch topics := log.Topics; {
	case len(topics) >= 3 && topics[0] == transferTopic:
		parties = topics[1:3]
	case len(topics) == 4 && slices.Contains(multiTransferTopics, topics[0]):
		parties = topics[2:]
	}
	return slices.Contains(parties, common.BytesToHash(address[:]))
}
