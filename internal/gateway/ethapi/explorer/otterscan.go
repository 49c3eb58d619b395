package explorer

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/ethapi/traces"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// These are the methods that Otterscan needs. Where anvil's differ from Erigon's, they follow Erigon, for which Otterscan was written.
type (
	ots    struct{ traces.Replayer }
	erigon struct{ *ethapi.Backend }
)

// A pageSize is a count of transactions, from 1 to mostPageSize.
type pageSize int

const mostPageSize = 255

// UnmarshalJSON implements json.Unmarshaler.
func (s *pageSize) UnmarshalJSON(data []byte) error {
	var n ethapi.Count
	if err := n.UnmarshalJSON(data); err != nil || n < 1 || n > mostPageSize {
		return fmt.Errorf("a page has from 1 to %d transactions", mostPageSize)
	}
	*s = pageSize(n)
	return nil
}

func (e erigon) GetHeaderByNumber(ctx context.Context, r ethapi.LooseRef) (*ethapi.Header, error) {
	return (ethapi.Eth{Backend: e.Backend}).GetHeaderByNumber(ctx, r.BlockRef)
}

func (ots) GetApiLevel() int { return 8 }

func (o ots) HasCode(ctx context.Context, address common.Address, r *ethapi.LooseRef) (bool, error) {
	code, err := (ethapi.Eth{Backend: o.Backend}).GetCode(ctx, address, new(ethapi.OrZero(r).BlockRef))
	return len(code) > 0, err
}

type otsBlock struct {
	ethapi.Block
	Transactions     []*ethapi.Transaction `json:"transactions,omitzero"`
	TransactionCount int                   `json:"transactionCount"`
}

func newOtsBlock(b *chain.Block) otsBlock {
	return otsBlock{Block: *ethapi.NewBlock(b, nil), TransactionCount: len(b.Transactions)}
}

type blockDetails struct {
	Block    otsBlock `json:"block"`
	Issuance struct {
		BlockReward hexutil.Uint64 `json:"blockReward"`
		UncleReward hexutil.Uint64 `json:"uncleReward"`
		Issuance    hexutil.Uint64 `json:"issuance"`
	} `json:"issuance"`
	TotalFees hexutil.Uint64 `json:"totalFees"`
}

func (o ots) GetBlockDetails(ctx context.Context, r ethapi.LooseRef) (*blockDetails, error) {
	found, err := o.FindBlock(ctx, r.BlockRef)
	if found == nil {
		return nil, err
	}
	return &blockDetails{Block: newOtsBlock(found)}, nil
}

func (o ots) GetBlockDetailsByHash(ctx context.Context, hash common.Hash) (*blockDetails, error) {
	return o.GetBlockDetails(ctx, ethapi.LooseRef{BlockRef: ethapi.HashRef(hash)})
}

type blockPage struct {
	Block    otsBlock         `json:"fullblock"`
	Receipts []ethapi.Receipt `json:"receipts"`
}

// selectorBytes is all that a block's page has of a transaction's input.
const selectorBytes = 4

// GetBlockTransactions returns a page of a block's, in order. Page 0 has the block's last transactions.
func (o ots) GetBlockTransactions(ctx context.Context, r ethapi.LooseRef, number ethapi.Count, size pageSize) (*blockPage, error) {
	found, err := o.FindBlock(ctx, r.BlockRef)
	if found == nil {
		return nil, err
	}
	all := len(found.Transactions)
	end := max(all-int(min(number, ethapi.Count(all)))*int(size), 0)
	page := &blockPage{newOtsBlock(found), []ethapi.Receipt{}}
	page.Block.Transactions = []*ethapi.Transaction{}
	for part := range slices.Chunk(found.Transactions[max(end-int(size), 0):end], ethapi.PartTransactions) {
		if part, err = o.Chain.WithRaw(ctx, part); err != nil {
			return nil, err
		}
		for i := range part {
			tx, err := ethapi.NewTransaction(part[i].Raw, part[i].Sender, &part[i].Place)
			if err = cmp.Or(err, share.Reserve(ctx, bareTransactionBytes+ethapi.BareReceiptBytes+2*len(part[i].Raw))); err != nil {
				return nil, err
			}
			tx.Input = tx.Input[:min(len(tx.Input), selectorBytes)]
			page.Block.Transactions = append(page.Block.Transactions, tx)
		}
		receipts, err := o.ReceiptsOf(ctx, part)
		if err != nil {
			return nil, err
		}
		page.Receipts = append(page.Receipts, receipts...)
	}
	return page, nil
}

func (o ots) GetTransactionBySenderAndNonce(ctx context.Context, sender common.Address, nonce ethapi.Count) (*common.Hash, error) {
	head, err := o.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	found, err := o.Chain.SentWith(ctx, head, sender, uint64(nonce))
	if found == nil {
		return nil, err
	}
	return &found.Hash, nil
}

// TraceTransaction returns a transaction's frames in the order in which they began.
func (o ots) TraceTransaction(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return o.ListFrames(ctx, calltrace.Otterscan, hash)
}

type internalOperation struct {
	Type  int            `json:"type"`
	From  common.Address `json:"from"`
	To    common.Address `json:"to"`
	Value *hexutil.Big   `json:"value"`
}

// GetInternalOperations lists the payments, creations and self-destructions that contracts have made in a transaction.
// Unlike Erigon and anvil it leaves out what was reverted, which Otterscan would show as a payment.
func (o ots) GetInternalOperations(ctx context.Context, hash common.Hash) ([]internalOperation, error) {
	frames, err := o.FindFrames(ctx, hash, calltrace.IsOperation)
	operations := []internalOperation{}
	for _, f := range frames {
		operations = append(operations, internalOperation{calltrace.OperationType(f), f.From, f.To, (*hexutil.Big)(f.Value)})
	}
	return operations, err
}

// GetTransactionError returns the bytes with which a transaction has reverted, if any.
func (o ots) GetTransactionError(ctx context.Context, hash common.Hash) (hexutil.Bytes, error) {
	found, err := o.FindReceipt(ctx, hash)
	if found == nil {
		return nil, cmp.Or(err, ethapi.ErrNoTransaction)
	}
	if found.Outcome.Verdict == entry.Committed || !found.MayHaveReverted() {
		return nil, nil
	}
	return found.Outcome.Output, nil
}

type creation struct {
	Hash    common.Hash    `json:"hash"`
	Creator common.Address `json:"creator"`
}

// GetContractCreator returns nil for an address that has no contract, or has had it since the genesis.
func (o ots) GetContractCreator(ctx context.Context, address common.Address) (*creation, error) {
	code, err := (ethapi.Eth{Backend: o.Backend}).GetCode(ctx, address, nil)
	if _, isDelegation := types.ParseDelegation(code); len(code) == 0 || isDelegation {
		return nil, err
	}
	head, err := o.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	// Any number of creations may have been undone before the real one. Only those that raced with it come later.
	for search := searchAll(head, protocol.MayCreate, address, 1); !search.IsDone(); {
		page, err := o.Chain.Activity(ctx, search)
		if err != nil {
			return nil, err
		}
		for _, candidate := range page.Transactions {
			frames, err := o.FindFrames(ctx, candidate.Hash, func(f *calltrace.Frame) bool { return f.IsCreation() && f.To == address && !f.IsUndone })
			if err != nil {
				return nil, err
			}
			if len(frames) > 0 {
				return &creation{candidate.Hash, frames[0].From}, nil
			}
		}
	}
	return nil, nil
}
