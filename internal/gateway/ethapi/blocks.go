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

// A Header is a types.Header with its hash and its last position. Its fields that are always zero are not copied.
type Header struct {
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

type Block struct {
	Header
	Transactions    []any          `json:"transactions"` // hashes, or *transaction
	Uncles          [0]common.Hash `json:"uncles"`
	Withdrawals     [0]struct{}    `json:"withdrawals"`
	TotalGasUsed    hexutil.Uint64 `json:"totalGasUsed"` // the header's gasUsed is fixed at zero
	Size            hexutil.Uint64 `json:"size"`
	TotalDifficulty hexutil.Uint64 `json:"totalDifficulty"`
}

func NewHeader(b *chain.Span) Header { return HeaderOf(b.Ancestry.Header(), b.Ancestry.Hash(), b.Last) }

func HeaderOf(h *types.Header, hash common.Hash, last entry.Position) Header {
	return Header{
		Number: hexutil.Uint64(h.Number.Uint64()), Hash: hash, ParentHash: h.ParentHash, Timestamp: hexutil.Uint64(h.Time),
		LastPosition: hexutil.Uint64(last), GasLimit: hexutil.Uint64(h.GasLimit), LogsBloom: h.Bloom, MixHash: h.MixDigest,
		TransactionsRoot: h.TxHash, ReceiptsRoot: h.ReceiptHash, UnclesHash: h.UncleHash,
		WithdrawalsRoot: *h.WithdrawalsHash, RequestsHash: *h.RequestsHash,
	}
}

// smallBlock is how many transactions a reply may hold without counting as large.
const smallBlock = 16

// PartTransactions is how many of a large block's transactions are held at a time.
const PartTransactions = 32

// FindBlock returns the block that r names, without the signed bytes, or nil.
func (b *Backend) FindBlock(ctx context.Context, r BlockRef) (*chain.Block, error) {
	head, number, err := b.NumberOf(ctx, r)
	if err != nil {
		return nil, err
	}
	return b.Chain.Block(ctx, head, number)
}

// InParts gives do all a block's transactions with their signed bytes, in order. Nothing bounds those, so if
// they are over wholeBytes, or have no room in the reply, it gives a few at a time. do must then make room for what it keeps.
func (b *Backend) InParts(ctx context.Context, head chain.Head, number uint64, wholeBytes int, do func(part []protocol.Summary, isWhole bool) error) error {
	found, err := b.Chain.FullBlockWithin(ctx, head, number, wholeBytes)
	if found != nil {
		return do(found.Transactions, true)
	} else if !errors.Is(err, chain.ErrLargeBlock) {
		return cmp.Or(err, errNoBlock)
	}
	return b.InPartsFrom(ctx, head, number, 0, do)
}

// InPartsFrom gives do a few at a time, from an index on.
func (b *Backend) InPartsFrom(ctx context.Context, head chain.Head, number uint64, index int, do func(part []protocol.Summary, isWhole bool) error) error {
	found, err := b.Chain.Block(ctx, head, number)
	if found == nil {
		return cmp.Or(err, errNoBlock)
	}
	size := min(max(b.Limits.ReplyBytes/16/evm.MaxTxBytes, 1), PartTransactions)
	if err := share.Reserve(ctx, min(size*evm.MaxTxBytes, b.Limits.ReplyBytes/16)); err != nil {
		return err
	}
	for part := range slices.Chunk(found.Transactions[index:], size) {
		if part, err = b.Chain.WithRaw(ctx, part); err == nil {
			err = do(part, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IncidentalBytes bounds the signed bytes that are held together for a reply that does not have them.
func (b *Backend) IncidentalBytes() int { return b.Limits.ReplyBytes / 8 }

// A streamer returns the stream of a block's result.
type streamer func(chain.Head, *chain.Block) jsonrpc.Stream

// fullBlock is block, and also gives the transactions to do, as inParts does. Unless stream is nil, that is the call's jsonrpc.OrStream.
func (b *Backend) fullBlock(ctx context.Context, r BlockRef, wholeBytes int, stream streamer, do func(part []protocol.Summary, isWhole bool) error) (*chain.Block, error) {
	head, number, err := b.NumberOf(ctx, r)
	if err != nil {
		return nil, err
	}
	found, err := b.Chain.Block(ctx, head, number)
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
	return found, b.InParts(ctx, head, number, wholeBytes, func(part []protocol.Summary, isWhole bool) error {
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
func (e Eth) BlockNumber(ctx context.Context) (hexutil.Uint64, error) {
	head, err := e.Chain.Head(ctx)
	if err != nil {
		return 0, err
	}
	return hexutil.Uint64(head.Number()), e.Chain.AwaitEnd(ctx, head, head.Number())
}

func (e Eth) GetBlockByNumber(ctx context.Context, r BlockRef, full *bool) (*Block, error) {
	var found *chain.Block
	var err error
	transactions := []any{}
	if OrZero(full) {
		found, err = e.fullBlock(ctx, r, limits.ListBytes, e.streamFullBlock, func(part []protocol.Summary, isWhole bool) error {
			for i := range part {
				tx, err := NewTransaction(part[i].Raw, part[i].Sender, &part[i].Place)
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
	} else if found, err = e.FindBlock(ctx, r); found != nil {
		for i := range found.Transactions {
			transactions = append(transactions, &found.Transactions[i].Hash)
		}
	}
	if found == nil || err != nil {
		return nil, err
	}
	return NewBlock(found, transactions), nil
}

func NewBlock(found *chain.Block, transactions []any) *Block {
	return &Block{Header: NewHeader(&found.Span), TotalGasUsed: hexutil.Uint64(found.GasUsed), Transactions: transactions}
}

// spanOrNil returns the block that r names, without its list of transactions. That needs no host.
func (b *Backend) spanOrNil(ctx context.Context, r BlockRef) (*chain.Span, error) {
	head, number, err := b.NumberOf(ctx, r)
	if err != nil {
		return nil, err
	}
	return b.Chain.Span(ctx, head, number)
}

func (e Eth) GetHeaderByNumber(ctx context.Context, r BlockRef) (*Header, error) {
	if r.Kind == Pending { // as the standard says
		return nil, nil
	}
	span, err := e.spanOrNil(ctx, r)
	if span == nil || err != nil {
		return nil, err
	}
	return new(NewHeader(span)), nil
}

func (e Eth) GetHeaderByHash(ctx context.Context, hash common.Hash) (*Header, error) {
	return e.GetHeaderByNumber(ctx, HashRef(hash))
}

func (e Eth) GetBlockByHash(ctx context.Context, hash common.Hash, full *bool) (*Block, error) {
	return e.GetBlockByNumber(ctx, HashRef(hash), full)
}

func (e Eth) GetBlockTransactionCountByNumber(ctx context.Context, r BlockRef) (*hexutil.Uint, error) {
	found, err := e.FindBlock(ctx, r)
	if found == nil {
		return nil, err
	}
	return new(hexutil.Uint(len(found.Transactions))), nil
}

func (e Eth) GetBlockTransactionCountByHash(ctx context.Context, hash common.Hash) (*hexutil.Uint, error) {
	return e.GetBlockTransactionCountByNumber(ctx, HashRef(hash))
}

// hashAt returns that of a block's transaction, or nil.
func (b *Backend) hashAt(ctx context.Context, r BlockRef, index hexutil.Uint64) (*common.Hash, error) {
	found, err := b.FindBlock(ctx, r)
	if found == nil || uint64(index) >= uint64(len(found.Transactions)) {
		return nil, err
	}
	return &found.Transactions[index].Hash, nil
}

func (e Eth) GetTransactionByBlockNumberAndIndex(ctx context.Context, r BlockRef, index hexutil.Uint64) (*Transaction, error) {
	hash, err := e.hashAt(ctx, r, index)
	if hash == nil {
		return nil, err
	}
	return e.GetTransactionByHash(ctx, *hash)
}

func (e Eth) GetTransactionByBlockHashAndIndex(ctx context.Context, hash common.Hash, index hexutil.Uint64) (*Transaction, error) {
	return e.GetTransactionByBlockNumberAndIndex(ctx, HashRef(hash), index)
}

// GetBlockReceipts leaves out long reasons if the block has no room for them beside its logs.
func (e Eth) GetBlockReceipts(ctx context.Context, r BlockRef) ([]Receipt, error) {
	stream := func(head chain.Head, found *chain.Block) jsonrpc.Stream {
		return e.StreamBlock(head, found.Number, e.encodeReceipts)
	}
	all, err := e.blockReceipts(ctx, r, stream)
	reasons := share.Optional(ctx)
	if err == nil && reasons.Load() > 0 {
		err = share.Reserve(ctx, len(all)*BareReceiptBytes)
	}
	if limit, _ := errors.AsType[share.LimitError](err); limit.Bytes == 0 || reasons.Load() == 0 {
		return all, err
	}
	share.Unreserve(ctx)
	reasons.Add(int64(e.Limits.ReplyBytes))
	return e.blockReceipts(ctx, r, stream)
}

func (b *Backend) blockReceipts(ctx context.Context, r BlockRef, stream streamer) ([]Receipt, error) {
	all := []Receipt{}
	found, err := b.fullBlock(ctx, r, b.IncidentalBytes(), stream, func(part []protocol.Summary, _ bool) error {
		receipts, err := b.ReceiptsOf(ctx, part)
		for _, r := range receipts { // the reply needs only the type of all those bytes, and must not keep the rest in memory
			r.Tx.Raw, r.Tx.Data, r.Tx.AccessList, r.Tx.Authorizations = []byte{r.Tx.Raw[0]}, nil, nil, nil
		}
		all = append(all, receipts...)
		return err
	})
	if found == nil || err != nil {
		return nil, err
	}
	if slices.ContainsFunc(all, func(r Receipt) bool { return r.omittedBytes > 0 }) { // so that it does not matter which came first
		for i := range all {
			all[i].omitLongReason()
		}
	}
	return all, nil
}

// ReceiptsOf takes transactions with their signed bytes. Long revert reasons have two thirds of a reply for all the request's blocks, and are left out beyond that.
// They cost little gas, and indexers that never read them would otherwise stop at such a block for good.
func (b *Backend) ReceiptsOf(ctx context.Context, transactions []protocol.Summary) ([]Receipt, error) {
	receipts := make([]Receipt, len(transactions))
	outcomes, err := b.Chain.Outcomes(ctx, transactions, func(i int, whole *entry.Outcome) *entry.Outcome {
		r, size := &receipts[i], len(whole.Output)
		if r.Outcome = whole; size > limits.ShortReasonBytes && share.Optional(ctx).Add(int64(size)) > int64(b.Limits.ReplyBytes/3) {
			b.Work.Charge(identity.Of(ctx), time.Duration(size)*share.ReplyByteCost) // it has been fetched
			r.omitLongReason()
		}
		return r.Outcome
	})
	if err != nil {
		return nil, err
	}
	for i := range receipts {
		summary := &transactions[i]
		tx, err := DecodeSaved(summary.Raw, summary.Sender, summary.Hash)
		if err != nil {
			return nil, err
		}
		omittedBytes := receipts[i].omittedBytes
		receipts[i] = b.NewReceipt(tx, new(summary.Place), outcomes[i])
		receipts[i].omittedBytes = omittedBytes
	}
	return receipts, nil
}
