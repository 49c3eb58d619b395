package ethapi

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

type Transaction struct {
	Hash       common.Hash       `json:"hash"`
	Type       hexutil.Uint64    `json:"type"`
	ChainID    *hexutil.Big      `json:"chainId,omitempty"`
	From       common.Address    `json:"from"`
	To         *common.Address   `json:"to"`
	Nonce      hexutil.Uint64    `json:"nonce"`
	Value      *hexutil.Big      `json:"value"`
	Input      hexutil.Bytes     `json:"input"`
	Gas        hexutil.Uint64    `json:"gas"`
	GasPrice   *hexutil.Big      `json:"gasPrice"`
	FeeCap     *hexutil.Big      `json:"maxFeePerGas,omitempty"`
	TipCap     *hexutil.Big      `json:"maxPriorityFeePerGas,omitempty"`
	AccessList *types.AccessList `json:"accessList,omitempty"`
	V          *hexutil.Big      `json:"v"`
	R          *hexutil.Big      `json:"r"`
	S          *hexutil.Big      `json:"s"`
	YParity    *hexutil.Big      `json:"yParity,omitempty"`

	Authorizations []types.SetCodeAuthorization `json:"authorizationList,omitempty"`

	// The rest is null while the transaction is pending.
	BlockHash      *common.Hash    `json:"blockHash"`
	BlockNumber    *hexutil.Uint64 `json:"blockNumber"`
	BlockTimestamp *hexutil.Uint64 `json:"blockTimestamp"`
	Index          *hexutil.Uint64 `json:"transactionIndex"`
	Position       *hexutil.Uint64 `json:"position"`
}

// NewTransaction describes a signed transaction, which is pending if place is nil.
func NewTransaction(raw []byte, sender common.Address, place *entry.Place) (*Transaction, error) {
	var signed types.Transaction
	if err := signed.UnmarshalBinary(raw); err != nil {
		return nil, err
	}
	return DescribeTransaction(&signed, sender, place), nil
}

func DescribeTransaction(signed *types.Transaction, sender common.Address, place *entry.Place) *Transaction {
	v, r, s := signed.RawSignatureValues()
	tx := &Transaction{
		Hash: signed.Hash(), Type: hexutil.Uint64(signed.Type()), From: sender, To: signed.To(),
		Nonce: hexutil.Uint64(signed.Nonce()), Value: (*hexutil.Big)(signed.Value()), Input: signed.Data(),
		Gas: hexutil.Uint64(signed.Gas()), GasPrice: (*hexutil.Big)(signed.GasPrice()),
		V: (*hexutil.Big)(v), R: (*hexutil.Big)(r), S: (*hexutil.Big)(s), Authorizations: signed.SetCodeAuthorizations(),
	}
	if signed.Protected() {
		tx.ChainID = (*hexutil.Big)(signed.ChainId())
	}
	if signed.Type() != types.LegacyTxType {
		tx.AccessList, tx.YParity = new(signed.AccessList()), tx.V
	}
	if signed.Type() >= types.DynamicFeeTxType { // its gasPrice is not signed, but what it paid
		tx.FeeCap, tx.TipCap, tx.GasPrice = (*hexutil.Big)(signed.GasFeeCap()), (*hexutil.Big)(signed.GasTipCap()), new(hexutil.Big)
	}
	if place != nil {
		return tx.Placed(place, place.Ancestry.Hash())
	}
	return tx
}

func (tx *Transaction) Placed(place *entry.Place, block common.Hash) *Transaction {
	tx.BlockHash, tx.BlockNumber = &block, new(hexutil.Uint64(place.Block))
	tx.BlockTimestamp = new(hexutil.Uint64(place.Time))
	tx.Index, tx.Position = new(hexutil.Uint64(place.Index)), new(hexutil.Uint64(place.Position))
	return tx
}

// DecodeSaved is for a transaction that is in the log, and so has passed its checks.
func DecodeSaved(raw []byte, sender common.Address, hash common.Hash) (*evm.Tx, error) {
	tx, err := evm.Decode(raw, sender)
	if err == nil {
		tx.Hash = hash
	}
	return tx, err
}

// find returns a transaction's signed bytes, or nil, and its place if it has run.
func (b *Backend) find(ctx context.Context, hash common.Hash) (raw []byte, sender common.Address, place *entry.Place, err error) {
	waiting := b.pipeline.Pending(hash) // first, or it could move to the log between the two looks
	last, outcome, err := b.Chain.Transaction(ctx, hash)
	switch {
	case outcome != nil:
		raw, sender, place = last.Raw, last.Sender, &last.Place
	case last != nil:
		raw, sender = last.Raw, last.Sender
	case waiting != nil && err == nil:
		raw, sender = waiting.Raw, waiting.From
	default:
		var system *protocol.Summary
		if system, err = b.system(ctx, hash, err); system != nil {
			raw, sender, place = system.Raw, system.Sender, &system.Place
		}
	}
	return raw, sender, place, err
}

// system looks for a system transaction, after the search for a user's has found none or has failed with userErr.
// If history could not rule out a user's, that error stands unless a system transaction is soon found.
func (b *Backend) system(ctx context.Context, hash common.Hash, userErr error) (*protocol.Summary, error) {
	if userErr == nil {
		return b.Chain.SystemTransaction(ctx, hash)
	}
	if rpc.CodeOf(userErr) == rpc.Pruned {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if found, _ := b.Chain.SystemTransaction(ctx, hash); found != nil {
			return found, nil
		}
	}
	return nil, userErr
}

func (e Eth) GetTransactionByHash(ctx context.Context, hash common.Hash) (*Transaction, error) {
	raw, sender, place, err := e.find(ctx, hash)
	if raw == nil {
		return nil, err
	}
	return NewTransaction(raw, sender, place)
}

// GetTransactionReceipt gives a *receipt or nothing, since a nil *receipt can't encode itself.
func (e Eth) GetTransactionReceipt(ctx context.Context, hash common.Hash) (any, error) {
	if text := e.fresh.find(hash, time.Now()); text != nil {
		return text, nil
	}
	r, err := e.FindReceipt(ctx, hash)
	if r == nil {
		return nil, err
	}
	return r, nil
}

// FindReceipt returns that of a user's transaction or of a system transaction, or nil.
func (b *Backend) FindReceipt(ctx context.Context, hash common.Hash) (*Receipt, error) {
	last, outcome, err := b.Chain.Transaction(ctx, hash)
	if outcome != nil {
		tx, err := DecodeSaved(last.Raw, last.Sender, hash)
		if err != nil {
			return nil, err
		}
		tx.Delegations = last.Delegations
		return new(b.NewReceipt(tx, &last.Place, outcome)), nil
	}
	if last != nil {
		return nil, nil
	}
	system, err := b.system(ctx, hash, err)
	if system == nil {
		return nil, err
	}
	receipts, err := b.ReceiptsOf(ctx, []protocol.Summary{*system})
	if err != nil {
		return nil, err
	}
	return &receipts[0], nil
}
