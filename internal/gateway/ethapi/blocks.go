package ethapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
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
		LastPosition: hexutil.Uint64(last), GasLimit: hexutil.Uint64(h.GasLimit), LogsBloom: h.Bloom, MixHash: h.MixDigest,
		TransactionsRoot: h.TxHash, ReceiptsRoot: h.ReceiptHash, UnclesHash: h.UncleHash,
		WithdrawalsRoot: *h.WithdrawalsHash, RequestsHash: *h.RequestsHash,
	}
}

// smallBlock is how many transactions a reply may hold without counting as large.
const smallBlock = 16

// partTransactions is how many of a large block's transactions are held at a time.
const partTransactions = 32

// block returns the block that r names, without the signed bytes, or nil.
func (b *backend) block(ctx context.Context, r blockRef) (*chain.Block, error) {
	head, number, err := b.number(ctx, r)
	if err != nil {
		return nil, err
	}
	return b.chain.Block(ctx, head, number)
}

// inParts gives do all a block's transactions with their signed bytes, in order. Nothing bounds those, so if
// they are over wholeBytes, or have no room in the reply, it gives a few at a time. do must then make room for what it keeps.
func (b *backend) inParts(ctx context.Context, head chain.Head, number uint64, wholeBytes int, do func(part []protocol.Summary, isWhole bool) error) error {
	found, err := b.chain.FullBlockWithin(ctx, head, number, wholeBytes)
	if found != nil {
		return do(found.Transactions, true)
	} else if !errors.Is(err, chain.ErrLargeBlock) {
		return cmp.Or(err, errNoBlock)
	}
	return b.inPartsFrom(ctx, head, number, 0, do)
}

