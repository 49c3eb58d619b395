package traces

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// codeEverywhere is a state in which each address but the zero one has this code, followed by that address.
type codeEverywhere []byte

func (c codeEverywhere) Code(a common.Address, _ common.Hash) ([]byte, bool) {
	return slices.Concat(c, a[:]), true
}

func (c codeEverywhere) Get(k entry.Key) (common.Hash, bool) {
	if k.Kind != entry.Code || k.Address == (common.Address{}) {
		return common.Hash{}, true
	}
	return crypto.Keccak256Hash(c, k.Address[:]), true
}

func TestATransactionThatFailedForItsCodesHasATrace(t *testing.T) {
	looks := program.New()
	for i := range limits.Codes {
		looks.Push(1000+i).Op(vm.EXTCODEHASH, vm.POP)
	}
	r := &replay{config: new(traceConfig), origin: &tracers.Context{TxHash: common.Hash{1}}}
	tracer, err := tracers.DefaultDirectory.New("callTracer", r.origin, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	result := evm.NewMachine(1).Trace(evm.Env{}, &evm.Message{To: &common.Address{1}, Gas: limits.TxGas}, codeEverywhere(looks.Op(vm.STOP).Bytes()), tracer.Hooks)
	if !errors.Is(result.Err, evm.ErrTooMuchCode) {
		t.Fatalf("the run ended with %v", result.Err)
	}
	if _, err := r.resultOf(tracer, result); err != nil {
		t.Errorf("it has no trace: %v", err)
	}
}

// tooManyCodesInACall is a state in which a contract logs and calls another, which looks at the codes.
func tooManyCodesInACall() evm.State {
	code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0, vm.CALLDATASIZE)
	call := program.New().Call(nil, common.Address{2}, 0, 0, 1, 0, 0).Op(vm.STOP).Bytes()
	code.Push(code.Size() + 3 + len(call)).Op(vm.JUMPI).Append(call).Op(vm.JUMPDEST)
	for i := range limits.Codes {
		code.Push(1000+i).Op(vm.EXTCODEHASH, vm.POP)
	}
	return codeEverywhere(code.Op(vm.STOP).Bytes())
}

func TestTheTraceOfATransactionThatFailedForItsCodesShowsNoEffect(t *testing.T) {
	tracer, err := tracers.DefaultDirectory.New("callTracer", new(tracers.Context), []byte(`{"withLog":true}`), nil)
	if err != nil {
		t.Fatal(err)
	}
	evm.NewMachine(1).Trace(evm.Env{}, &evm.Message{To: &common.Address{1}, Gas: limits.TxGas}, tooManyCodesInACall(), tracer.Hooks)
	trace, err := tracer.GetResult()
	want := fmt.Sprintf(`["%#x",%[2]q,%[2]q]`, limits.TxGas, evm.ErrTooMuchCode)
	if got := gjson.GetBytes(trace, "[gasUsed,error,calls.0.error,logs,calls.0.logs]").Raw; got != want {
		t.Errorf("got %s and %v", trace, err)
	}
}
