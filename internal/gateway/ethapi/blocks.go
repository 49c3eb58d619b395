package ethapi

import (
	"bytes"
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/entry"
)

// A header has every field that a client's parser demands. Those that mean nothing here stay zero.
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
	Size            hexutil.Uint64 `json:"size"`
	TotalDifficulty hexutil.Uint64 `json:"totalDifficulty"`
}

// fullBloom matches everything. The true bloom would need every group's events,
// and a busy block would fill it anyway.
var fullBloom = types.BytesToBloom(bytes.Repeat([]byte{0xff}, types.BloomByteLength))

func newHeader(b *chain.Block) header {
	h := header{
		Number: hexutil.Uint64(b.Number), Hash: blockHash(b.Number), Timestamp: hexutil.Uint64(b.Time),
		LastPosition: hexutil.Uint64(b.Last), GasUsed: hexutil.Uint64(b.GasUsed), GasLimit: entry.BlockGasLimit,
		TransactionsRoot: types.EmptyTxsHash, ReceiptsRoot: types.EmptyReceiptsHash, UnclesHash: types.EmptyUncleHash,
		WithdrawalsRoot: types.EmptyWithdrawalsHash, RequestsHash: types.EmptyRequestsHash,
	}
	if b.Number > 0 {
		h.ParentHash = blockHash(b.Number - 1)
	}
	if len(b.Transactions) > 0 {
		h.LogsBloom, h.TransactionsRoot, h.ReceiptsRoot = fullBloom, b.Digest, common.Hash{}
	}
	return h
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
	if found == nil || !full || len(found.Transactions) == 0 {
		return found, err
	}
	if len(found.Transactions) > smallBlock {
		if err := b.awaitRoom(ctx); err != nil {
			return nil, err
		}
	}
	return b.chain.FullBlock(ctx, head, number)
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
	reply := &block{header: newHeader(found), Transactions: make([]any, len(found.Transactions))}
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
	return e.GetBlockByNumber(ctx, byHash(hash), full)
}

func (e eth) GetBlockTransactionCountByNumber(ctx context.Context, r blockRef) (*hexutil.Uint, error) {
	found, err := e.block(ctx, r, false)
	if found == nil {
		return nil, err
	}
	return new(hexutil.Uint(len(found.Transactions))), nil
}

func (e eth) GetBlockTransactionCountByHash(ctx context.Context, hash common.Hash) (*hexutil.Uint, error) {
	return e.GetBlockTransactionCountByNumber(ctx, byHash(hash))
}

// GetTransactionByBlockNumberAndIndex takes a transactionIndex, and those have gaps.
func (e eth) GetTransactionByBlockNumberAndIndex(ctx context.Context, r blockRef, index hexutil.Uint64) (*transaction, error) {
	found, err := e.block(ctx, r, false)
	if found == nil {
		return nil, err
	}
	for _, tx := range found.Transactions {
		if uint64(tx.Place.Index) == uint64(index) {
			return e.GetTransactionByHash(ctx, tx.Hash)
		}
	}
	return nil, nil
}

func (e eth) GetTransactionByBlockHashAndIndex(ctx context.Context, hash common.Hash, index hexutil.Uint64) (*transaction, error) {
	return e.GetTransactionByBlockNumberAndIndex(ctx, byHash(hash), index)
}

func (e eth) GetBlockReceipts(ctx context.Context, r blockRef) ([]receipt, error) {
	found, err := e.block(ctx, r, true)
	if found == nil {
		return nil, err
	}
	outcomes, err := e.chain.Outcomes(ctx, found.Transactions)
	if err != nil {
		return nil, err
	}
	receipts := make([]receipt, len(outcomes))
	for i := range receipts {
		summary := &found.Transactions[i]
		tx, err := decode(summary.Raw, summary.Sender, summary.Hash)
		if err != nil {
			return nil, err
		}
		receipts[i] = receipt{tx, &summary.Place, outcomes[i]}
	}
	return receipts, nil
}
