package calls

import (
	"cmp"
	"maps"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/entry"
)

// StateOverrides replace parts of the state for one call.
type StateOverrides map[common.Address]AccountOverride

type AccountOverride struct {
	Balance        *hexutil.U256               `json:"balance"`
	Nonce          *hexutil.Uint64             `json:"nonce"`
	Code           *HashedCode                 `json:"code"`
	State          map[common.Hash]common.Hash `json:"state"` // all of the storage
	StateDiff      map[common.Hash]common.Hash `json:"stateDiff"`
	MovePrecompile *common.Address             `json:"movePrecompileToAddress"`
}

// HashedCode is hashed once. It may be megabytes, and each of thousands of calls asks for its hash at no cost in gas.
type HashedCode struct {
	bytes hexutil.Bytes
	hash  common.Hash // the value of its Code key
}

// NewHashedCode also takes a delegation, or no code.
func NewHashedCode(code []byte) *HashedCode {
	delegate, _ := types.ParseDelegation(code)
	c := &HashedCode{code, entry.PointerTo(delegate)}
	if c.hash == (common.Hash{}) && len(code) > 0 {
		c.hash = crypto.Keccak256Hash(code)
	}
	return c
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *HashedCode) UnmarshalJSON(input []byte) error {
	err := c.bytes.UnmarshalJSON(input)
	*c = *NewHashedCode(c.bytes)
	return err
}

// BlockOverrides replace what a call sees of its block.
type BlockOverrides struct {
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
func (o *BlockOverrides) UnmarshalJSON(data []byte) error {
	type fields BlockOverrides
	return ethapi.UnmarshalAll(data, (*fields)(o))
}

// UnmarshalJSON implements json.Unmarshaler.
func (a *AccountOverride) UnmarshalJSON(data []byte) error {
	type fields AccountOverride
	return ethapi.UnmarshalAll(data, (*fields)(a))
}

func (o *BlockOverrides) check() error {
	if o == nil {
		return nil
	}
	differs := func(given *hexutil.Big, constant *big.Int) bool {
		return given != nil && given.ToInt().Cmp(constant) != 0
	}
	if o.GasLimit != nil && *o.GasLimit != entry.BlockGasLimit || differs(o.BaseFee, common.Big0) || differs(o.BlobBaseFee, common.Big1) ||
		ethapi.OrZero(o.FeeRecipient) != (common.Address{}) || len(o.Withdrawals) > 0 ||
		differs(o.Difficulty, common.Big0) || ethapi.OrZero(o.BeaconRoot) != (common.Hash{}) {
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "of a block only the number, the time and prevRandao can be overridden")
	}
	return nil
}

func (o StateOverrides) check() error {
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
func (o StateOverrides) add(later StateOverrides) {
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

// changedBytes is about what apply keeps of a run. A key that the overrides had was never fetched, so nothing else has counted it.
func changedBytes(result *evm.Result) (bytes int) {
	const slotBytes, accountBytes = 160, 512 // in maps with room to spare
	for i := range result.Accesses {
		if a := &result.Accesses[i]; a.After != a.Before && a.Key.Kind == entry.Storage {
			bytes += slotBytes
		} else if a.After != a.Before {
			bytes += accountBytes
		}
	}
	for _, code := range result.Code {
		bytes += len(code)
	}
	return bytes
}

// apply puts the effects of a run on top.
func (o StateOverrides) apply(message *evm.Message, result *evm.Result) {
	o.add(StateOverrides{message.From: {Nonce: new(hexutil.Uint64(message.Nonce + 1))}})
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
			account.Code = &HashedCode{deployed[a.After], a.After}
			if entry.IsPointer(a.After) {
				account.Code.bytes = entry.PointerCode(a.After)
			}
		case entry.Storage:
			account.store(a.Key.Slot, a.After)
		}
		o[a.Key.Address] = account
	}
}

func (a *AccountOverride) store(slot, value common.Hash) {
	switch {
	case a.State != nil:
		a.State[slot] = value
	case a.StateDiff != nil:
		a.StateDiff[slot] = value
	default:
		a.StateDiff = map[common.Hash]common.Hash{slot: value}
	}
}

// run leaves a call with overrides to the interpreter. Compiled traces are shared with transactions, and one difference turns them off for all.
// So they never meet code that nobody has deployed, or a state that no transaction could make.
func (o StateOverrides) run(machine *evm.Machine, env evm.Env, message *evm.Message, state evm.State) *evm.Result {
	if len(o) == 0 {
		return machine.Run(env, message, state)
	}
	return machine.Trace(env, message, Overridden{state, o}, nil)
}

// An Overridden is a state as its overrides make it look.
type Overridden struct {
	evm.State
	Overrides StateOverrides
}

func (s Overridden) Get(key entry.Key) (common.Hash, bool) {
	account := s.Overrides[key.Address]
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

func (s Overridden) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	if code := s.Overrides[address].Code; code != nil {
		return code.bytes, true
	}
	return s.State.Code(address, hash)
}
