package execute_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/compat"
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

func TestAnEntryIsVoidBeyondItsClaimOfLogs(t *testing.T) {
	contract := common.Address{0xc0}
	code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0, vm.PUSH0, vm.PUSH0, vm.LOG0).Bytes()
	claims := entry.Claims{{Key: entry.Key{Address: contract, Kind: entry.Code}}, {Key: entry.Key{Address: contract, Kind: entry.Logs}}}
	claims = append(claims, entry.Claim{Key: entry.Key{Address: common.Address{0xc1}, Kind: entry.Code}, Write: true}) // it was predicted to deploy
	for _, c := range []struct {
		rules    compat.Version
		claim    uint32
		noDeploy bool
		want     entry.Verdict
	}{
		{compat.Version2, 0, false, entry.Void}, {compat.Version2, 1, false, entry.Void},
		{compat.Version2, 2, false, entry.Committed}, {compat.Version2, 3, false, entry.Committed},
		{compat.Version2, 2, true, entry.Void}, {compat.Version1, 0, false, entry.Committed},
	} {
		e := &entry.Entry{Place: entry.Place{Rules: c.rules, NoDeploy: c.noDeploy}, Attempt: entry.Attempt{Claims: claims, LogClaim: c.claim}}
		work := &entry.Work{Entry: e, Inputs: []common.Hash{crypto.Keccak256Hash(code), {}, {}}}
		msg := &evm.Message{From: common.Address{0xa0}, To: &contract, Nonce: 1, Gas: 100_000}
		if o := execute.New(1).Run(work, msg, func(common.Hash) ([]byte, bool) { return code, true }); o.Verdict != c.want {
			t.Errorf("two logs, under rules %d with a claim of %d, have verdict %d", c.rules, c.claim, o.Verdict)
		}
	}
}

func TestOnlyRules1KeepTheCodeThatADeploymentCouldNotStore(t *testing.T) {
	msg := &evm.Message{From: common.Address{0xa0}, Nonce: 1, Gas: 90_000, Data: program.New().Return(0, 500).Bytes()}
	var claims entry.Claims
	for _, access := range evm.NewMachine(1).Run(evm.Env{}, msg, onlyCode{}).Accesses {
		claims = append(claims, entry.Claim{Key: access.Key})
	}
	for rules, want := range map[compat.Version]int{compat.Version1: 500, compat.Version2: 0} {
		e := &entry.Entry{Place: entry.Place{Rules: rules}, Attempt: entry.Attempt{Claims: claims}}
		o := execute.New(1).Run(&entry.Work{Entry: e, Inputs: make([]common.Hash, len(claims))}, msg, nil)
		if o.Verdict != entry.Reverted || len(o.Output) != want {
			t.Errorf("under rules %d it has verdict %d and %d bytes of output", rules, o.Verdict, len(o.Output))
		}
	}
}

func TestAnEntryIsVoidBeyondTheBytesOfLogsThatItClaims(t *testing.T) {
	contract, code := common.Address{0xc0}, program.New().Push(1000).Op(vm.PUSH0, vm.LOG0).Bytes()
	claims := entry.Claims{{Key: entry.Key{Address: contract, Kind: entry.Code}}, {Key: entry.Key{Address: contract, Kind: entry.Logs}}}
	for _, c := range []struct {
		rules     compat.Version
		predicted int
		want      entry.Verdict
	}{
		{compat.Version3, 0, entry.Void}, {compat.Version3, 800, entry.Void}, {compat.Version3, 900, entry.Committed}, {compat.Version2, 0, entry.Committed},
	} {
		e := &entry.Entry{Place: entry.Place{Rules: c.rules}, Attempt: entry.Attempt{Claims: claims, LogClaim: entry.ClaimLogs([]entry.Log{{Data: make([]byte, c.predicted)}})}}
		work := &entry.Work{Entry: e, Inputs: []common.Hash{crypto.Keccak256Hash(code), {}}}
		msg := &evm.Message{From: common.Address{0xa0}, To: &contract, Nonce: 1, Gas: 100_000}
		if o := execute.New(1).Run(work, msg, func(common.Hash) ([]byte, bool) { return code, true }); o.Verdict != c.want {
			t.Errorf("1,000 bytes, under rules %d with %d predicted, have verdict %d", c.rules, c.predicted, o.Verdict)
		}
	}
}
