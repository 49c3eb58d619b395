package execute_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
)

func TestAnEntryIsVoidBeyondItsClaimOfGas(t *testing.T) {
	contract := common.Address{0xc0}
	code := program.New().Op(vm.GAS, vm.PUSH0, vm.SSTORE).Bytes()
	run := func(claim, budget uint64) (*entry.Outcome, bool) {
		claims := entry.Claims{{Key: entry.Key{Address: contract, Kind: entry.Code}}, {Key: entry.Key{Address: contract}, Write: true}}
		work := &entry.Work{Entry: &entry.Entry{Attempt: entry.Attempt{Claims: claims, GasClaim: claim}}, Inputs: []common.Hash{crypto.Keccak256Hash(code), {}}}
		msg := &evm.Message{From: common.Address{0xa0}, To: &contract, Nonce: 1, Gas: evm.MaxTxGas}
		return execute.New(1).RunWithin(budget, work, msg, func(common.Hash) ([]byte, bool) { return code, true })
	}
	free, _ := run(0, 0)
	gas := free.GasUsed
	for _, budget := range []uint64{0, gas, 2 * gas} {
		if o, _ := run(gas, budget); o.Verdict != entry.Committed || o.Digest != free.Digest {
			t.Errorf("just enough gas, and a budget of %d, gave %+v, want %+v", budget, o, free)
		}
		if o, _ := run(gas-1, budget); o.Verdict != entry.Void || o.GasUsed != 0 || o.Changes[1].After != (common.Hash{}) {
			t.Errorf("one gas too little, and a budget of %d, gave %+v", budget, o)
		}
	}
	if o, overBudget := run(gas-1, gas-2); o != nil || !overBudget {
		t.Errorf("a budget below the claim gave %+v", o)
	}
}
