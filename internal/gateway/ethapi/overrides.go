package ethapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
)

// stateOverrides replace parts of the state for one call.
type stateOverrides map[common.Address]accountOverride

type accountOverride struct {
	Balance        *hexutil.U256               `json:"balance"`
	Nonce          *hexutil.Uint64             `json:"nonce"`
	Code           *hashedCode                 `json:"code"`
	State          map[common.Hash]common.Hash `json:"state"` // all of the storage
	StateDiff      map[common.Hash]common.Hash `json:"stateDiff"`
	MovePrecompile *common.Address             `json:"movePrecompileToAddress"`
}

// hashedCode is hashed once. It may be megabytes, and each of thousands of calls asks for its hash at no cost in gas.
type hashedCode struct {
	bytes hexutil.Bytes
	hash  common.Hash // the value of its Code key
}

func (c *hashedCode) UnmarshalJSON(input []byte) error {
	err := c.bytes.UnmarshalJSON(input)
	delegate, _ := types.ParseDelegation(c.bytes)
	if c.hash = entry.PointerTo(delegate); c.hash == (common.Hash{}) && len(c.bytes) > 0 {
		c.hash = crypto.Keccak256Hash(c.bytes)
	}
	return err
}

type blockOverrides struct {
	Number     *hexutil.Uint64 `json:"number"`
	Time       *hexutil.Uint64 `json:"time"`
	PrevRandao *common.Hash    `json:"prevRandao"`

	// The rest are constants here. Other values are refused.
	GasLimit     *hexutil.Uint64 `json:"gasLimit"`
	BaseFee      *hexutil.Big    `json:"baseFeePerGas"`
	BlobBaseFee  *hexutil.Big    `json:"blobBaseFee"`
	FeeRecipient *common.Address `json:"feeRecipient"`
	Withdrawals  []struct{}      `json:"withdrawals"`
	Difficulty   *hexutil.Big    `json:"difficulty"`
	BeaconRoot   *common.Hash    `json:"beaconRoot"`
}

// UnmarshalJSON implements json.Unmarshaler.
func (o *blockOverrides) UnmarshalJSON(data []byte) error {
	type fields blockOverrides
	return unmarshalAll(data, (*fields)(o))
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *accountOverride) UnmarshalJSON(data []byte) error {
	type fields accountOverride
	return unmarshalAll(data, (*fields)(a))
}

// unmarshalAll refuses a field that it does not know. Other nodes have other overrides, and other names for these.
func unmarshalAll(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

func (o *blockOverrides) check() error {
	if o == nil {
		return nil
	}
	differs := func(given *hexutil.Big, constant *big.Int) bool {
		return given != nil && given.ToInt().Cmp(constant) != 0
	}
	if o.GasLimit != nil && *o.GasLimit != entry.BlockGasLimit || differs(o.BaseFee, common.Big0) || differs(o.BlobBaseFee, common.Big1) ||
		orZero(o.FeeRecipient) != (common.Address{}) || len(o.Withdrawals) > 0 ||
		differs(o.Difficulty, common.Big0) || orZero(o.BeaconRoot) != (common.Hash{}) {
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "of a block only the number, the time and prevRandao can be overridden")
	}
	return nil
}

func (o stateOverrides) check() error {
	for address, account := range o {
		if account.State != nil && account.StateDiff != nil {
			return jsonrpc.Errorf(jsonrpc.InvalidParams, "account %s has both 'state' and 'stateDiff'", address)
		}
		if account.Code != nil && evm.IsPrecompile(address) {
			return jsonrpc.Errorf(jsonrpc.InvalidParams, "the code of a precompile, %s, can't be overridden", address)
		}
		if account.Code != nil && address == entry.Emitter {
			return jsonrpc.Errorf(jsonrpc.InvalidParams, "the code of %s, which opens each block, can't be overridden", address)
		}
		if account.MovePrecompile != nil {
			return jsonrpc.Errorf(jsonrpc.InvalidParams, "movePrecompileToAddress is not supported")
		}
	}
	return nil
}

// add puts later overrides on top.
func (o stateOverrides) add(later stateOverrides) {
	for address, given := range later {
		account := o[address]
		account.Balance, account.Nonce, account.Code = cmp.Or(given.Balance, account.Balance), cmp.Or(given.Nonce, account.Nonce), cmp.Or(given.Code, account.Code)
		if given.State != nil {
			account.State, account.StateDiff = maps.Clone(given.State), nil
		}
		for slot, value := range given.StateDiff {
			account.store(slot, value)
		}
		o[address] = account
	}
}

// apply puts the effects of a run on top.
func (o stateOverrides) apply(message *evm.Message, result *evm.Result) {
	o.add(stateOverrides{message.From: {Nonce: new(hexutil.Uint64(message.Nonce + 1))}})
	deployed := map[common.Hash]hexutil.Bytes{}
	for _, code := range result.Code {
		deployed[crypto.Keccak256Hash(code)] = code
	}
	for _, a := range result.Accesses {
		if a.After == a.Before {
			continue
		}
		account, value := o[a.Key.Address], new(uint256.Int).SetBytes32(a.After[:])
		switch a.Key.Kind {
		case entry.Balance:
			account.Balance = (*hexutil.U256)(value)
		case entry.Nonce:
			account.Nonce = new(hexutil.Uint64(value.Uint64()))
		case entry.Code:
			account.Code = &hashedCode{deployed[a.After], a.After}
			if entry.IsPointer(a.After) {
				account.Code.bytes = entry.PointerCode(a.After)
			}
		case entry.Storage:
			account.store(a.Key.Slot, a.After)
		}
		o[a.Key.Address] = account
	}
}

func (a *accountOverride) store(slot, value common.Hash) {
	switch {
	case a.State != nil:
		a.State[slot] = value
	case a.StateDiff != nil:
		a.StateDiff[slot] = value
	default:
		a.StateDiff = map[common.Hash]common.Hash{slot: value}
	}
}

// An overridden is a state as its overrides make it look.
type overridden struct {
	evm.State
	overrides stateOverrides
}

func (s overridden) Get(key entry.Key) (common.Hash, bool) {
	account := s.overrides[key.Address]
	switch {
	case key.Kind == entry.Balance && account.Balance != nil:
		return (*uint256.Int)(account.Balance).Bytes32(), true
	case key.Kind == entry.Nonce && account.Nonce != nil:
		return uint256.NewInt(uint64(*account.Nonce)).Bytes32(), true
	case key.Kind == entry.Code && account.Code != nil:
		return account.Code.hash, true
	case key.Kind == entry.Storage && account.State != nil:
		return account.State[key.Slot], true
	case key.Kind == entry.Storage:
		if value, ok := account.StateDiff[key.Slot]; ok {
			return value, true
		}
	}
	return s.State.Get(key)
}

func (s overridden) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	if code := s.overrides[address].Code; code != nil {
		return code.bytes, true
	}
	return s.State.Code(address, hash)
}
