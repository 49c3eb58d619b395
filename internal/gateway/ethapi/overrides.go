package ethapi

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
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
	Code           *hexutil.Bytes              `json:"code"`
	State          map[common.Hash]common.Hash `json:"state"` // all of the storage
	StateDiff      map[common.Hash]common.Hash `json:"stateDiff"`
	MovePrecompile *common.Address             `json:"movePrecompileToAddress"`
}

type blockOverrides struct {
	Number *hexutil.Uint64 `json:"number"`
	Time   *hexutil.Uint64 `json:"time"`
}

func (o stateOverrides) check() error {
	for address, account := range o {
		if account.State != nil && account.StateDiff != nil {
			return jsonrpc.Errorf(jsonrpc.InvalidParams, "account %s has both 'state' and 'stateDiff'", address)
		}
		if account.MovePrecompile != nil {
			return jsonrpc.Errorf(jsonrpc.InvalidParams, "movePrecompileToAddress is not supported")
		}
	}
	return nil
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
		if len(*account.Code) == 0 {
			return common.Hash{}, true
		}
		return crypto.Keccak256Hash(*account.Code), true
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
		return *code, true
	}
	return s.State.Code(address, hash)
}
