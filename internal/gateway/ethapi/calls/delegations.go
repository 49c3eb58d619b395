package calls

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
)

// mostAuthorizations is as many as a transaction's gas pays for.
const mostAuthorizations = int(evm.MaxTxGas / params.CallNewAccountGas)

// An authorization is one of a call's.
type authorization types.SetCodeAuthorization

// UnmarshalJSON implements json.Unmarshaler. Wallets write the numbers with leading zeros, and leave out the signature of one that is not signed yet.
// Nothing else may be missing or unknown: it would recover to another account, and the call would run without the delegation.
func (a *authorization) UnmarshalJSON(data []byte) error {
	var given struct {
		ChainID, R, S     *paddedWord
		Address           *common.Address
		Nonce, YParity, V *math.HexOrDecimal64
	}
	if err := ethapi.UnmarshalAll(data, &given); err != nil {
		return fmt.Errorf("in an authorization: %w", err)
	}
	if v := ethapi.OrZero(given.V); v == 27 || v == 28 { // as signatures of messages have it
		*given.V -= 27
	}
	parity := cmp.Or(given.YParity, given.V)
	isSigned := parity != nil || given.R != nil || given.S != nil
	for _, field := range []struct {
		name      string
		isMissing bool
	}{
		{"chainId", given.ChainID == nil}, {"address", given.Address == nil}, {"nonce", given.Nonce == nil},
		{"yParity", isSigned && parity == nil}, {"r", isSigned && given.R == nil}, {"s", isSigned && given.S == nil},
	} {
		if field.isMissing {
			return fmt.Errorf("missing required field '%s' of an authorization", field.name)
		}
	}
	if ethapi.OrZero(parity) > 0xff {
		return errors.New("an authorization's yParity must fit in a byte")
	}
	*a = authorization{
		ChainID: uint256.Int(*given.ChainID), Address: *given.Address, Nonce: uint64(*given.Nonce),
		V: uint8(ethapi.OrZero(parity)), R: uint256.Int(ethapi.OrZero(given.R)), S: uint256.Int(ethapi.OrZero(given.S)),
	}
	return nil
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
func (args *Args) authorizations() (list []types.SetCodeAuthorization, _ error) {
	if len(args.Authorizations) > mostAuthorizations {
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "a call may have at most %d authorizations", mostAuthorizations)
	}
	if len(args.Authorizations) > 0 && args.To == nil {
		return nil, fmt.Errorf("%w (sender %v)", core.ErrSetCodeTxCreate, args.from())
	}
	for _, a := range args.Authorizations {
		list = append(list, types.SetCodeAuthorization(a))
	}
	return list, nil
}

// decideAuthorizations does for a call what the sequencers do for a transaction. The message must have its sender's true nonce.
func (b Engine) decideAuthorizations(ctx context.Context, message *evm.Message, at entry.Position, overrides StateOverrides) error {
	if len(message.Authorizations) == 0 {
		return nil
	}
	var list []entry.Authorization
	_, err := b.Runner.At(at).DoTraced(ctx, evm.Env{}, func(*evm.Machine, evm.Env, evm.State) *evm.Result { // signatures take a core, at the client's cost
		list = message.Authorities(b.ChainID)
		return new(evm.Result)
	})
	if err != nil {
		return err
	}
	head, err := b.Chain.HeadFor(ctx, at)
	entry.Decide(list, message.From, message.Nonce, func(first entry.Authorization) (nonce uint64) {
		if given := overrides[first.Authority].Nonce; given != nil {
			return uint64(*given)
		}
		if err == nil {
			nonce, err = b.NonceOf(ctx, head, at, first.Authority, false)
		}
		return nonce
	})
	message.Delegations = entry.NewDelegations(true, list)
	return err
}