// inPartsFrom gives do a few at a time, from an index on.
func (b *backend) inPartsFrom(ctx context.Context, head chain.Head, number uint64, index int, do func(part []protocol.Summary, isWhole bool) error) error {
	found, err := b.chain.Block(ctx, head, number)
	if found == nil {
		return cmp.Or(err, errNoBlock)
	}
	size := min(max(b.limits.ReplyBytes/16/evm.MaxTxBytes, 1), partTransactions)
	if err := share.Reserve(ctx, min(size*evm.MaxTxBytes, b.limits.ReplyBytes/16)); err != nil {
		return err
	}
	for part := range slices.Chunk(found.Transactions[index:], size) {
		if part, err = b.chain.WithRaw(ctx, part); err == nil {
			err = do(part, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// incidentalBytes bounds the signed bytes that are held together for a reply that does not have them.
func (b *backend) incidentalBytes() int { return b.limits.ReplyBytes / 8 }

// A streamer returns the stream of a block's result.
type streamer func(chain.Head, *chain.Block) jsonrpc.Stream

// fullBlock is block, and also gives the transactions to do, as inParts does. Unless stream is nil, that is the call's jsonrpc.OrStream.
func (b *backend) fullBlock(ctx context.Context, r blockRef, wholeBytes int, stream streamer, do func(part []protocol.Summary, isWhole bool) error) (*chain.Block, error) {
	head, number, err := b.number(ctx, r)
	if err != nil {
		return nil, err
	}
	found, err := b.chain.Block(ctx, head, number)
	if found == nil {
		return nil, err
	}
	if stream != nil && jsonrpc.MayStream(ctx) {
		jsonrpc.OrStream(ctx, stream(head, found))
	}
	if found.First > found.Last { // system transactions always have their bytes
		return found, do(found.Transactions, true)
	}
	needsRoom := len(found.Transactions) > smallBlock
	return found, b.inParts(ctx, head, number, wholeBytes, func(part []protocol.Summary, isWhole bool) error {
		if needsRoom {
			if err := b.awaitRoom(ctx); err != nil {
				return err
			}
			needsRoom = false
		}
		return do(part, isWhole)
	})
}

// BlockNumber is never below a receipt's block, so it waits if the open block has a transaction.
func (e eth) BlockNumber(ctx context.Context) (hexutil.Uint64, error) {
	head, err := e.chain.Head(ctx)
	if err != nil {
		return 0, err
	}
	return hexutil.Uint64(head.Number()), e.chain.AwaitEnd(ctx, head, head.Number())
}

func (e eth) GetBlockByNumber(ctx context.Context, r blockRef, full *bool) (*block, error) {
	var found *chain.Block
	var err error
	transactions := []any{}
	if orZero(full) {
		found, err = e.fullBlock(ctx, r, limits.ListBytes, e.streamFullBlock, func(part []protocol.Summary, isWhole bool) error {
			for i := range part {
				tx, err := newTransaction(part[i].Raw, part[i].Sender, &part[i].Place)
				if err == nil && !isWhole {
					err = share.Reserve(ctx, 2*len(part[i].Raw))
				}
				if err != nil {
					return err
				}
				transactions = append(transactions, tx)
			}
			return nil
		})
	} else if found, err = e.block(ctx, r); found != nil {
		for i := range found.Transactions {
			transactions = append(transactions, &found.Transactions[i].Hash)
		}
	}
	if found == nil || err != nil {
		return nil, err
	}
	return newBlock(found, transactions), nil
}

func newBlock(found *chain.Block, transactions []any) *block {
	return &block{header: newHeader(&found.Span), TotalGasUsed: hexutil.Uint64(found.GasUsed), Transactions: transactions}
}

// spanOrNil returns the block that r names, without its list of transactions. That needs no host.
func (b *backend) spanOrNil(ctx context.Context, r blockRef) (*chain.Span, error) {
	head, number, err := b.number(ctx, r)
	if err != nil {
		return nil, err
	}
	return b.chain.Span(ctx, head, number)
}

func (e eth) GetHeaderByNumber(ctx context.Context, r blockRef) (*header, error) {
	if r.kind == pending { // as the standard says
		return nil, nil
	}
	span, err := e.spanOrNil(ctx, r)
	if span == nil || err != nil {
		return nil, err
	}
	return new(newHeader(span)), nil
}

func (e eth) GetHeaderByHash(ctx context.Context, hash common.Hash) (*header, error) {
	return e.GetHeaderByNumber(ctx, hashRef(hash))
}

func (e eth) GetBlockByHash(ctx context.Context, hash common.Hash, full *bool) (*block, error) {
	return e.GetBlockByNumber(ctx, hashRef(hash), full)
}

func (e eth) GetBlockTransactionCountByNumber(ctx context.Context, r blockRef) (*hexutil.Uint, error) {
	found, err := e.block(ctx, r)
	if found == nil {
		return nil, err
	}
	return new(hexutil.Uint(len(found.Transactions))), nil
}

func (e eth) GetBlockTransactionCountByHash(ctx context.Context, hash common.Hash) (*hexutil.Uint, error) {
	return e.GetBlockTransactionCountByNumber(ctx, hashRef(hash))
}

// hashAt returns that of a block's transaction, or nil.
func (b *backend) hashAt(ctx context.Context, r blockRef, index hexutil.Uint64) (*common.Hash, error) {
	found, err := b.block(ctx, r)
	if found == nil || uint64(index) >= uint64(len(found.Transactions)) {
		return nil, err
	}
	return &found.Transactions[index].Hash, nil
}

func (e eth) GetTransactionByBlockNumberAndIndex(ctx context.Context, r blockRef, index hexutil.Uint64) (*transaction, error) {
	hash, err := e.hashAt(ctx, r, index)
	if hash == nil {
		return nil, err
	}
	return e.GetTransactionByHash(ctx, *hash)
}

func (e eth) GetTransactionByBlockHashAndIndex(ctx context.Context, hash common.Hash, index hexutil.Uint64) (*transaction, error) {
	return e.GetTransactionByBlockNumberAndIndex(ctx, hashRef(hash), index)
}

// GetBlockReceipts leaves out long reasons if the block has no room for them beside its logs.
func (e eth) GetBlockReceipts(ctx context.Context, r blockRef) ([]receipt, error) {
	stream := func(head chain.Head, found *chain.Block) jsonrpc.Stream {
		return e.streamBlock(head, found.Number, e.encodeReceipts)
	}
	all, err := e.blockReceipts(ctx, r, stream)
	reasons := share.Optional(ctx)
	if err == nil && reasons.Load() > 0 {
		err = share.Reserve(ctx, len(all)*bareReceiptBytes)
	}
	if limit, _ := errors.AsType[share.LimitError](err); limit.Bytes == 0 || reasons.Load() == 0 {
		return all, err
	}
	share.Unreserve(ctx)
	reasons.Add(int64(e.limits.ReplyBytes))
	return e.blockReceipts(ctx, r, stream)
}

func (b *backend) blockReceipts(ctx context.Context, r blockRef, stream streamer) ([]receipt, error) {
	all := []receipt{}
	found, err := b.fullBlock(ctx, r, b.incidentalBytes(), stream, func(part []protocol.Summary, _ bool) error {
		receipts, err := b.receipts(ctx, part)
		for _, r := range receipts { // the reply needs only the type of all those bytes, and must not keep the rest in memory
			r.tx.Raw, r.tx.Data, r.tx.AccessList, r.tx.Authorizations = []byte{r.tx.Raw[0]}, nil, nil, nil
		}
		all = append(all, receipts...)
		return err
	})
	if found == nil || err != nil {
		return nil, err
	}
	if slices.ContainsFunc(all, func(r receipt) bool { return r.omittedBytes > 0 }) { // so that it does not matter which came first
		for i := range all {
			all[i].omitLongReason()
		}
	}
	return all, nil
}

// receipts takes transactions with their signed bytes. Long revert reasons have two thirds of a reply for all the request's blocks, and are left out beyond that.
// They cost little gas, and indexers that never read them would otherwise stop at such a block for good.
func (b *backend) receipts(ctx context.Context, transactions []protocol.Summary) ([]receipt, error) {
	receipts := make([]receipt, len(transactions))
	outcomes, err := b.chain.Outcomes(ctx, transactions, func(i int, whole *entry.Outcome) *entry.Outcome {
		r, size := &receipts[i], len(whole.Output)
		if r.outcome = whole; size > limits.ShortReasonBytes && share.Optional(ctx).Add(int64(size)) > int64(b.limits.ReplyBytes/3) {
			b.work.Charge(identity.Of(ctx), time.Duration(size)*share.ReplyByteCost) // it has been fetched
			r.omitLongReason()
		}
		return r.outcome
	})
	if err != nil {
		return nil, err
	}
	for i := range receipts {
		summary := &transactions[i]
		tx, err := decode(summary.Raw, summary.Sender, summary.Hash)
		if err != nil {
			return nil, err
		}
		receipts[i].tx, receipts[i].place, receipts[i].outcome = tx, new(summary.Place), outcomes[i]
	}
	return receipts, nil
}
