package jstracer

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// gethState gives Weft's EVM the accounts of go-ethereum's state.
type gethState struct{ db *state.StateDB }

func (s gethState) Get(k entry.Key) (common.Hash, bool) {
	switch {
	case k.Kind == entry.Balance:
		return s.db.GetBalance(k.Address).Bytes32(), true
	case k.Kind == entry.Nonce:
		return uint256.NewInt(s.db.GetNonce(k.Address)).Bytes32(), true
	case k.Kind == entry.Code && s.db.GetCodeSize(k.Address) > 0:
		return s.db.GetCodeHash(k.Address), true
	}
	return common.Hash{}, true
}

func (s gethState) Code(a common.Address, _ common.Hash) ([]byte, bool) { return s.db.GetCode(a), true }

func TestAScriptSeesTheStateThatGoEthereumShows(t *testing.T) {
	senderKey, _ := crypto.GenerateKey()
	signerKey, _ := crypto.GenerateKey()
	sender, signer, contract := crypto.PubkeyToAddress(senderKey.PublicKey), crypto.PubkeyToAddress(signerKey.PublicKey), common.Address{1}
	sponsored, _ := types.SignSetCode(signerKey, types.SetCodeAuthorization{Address: contract, Nonce: 5})
	cleared, _ := types.SignSetCode(signerKey, types.SetCodeAuthorization{Nonce: 6})
	own, _ := types.SignSetCode(senderKey, types.SetCodeAuthorization{Address: contract, Nonce: 4})
	watched, _ := json.Marshal([]common.Address{sender, signer, contract, crypto.CreateAddress(sender, 3), {2}, {19: 4}})
	const look = `%s.map(a => toAddress(a)).map(a => [db.exists(a), db.getNonce(a), db.getBalance(a).toString(), toHex(db.getCode(a)), toHex(db.getState(a, toWord("01")))])`

	for name, msg := range map[string]evm.Message{
		"a sponsored authorization":         {To: &signer, Authorizations: []types.SetCodeAuthorization{sponsored}},
		"two of one signer":                 {To: &contract, Authorizations: []types.SetCodeAuthorization{sponsored, cleared}},
		"the sender's own":                  {To: &sender, Authorizations: []types.SetCodeAuthorization{own}},
		"a payment to a new account":        {To: &common.Address{2}, Value: uint256.Int{1}},
		"a deployment":                      {Data: program.New().Sstore(1, 2).Return(0, 1).Bytes()},
		"a deployment that fails":           {Data: program.New().Sstore(1, 2).Op(vm.INVALID).Bytes(), Value: uint256.Int{1}},
		"a deployment that destroys itself": {Data: program.New().Sstore(1, 2).Selfdestruct(common.Address{2}).Bytes(), Value: uint256.Int{1}},
	} {
		for when, step := range map[string]string{"at the end": "", "at each step": "this.seen.push(" + fmt.Sprintf(look, watched) + ")"} {
			t.Run(name+", "+when, func(t *testing.T) {
				db, _ := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
				db.SetNonce(sender, 3, tracing.NonceChangeUnspecified)
				db.SetBalance(sender, uint256.NewInt(9), tracing.BalanceChangeUnspecified)
				db.SetNonce(signer, 5, tracing.NonceChangeUnspecified)
				db.SetCode(contract, program.New().Sstore(1, 7).Bytes(), tracing.CodeChangeUnspecified)
				msg.From, msg.Nonce, msg.Gas = sender, 3, 500_000
				list := msg.Authorities(1)
				entry.Decide(list, sender, msg.Nonce, func(first entry.Authorization) uint64 { return db.GetNonce(first.Authority) })
				msg.Delegations = entry.NewDelegations(false, list)
				script := fmt.Sprintf("{seen: [], fault() {}, step(log, db) { %s }, result(ctx, db) { return [this.seen, "+look+"] }}", step, watched)

				got, err := (&Job{Script: script, ChainID: 1, Message: msg}).trace(gethState{db})
				if want := traceOnGoEthereum(t, db, script, &msg); string(got) != want || err != nil {
					t.Errorf("\n got %s, %v\nwant %s", got, err, want)
				}
			})
		}
	}
}

func traceOnGoEthereum(t *testing.T, db *state.StateDB, script string, msg *evm.Message) string {
	config, free := evm.ChainConfig(1), new(uint256.Int)
	tracer, err := tracers.DefaultDirectory.New(script, new(tracers.Context), nil, config)
	if err != nil {
		t.Fatal(err)
	}
	block := vm.BlockContext{CanTransfer: core.CanTransfer, Transfer: core.Transfer, BlockNumber: common.Big0, BaseFee: common.Big0, Random: new(common.Hash)}
	machine := vm.NewEVM(block, db, config, vm.Config{Tracer: tracer.Hooks})
	tracer.OnTxStart(machine.GetVMContext(), types.NewTx(&types.LegacyTx{Gas: msg.Gas}), msg.From)
	result, err := core.ApplyMessage(machine, &core.Message{
		From: msg.From, To: msg.To, Nonce: msg.Nonce, Value: &msg.Value, GasLimit: msg.Gas, Data: msg.Data,
		SetCodeAuthorizations: msg.Authorizations, GasPrice: free, GasFeeCap: free, GasTipCap: free,
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	db.Finalise(config.Rules(common.Big0, true, 0))
	tracer.OnTxEnd(&types.Receipt{GasUsed: result.UsedGas}, nil)
	trace, err := tracer.GetResult()
	if err != nil {
		t.Fatal(err)
	}
	return string(trace)
}
