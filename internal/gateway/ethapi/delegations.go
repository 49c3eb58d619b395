package ethapi

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
)

// mostAuthorizations is as many as a transaction's gas pays for.
const mostAuthorizations = int(evm.MaxTxGas / params.CallNewAccountGas)

// An authorization is one of a call's. Wallets write its numbers with leading zeros, and leave out the signature of one that is not signed yet.
type authorization struct {
	ChainID paddedWord           `json:"chainId"`
	Address common.Address       `json:"address"`
	Nonce   math.HexOrDecimal64  `json:"nonce"`
	YParity *math.HexOrDecimal64 `json:"yParity"`
	V       *math.HexOrDecimal64 `json:"v"`
	R       paddedWord           `json:"r"`
	S       paddedWord           `json:"s"`
}

type paddedWord uint256.Int

// UnmarshalText implements encoding.TextUnmarshaler.
func (w *paddedWord) UnmarshalText(text []byte) error {
	if len(text) <= len("0x")+2*common.HashLength {
		if n, ok := math.ParseBig256(string(text)); ok && n.Sign() >= 0 {
			*w = paddedWord(*uint256.MustFromBig(n))
			return nil
		}
	}
	return hexutil.ErrBig256Range
}

// authorizations returns nil for a call that has none.
func (args *callArgs) authorizations() (list []types.SetCodeAuthorization, _ error) {
	if len(args.Authorizations) > mostAuthorizations {
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "a call may have at most %d authorizations", mostAuthorizations)
	}
	if len(args.Authorizations) > 0 && args.To == nil {
		return nil, fmt.Errorf("%w (sender %v)", core.ErrSetCodeTxCreate, args.from())
	}
	for _, a := range args.Authorizations {
		parity := orZero(cmp.Or(a.YParity, a.V))
		if parity > 0xff {
			return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "an authorization's yParity must fit in a byte")
		}
		list = append(list, types.SetCodeAuthorization{
			ChainID: uint256.Int(a.ChainID), Address: a.Address, Nonce: uint64(a.Nonce), V: uint8(parity), R: uint256.Int(a.R), S: uint256.Int(a.S),
		})
	}
	return list, nil
}

// decideAuthorizations does for a call what the sequencers do for a transaction. The message must have its sender's true nonce.
func (b *backend) decideAuthorizations(ctx context.Context, message *evm.Message, at entry.Position, overrides stateOverrides) error {
	if len(message.Authorizations) == 0 {
		return nil
	}
	var list []entry.Authorization
	_, err := b.runner.At(at).DoTraced(ctx, evm.Env{}, func(*evm.Machine, evm.Env, evm.State) *evm.Result { // signatures take a core, at the client's cost
		list = message.Authorities(b.chainID)
		return new(evm.Result)
	})
	if err != nil {
		return err
	}
	head, err := b.chain.HeadFor(ctx, at)
	entry.Decide(list, message.From, message.Nonce, func(first entry.Authorization) (nonce uint64) {
		if given := overrides[first.Authority].Nonce; given != nil {
			return uint64(*given)
		}
		if err == nil {
			nonce, err = b.nonce(ctx, head, at, first.Authority, false)
		}
		return nonce
	})
	message.Delegations = entry.NewDelegations(true, list)
	return err
}
