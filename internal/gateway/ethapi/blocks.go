package ethapi

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A header is a types.Header with its hash and its last position. Its fields that are always zero are not copied.
type header struct {
	Number       hexutil.Uint64 `json:"number"`
	Hash         common.Hash    `json:"hash"`
	ParentHash   common.Hash    `json:"parentHash"`
	Timestamp    hexutil.Uint64 `json:"timestamp"`
	LastPosition hexutil.Uint64 `json:"lastPosition"`
	GasUsed      hexutil.Uint64 `json:"gasUsed"`
	GasLimit     hexutil.Uint64 `json:"gasLimit"`
	LogsBloom    types.Bloom    `json:"logsBloom"`

	TransactionsRoot common.Hash `json:"transactionsRoot"`
	ReceiptsRoot     common.Hash `json:"receiptsRoot"`
	StateRoot        common.Hash `json:"stateRoot"`
	UnclesHash       common.Hash `json:"sha3Uncles"`
	WithdrawalsRoot  common.Hash `json:"withdrawalsRoot"`
	RequestsHash     common.Hash `json:"requestsHash"`
	BeaconRoot       common.Hash `json:"parentBeaconBlockRoot"`

	Miner         common.Address   `json:"miner"`
	MixHash       common.Hash      `json:"mixHash"`
	Nonce         types.BlockNonce `json:"nonce"`
	ExtraData     hexutil.Bytes    `json:"extraData"`
	Difficulty    hexutil.Uint64   `json:"difficulty"`
	BaseFee       hexutil.Uint64   `json:"baseFeePerGas"`
	BlobGasUsed   hexutil.Uint64   `json:"blobGasUsed"`
	ExcessBlobGas hexutil.Uint64   `json:"excessBlobGas"`
}

type block struct {
	header
	Transactions    []any          `json:"transactions"` // hashes, or *transaction
	Uncles          [0]common.Hash `json:"uncles"`
	Withdrawals     [0]struct{}    `json:"withdrawals"`
	TotalGasUsed    hexutil.Uint64 `json:"totalGasUsed"` // the header's gasUsed is fixed at zero
	Size            hexutil.Uint64 `json:"size"`
	TotalDifficulty hexutil.Uint64 `json:"totalDifficulty"`
}

func newHeader(b *chain.Span) header { return headerOf(b.Ancestry.Header(), b.Ancestry.Hash(), b.Last) }

func headerOf(h *types.Header, hash common.Hash, last entry.Position) header {
	return header{
		Number: hexutil.Uint64(h.Number.Uint64()), Hash: hash, ParentHash: h.ParentHash, Timestamp: hexutil.Uint64(h.Time),
		LastPosition: hexutil.Uint64(last), GasLimit: hexutil.Uint64(h.GasLimit),
		TransactionsRoot: h.TxHash, ReceiptsRoot: h.ReceiptHash, UnclesHash: h.UncleHash,
		WithdrawalsRoot: *h.WithdrawalsHash, RequestsHash: *h.RequestsHash,
	}
}

// smallBlock is how many transactions a reply may hold without counting as large.
const smallBlock = 16

// block returns the block that r names, or nil; if full, with the signed bytes.
func (b *backend) block(ctx context.Context, r blockRef, full bool) (*chain.Block, error) {
	head, number, err := b.number(ctx, r)
	if err != nil {
		return nil, err
	}
	found, err := b.chain.Block(ctx, head, number)
	if found == nil || !full || found.First > found.Last { // system transactions always have theirs
		return found, err
	}
	found, err = b.chain.FullBlock(ctx, head, number)
	if err == nil && len(found.Transactions) > smallBlock {
		err = b.awaitRoom(ctx)
	}
	if err != nil {
		return nil, err
	}
	return found, nil
}

func (e eth) BlockNumber(ctx context.Context) (hexutil.Uint64, error) {
	head, err := e.chain.Head(ctx)
	return hexutil.Uint64(head.Number()), err
}

func (e eth) GetBlockByNumber(ctx context.Context, r blockRef, full *bool) (*block, error) {
	withBodies := full != nil && *full
	found, err := e.block(ctx, r, withBodies)
	if found == nil {
		return nil, err
	}
	reply := &block{header: newHeader(&found.Span), TotalGasUsed: hexutil.Uint64(found.GasUsed), Transactions: make([]any, len(found.Transactions))}
	for i := range found.Transactions {
		if tx := &found.Transactions[i]; !withBodies {
			reply.Transactions[i] = &tx.Hash
		} else if reply.Transactions[i], err = newTransaction(tx.Raw, tx.Sender, &tx.Place); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

func (e eth) GetBlockByHash(ctx context.Context, hash common.Hash, full *bool) (*block, error) {
	return e.GetBlockByNumber(ctx, hashRef(hash), full)
}

func (e eth) GetBlockTransactionCountByNumber(ctx context.Context, r blockRef) (*hexutil.Uint, error) {
	found, err := e.block(ctx, r, false)
	if found == nil {
		return nil, err
	}
	return new(hexutil.Uint(len(found.Transactions))), nil
}

func (e eth) GetBlockTransactionCountByHash(ctx context.Context, hash common.Hash) (*hexutil.Uint, error) {
	return e.GetBlockTransactionCountByNumber(ctx, hashRef(hash))
}

func (e eth) GetTransactionByBlockNumberAndIndex(ctx context.Context, r blockRef, index hexutil.Uint64) (*transaction, error) {
	found, err := e.block(ctx, r, false)
	if found == nil || uint64(index) >= uint64(len(found.Transactions)) {
		return nil, err
	}
	return e.GetTransactionByHash(ctx, found.Transactions[index].Hash)
}

func (e eth) GetTransactionByBlockHashAndIndex(ctx context.Context, hash common.Hash, index hexutil.Uint64) (*transaction, error) {
	return e.GetTransactionByBlockNumberAndIndex(ctx, hashRef(hash), index)
}

func (e eth) GetBlockReceipts(ctx context.Context, r blockRef) ([]receipt, error) {
	found, err := e.block(ctx, r, true)
	if found == nil {
		return nil, err
	}
	return e.receipts(ctx, found.Transactions)
}

// receipts takes transactions with their signed bytes.
func (b *backend) receipts(ctx context.Context, transactions []protocol.Summary) ([]receipt, error) {
	outcomes, err := b.chain.Outcomes(ctx, transactions)
	if err != nil {
		return nil, err
	}
	receipts := make([]receipt, len(outcomes))
	for i := range receipts {
		summary := &transactions[i]
		tx, err := decode(summary.Raw, summary.Sender, summary.Hash)
		if err != nil {
			return nil, err
		}
		receipts[i] = receipt{tx, &summary.Place, outcomes[i]}
	}
	return receipts, nil
}
