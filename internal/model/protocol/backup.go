package protocol

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// The leader answers these, for a backup that can't read its ledger from history. See package ledger.
var (
	// ExportLedger gives all that a ledger needs, but for the table.
	ExportLedger = rpc.Define[None, LedgerExport](57, "ExportLedger", operator)
	// ExportTable gives a page of the table of nonces and code.
	ExportTable = rpc.Define[TableRequest, TablePage](58, "ExportTable", operator)
)

// SealThrough asks a history node not to wait for a full segment once it has this block. It answers at once.
var SealThrough = rpc.Define[BlockRequest, None](147, "SealThrough", operator)

// A LedgerExport is the sequencers' state at a head, which may be in the middle of a block.
type LedgerExport struct {
	Head       Head
	Pending    []PendingAttempt // each sender's in the order of their nonces
	Placements []entry.Placement
	Moves      []MoveState
}

// A PendingAttempt is the latest attempt at a nonce that the table does not count yet.
type PendingAttempt struct {
	Entry   *entry.Entry
	Verdict entry.Verdict // 0 until it is settled
}

// A TableRequest asks for the keys from one on.
type TableRequest struct {
	From common.Hash
}

// A TablePage is as of some moment in a block.
type TablePage struct {
	Block  uint64
	Nonces []AccountNonce
	Code   []common.Hash
	More   bool
	Next   common.Hash // where the next page begins
}

// An AccountNonce is an account's first nonce that is not settled, or ContractNonce.
type AccountNonce struct {
	Address      common.Address
	Nonce        uint64
	HasDelegated bool // see entry.Delegations
}
