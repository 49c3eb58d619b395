package calls

import (
	"bytes"
	"cmp"
	"context"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/jsonrpc"
)

// txArgs is a call with the fields that only a transaction needs. Any of them may be missing.
type txArgs struct {
	Args
	Type     txType          `json:"type"`
	Nonce    *hexutil.Uint64 `json:"nonce"`
	GasPrice *hexutil.Big    `json:"gasPrice"`
	FeeCap   *hexutil.Big    `json:"maxFeePerGas"`
	TipCap   *hexutil.Big    `json:"maxPriorityFeePerGas"`
}

// A txType is a transaction's type, if one is named. go-ethereum ignores the field, so clients write it in many ways, and none is an error.
type txType struct {
	number  uint64
	isNamed bool
}

// UnmarshalJSON implements json.Unmarshaler. It takes 2, "2", "0x2" and "0x02".
func (t *txType) UnmarshalJSON(data []byte) error {
	text := strings.Trim(string(data), `"`)
	if number, ok := math.ParseUint64(text); ok && text != "" {
		*t = txType{number, true}
	}
	return nil
}

type filledTransaction struct {
	Raw hexutil.Bytes      `json:"raw"`
	Tx  *types.Transaction `json:"tx"`
}

// FillTransaction gives a transaction its nonce, gas and prices in one call. A client
// that uses it need not ask for the latest block, which would wait for that block's end.
func (e eth) FillTransaction(ctx context.Context, args txArgs) (*filledTransaction, error) {
	if args.Input != nil && args.Data != nil && !bytes.Equal(*args.Input, *args.Data) { // a call takes Input, but this is going to be signed
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, `both "data" and "input" are set and not equal`)
	}
	if _, err := args.unsigned(e.ChainID, 0, 0); err != nil {
		return nil, err
	}
	var lookups errgroup.Group
	nonce, gas := args.Nonce, args.Gas
	if nonce == nil {
		nonce = new(hexutil.Uint64)
		lookups.Go(func() (err error) {
			defer ethapi.Survive(&err)
			*nonce, err = ethapi.Eth{Backend: e.Backend}.GetTransactionCount(ctx, args.from(), &ethapi.BlockRef{Kind: ethapi.Pending})
			return err
		})
	}
	if gas == nil {
		gas = new(hexutil.Uint64)
		lookups.Go(func() (err error) {
			defer ethapi.Survive(&err)
			*gas, err = ethapi.WhileLatest(nil, func() (hexutil.Uint64, error) { return e.estimateGas(ctx, args.Args, nil, nil, nil) })
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, e.worded(ctx, err)
	}
	tx, err := args.unsigned(e.ChainID, uint64(*nonce), uint64(*gas))
	if err != nil {
		return nil, err
	}
	raw, err := tx.MarshalBinary()
	return &filledTransaction{raw, tx}, err
}

// unsigned returns the transaction with the least prices that the arguments allow.
func (args *txArgs) unsigned(chainID, nonce, gas uint64) (*types.Transaction, error) {
	message, err := args.message(gas)
	err = cmp.Or(err, args.checkChain(chainID))
	chain, kind := new(big.Int).SetUint64(chainID), args.kind()
	tip := cmp.Or(args.TipCap.ToInt(), args.GasPrice.ToInt(), new(big.Int))
	feeCap, price, value := cmp.Or(args.FeeCap.ToInt(), tip), cmp.Or(args.GasPrice.ToInt(), new(big.Int)), message.Value.ToBig()
	switch {
	case err != nil:
		return nil, err
	case args.GasPrice != nil && (args.FeeCap != nil || args.TipCap != nil):
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified")
	case feeCap.Cmp(tip) < 0:
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "maxFeePerGas (%v) < maxPriorityFeePerGas (%v)", feeCap, tip)
	case kind < types.DynamicFeeTxType && (args.FeeCap != nil || args.TipCap != nil):
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "a transaction of type %d has no maxFeePerGas or maxPriorityFeePerGas", kind)
	case kind == types.LegacyTxType && len(args.AccessList) > 0:
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "a transaction of type 0 has no accessList")
	case (kind == types.SetCodeTxType) != (len(message.Authorizations) > 0):
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "a transaction of type 4 needs an authorizationList, and no other type has one")
	case kind == types.SetCodeTxType: // hexutil has bounded the prices
		return types.NewTx(&types.SetCodeTx{
			ChainID: uint256.NewInt(chainID), Nonce: nonce, GasTipCap: uint256.MustFromBig(tip), GasFeeCap: uint256.MustFromBig(feeCap), Gas: gas,
			To: *args.To, Value: &message.Value, Data: message.Data, AccessList: args.AccessList, AuthList: message.Authorizations,
		}), nil
	case kind == types.LegacyTxType:
		return types.NewTx(&types.LegacyTx{Nonce: nonce, GasPrice: price, Gas: gas, To: args.To, Value: value, Data: message.Data}), nil
	case kind == types.AccessListTxType:
		return types.NewTx(&types.AccessListTx{ChainID: chain, Nonce: nonce, GasPrice: price, Gas: gas, To: args.To, Value: value, Data: message.Data, AccessList: args.AccessList}), nil
	case kind == types.DynamicFeeTxType:
		return types.NewTx(&types.DynamicFeeTx{ChainID: chain, Nonce: nonce, GasTipCap: tip, GasFeeCap: feeCap, Gas: gas, To: args.To, Value: value, Data: message.Data, AccessList: args.AccessList}), nil
	}
	return nil, jsonrpc.Errorf(jsonrpc.Failed, "%v: type %d", types.ErrTxTypeNotSupported, kind)
}

func (args *txArgs) kind() uint64 {
	switch {
	case args.Type.isNamed:
		return args.Type.number
	case len(args.Authorizations) > 0:
		return types.SetCodeTxType
	case args.GasPrice == nil:
		return types.DynamicFeeTxType
	case args.AccessList != nil:
		return types.AccessListTxType
	}
	return types.LegacyTxType
}
