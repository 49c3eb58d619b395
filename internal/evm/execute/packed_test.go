package execute_test

import (
	"reflect"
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

func TestAPackedRunGivesBackItsInputsAndItsWholeOutcome(t *testing.T) {
	contract := common.Address{0xc0}
	code := program.New().Op(vm.PUSH0, vm.SLOAD, vm.DUP1).Push(1).Op(vm.SSTORE).Push(40).Op(vm.PUSH0, vm.LOG1).Bytes()
	claims := entry.Claims{
		{Key: entry.Key{Address: contract}, Writer: 3},
		{Key: entry.Key{Address: contract, Slot: common.Hash{31: 1}}, Write: true, Group: 2},
		{Key: entry.Key{Address: contract, Kind: entry.Code}, Writer: 2},
	}
	e := &entry.Entry{Place: entry.Place{Position: 4, Rules: compat.Version3}, Attempt: entry.Attempt{Claims: claims, LogClaim: 1}}
	msg := &evm.Message{From: common.Address{0xa0}, To: &contract, Nonce: 1, Gas: 100_000}
	for isDoomed, verdict := range map[bool]entry.Verdict{false: entry.Committed, true: entry.Void} {
		work := &entry.Work{Entry: e, Inputs: []common.Hash{{7}, {}, crypto.Keccak256Hash(code)}, Code: [][]byte{code}, Doomed: isDoomed}
		outcome := execute.New(1).Run(work, msg, nil)
		if outcome.Verdict != verdict {
			t.Fatalf("the verdict is %d, want %d", outcome.Verdict, verdict)
		}
		inputs, packed := entry.RunInputs(work.AppendInputs(nil)), entry.RunOutcome(outcome.AppendRun(nil))
		if got, err := inputs.Unpack(e); err != nil || !reflect.DeepEqual(got, work) {
			t.Errorf("the inputs came back as %+v (%v), want %+v", got, err, work)
		}
		if got, err := packed.Unpack(work); err != nil || !reflect.DeepEqual(got, outcome) {
			t.Errorf("the outcome came back as %+v (%v), want %+v", got, err, outcome)
		}
		for cut := range len(inputs) {
			if _, err := inputs[:cut].Unpack(e); err == nil {
				t.Errorf("the first %d bytes pass for the inputs", cut)
			}
		}
		for cut := range len(packed) {
			if _, err := packed[:cut].Unpack(work); err == nil {
				t.Errorf("the first %d bytes pass for the outcome", cut)
			}
		}
	}
}
