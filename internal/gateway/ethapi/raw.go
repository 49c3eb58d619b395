package ethapi

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// These methods give Ethereum's binary encodings. As in go-ethereum, a block that does not exist is null.

// rawOrNull makes no bytes null, and not "0x".
func rawOrNull(raw []byte, err error) (*hexutil.Bytes, error) {
	if raw == nil || err != nil {
		return nil, err
	}
	return new(hexutil.Bytes(raw)), nil
}

func (e Eth) GetRawTransactionByHash(ctx context.Context, hash common.Hash) (*hexutil.Bytes, error) {
	raw, _, _, err := e.find(ctx, hash)
	return rawOrNull(raw, err)
}

func (d debug) GetRawTransaction(ctx context.Context, hash common.Hash) (*hexutil.Bytes, error) {
	return Eth(d).GetRawTransactionByHash(ctx, hash)
}

func (e Eth) GetRawTransactionByBlockNumberAndIndex(ctx context.Context, r BlockRef, index hexutil.Uint64) (*hexutil.Bytes, error) {
	hash, err := e.hashAt(ctx, r, index)
	if hash == nil {
		return nil, err
	}
	return e.GetRawTransactionByHash(ctx, *hash)
}

func (e Eth) GetRawTransactionByBlockHashAndIndex(ctx context.Context, hash common.Hash, index hexutil.Uint64) (*hexutil.Bytes, error) {
	return e.GetRawTransactionByBlockNumberAndIndex(ctx, HashRef(hash), index)
}

func (d debug) GetRawHeader(ctx context.Context, r BlockRef) (*hexutil.Bytes, error) {
	span, err := d.spanOrNil(ctx, r)
	if span == nil || err != nil {
		return nil, err
	}
	return rawOrNull(rlp.EncodeToBytes(span.Ancestry.Header()))
}

func (d debug) GetRawBlock(ctx context.Context, r BlockRef) (*hexutil.Bytes, error) {
	var transactions []any
	found, err := d.fullBlock(ctx, r, limits.ListBytes, nil, func(part []protocol.Summary, isWhole bool) (err error) {
		for i := 0; i < len(part) && err == nil; i++ {
			if raw := part[i].Raw; typeOf(raw) == types.LegacyTxType {
				transactions = append(transactions, rlp.RawValue(raw))
			} else {
				transactions = append(transactions, raw)
			}
			if !isWhole {
				err = share.Reserve(ctx, 2*len(part[i].Raw))
			}
		}
		return err
	})
	if found == nil || err != nil {
		return nil, err
	}
	uncles, withdrawals := []any{}, []any{}
	return rawOrNull(rlp.EncodeToBytes([]any{found.Ancestry.Header(), transactions, uncles, withdrawals}))
}

func (d debug) GetRawReceipts(ctx context.Context, r BlockRef) ([]hexutil.Bytes, error) {
	receipts, err := d.blockReceipts(ctx, r, nil)
	if receipts == nil {
		return nil, err
	}
	encoded := make([]hexutil.Bytes, len(receipts))
	for i, r := range receipts {
		encoded[i] = r.Outcome.EncodeReceipt(r.Tx.Raw)
	}
	return encoded, nil
}

// GetBadBlocks is empty: no block is ever proposed and rejected.
func (debug) GetBadBlocks() []struct{} { return []struct{}{} }
