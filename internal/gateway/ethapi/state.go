package ethapi

import (
	"context"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
)

func (b *Backend) get(ctx context.Context, key entry.Key, r *BlockRef) (common.Hash, error) {
	return ReadState(ctx, b, r, func() (common.Hash, error) {
		_, at, err := b.PositionOf(ctx, OrLatest(r))
		if err != nil {
			return common.Hash{}, err
		}
		return b.Runner.At(at).Get(ctx, key)
	})
}

func (e Eth) GetBalance(ctx context.Context, address common.Address, r *BlockRef) (*hexutil.Big, error) {
	balance, err := e.get(ctx, entry.Key{Address: address, Kind: entry.Balance}, r)
	return (*hexutil.Big)(balance.Big()), err
}

// GetStorageAt takes a slot with or without its leading zeros and its 0x, in either case.
func (e Eth) GetStorageAt(ctx context.Context, address common.Address, slot string, r *BlockRef) (common.Hash, error) {
	digits := strings.TrimPrefix(strings.ToLower(slot), "0x")
	if len(digits) > 2*common.HashLength || strings.Trim(digits, "0123456789abcdef") != "" {
		return common.Hash{}, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid storage key: want at most 32 bytes in hex")
	}
	return e.get(ctx, entry.Key{Address: address, Slot: common.HexToHash(digits)}, r)
}

// mostStorageValues is go-ethereum's bound.
const mostStorageValues = 1024

// GetStorageValues reads its slots as a call would: all at once, at one position, and at the client's cost.
func (e Eth) GetStorageValues(ctx context.Context, slots map[common.Address][]common.Hash, r *BlockRef) (map[common.Address][]common.Hash, error) {
	var keys []entry.Key
	for address, its := range slots {
		for _, slot := range its {
			keys = append(keys, entry.Key{Address: address, Slot: slot})
		}
	}
	if max(len(keys), len(slots)) > mostStorageValues {
		return nil, jsonrpc.Errorf(CodeOverLimit, "too many slots (max %d)", mostStorageValues)
	} else if len(keys) == 0 {
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "empty request")
	}
	return ReadState(ctx, e.Backend, r, func() (map[common.Address][]common.Hash, error) {
		_, at, err := e.PositionOf(ctx, OrLatest(r))
		if err != nil {
			return nil, err
		}
		values := map[common.Address][]common.Hash{}
		for address := range slots {
			values[address] = []common.Hash{}
		}
		found, err := e.Runner.At(at).GetAll(ctx, keys)
		for i, value := range found {
			values[keys[i].Address] = append(values[keys[i].Address], value)
		}
		return values, err
	})
}

func (e Eth) GetCode(ctx context.Context, address common.Address, r *BlockRef) (hexutil.Bytes, error) {
	return ReadState(ctx, e.Backend, r, func() (hexutil.Bytes, error) {
		if address == entry.Emitter {
			return e.emitterCode(ctx, OrLatest(r))
		}
		_, at, err := e.PositionOf(ctx, OrLatest(r))
		if err != nil {
			return nil, err
		}
		return e.Runner.At(at).Code(ctx, address)
	})
}

// emitterCode goes by the block's rules, since no group has that code.
func (b *Backend) emitterCode(ctx context.Context, r BlockRef) (hexutil.Bytes, error) {
	_, at, err := b.PointOf(ctx, r)
	if err != nil || !at.Ancestry.HasEmitter() {
		return nil, err
	}
	return entry.EmitterCode, nil
}

func (e Eth) GetTransactionCount(ctx context.Context, address common.Address, r *BlockRef) (hexutil.Uint64, error) {
	return ReadState(ctx, e.Backend, r, func() (hexutil.Uint64, error) {
		ref := OrLatest(r)
		head, at, err := e.PositionOf(ctx, ref)
		if err != nil {
			return 0, err
		}
		nonce, err := e.NonceOf(ctx, head, at, address, ref.Kind == Pending)
		return hexutil.Uint64(nonce), err
	})
}

// NonceOf asks an address's group only if it has never sent, and may be a contract. A new account's first transaction must not wait for that group.
func (b *Backend) NonceOf(ctx context.Context, head chain.Head, at entry.Position, address common.Address, pending bool) (uint64, error) {
	switch sent, tried, err := b.Chain.Sent(ctx, head, address, at); {
	case err != nil:
		return 0, err
	case tried > 0 && pending:
		return b.Chain.Pending(ctx, address, sent, tried)
	case tried > 0:
		return sent, nil
	}
	if at >= head.Position {
		if unused, err := b.Chain.IsUnused(ctx, address); unused || err != nil {
			return 0, err
		}
	}
	nonce, err := b.Runner.At(at).Get(ctx, entry.Key{Address: address, Kind: entry.Nonce})
	return nonce.Big().Uint64(), err
}
