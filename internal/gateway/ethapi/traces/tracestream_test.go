package traces

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/ethapi/calls"
	"weft.dev/weft/internal/model/limits"
)

// randomCalls returns code that logs, creates, calls the contracts after its own, and ends in any way.
func randomCalls(r *rand.Rand, own byte) []byte {
	p, gas := program.New(), uint256.NewInt(3_000_000>>own)
	for range r.IntN(5) {
		switch callee := (common.Address{own + 1 + byte(r.IntN(2))}); r.IntN(6) {
		case 0:
			p.Push(7).Push(r.IntN(9)).Push(0).Op(vm.LOG0 + vm.OpCode(r.IntN(2)))
		case 1:
			p.Create2(randomCalls(r, own+1), r.Uint64())
		case 2:
			p.DelegateCall(gas, callee, 0, r.IntN(9), 0, 0)
		case 3:
			p.StaticCall(gas, callee, 0, r.IntN(9), 0, 0)
		default:
			p.Call(gas, callee, r.IntN(2), 0, r.IntN(99), 0, 0)
		}
	}
	switch r.IntN(8) {
	case 0:
		p.Op(vm.INVALID)
	case 1:
		p.Selfdestruct(1)
	case 2:
		p.Mstore(common.FromHex("08c379a0"), 0).Push(32).Push(4).Op(vm.MSTORE).Push(r.IntN(3)).Push(36).Op(vm.MSTORE).Push(100 * r.IntN(2)).Push(0).Op(vm.REVERT)
	default:
		p.Return(0, r.IntN(3))
	}
	return p.Bytes()
}

// randomRun returns a call of some contracts with such code.
func randomRun(seed uint64) (*rand.Rand, evm.Env, *evm.Message, evm.State) {
	r, state := rand.New(rand.NewPCG(seed, 0)), calls.Overridden{State: emptyState{}, Overrides: calls.StateOverrides{}}
	for i := range byte(5) {
		code := randomCalls(r, i+1)
		state.Overrides[common.Address{i + 1}] = calls.AccountOverride{Code: calls.NewHashedCode(code), Balance: (*hexutil.U256)(uint256.NewInt(1))}
	}
	return r, evm.Env{NoDeploy: seed%7 == 0}, &evm.Message{To: &common.Address{1}, Gas: 9_000_000, Value: uint256.Int{seed % 50 / 49}}, state
}

func TestTheTraceThatIsWrittenInPartsIsCallTracers(t *testing.T) {
	machine := evm.NewMachine(1)
	for seed := range uint64(300) {
		r, env, msg, state := randomRun(seed)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { compareTraces(t, r, machine, env, msg, state) })
	}
}

// The contract logs and calls another, whose run is stopped amid its looks at codes.
func TestSoIsThatOfATransactionThatFailedForItsCodes(t *testing.T) {
	compareTraces(t, rand.New(rand.NewPCG(1, 0)), evm.NewMachine(1), evm.Env{}, &evm.Message{To: &common.Address{1}, Gas: limits.TxGas}, tooManyCodesInACall())
}

func compareTraces(t *testing.T, r *rand.Rand, machine *evm.Machine, env evm.Env, msg *evm.Message, state evm.State) {
	for _, options := range []calltrace.Options{{WithLog: true}, {WithLog: true, OnlyTopCall: true}} {
		compareTracesWith(t, options, r, machine, env, msg, state)
	}
}

func compareTracesWith(t *testing.T, options calltrace.Options, r *rand.Rand, machine *evm.Machine, env evm.Env, msg *evm.Message, state evm.State) {
	config, _ := json.Marshal(options)
	tracer, err := tracers.DefaultDirectory.New(callTracer, new(tracers.Context), config, evm.ChainConfig(1))
	if err != nil {
		t.Fatal(err)
	}
	machine.Trace(env, msg, state, numberLogs(tracer, 5).Hooks)
	theirs, _ := tracer.GetResult()

	whole, ours := calltrace.Writer{FirstLog: 5}, []byte(nil)
	machine.Trace(env, msg, state, whole.Hooks(options))
	for start := 0; start < whole.Length; {
		part := calltrace.Writer{Text: ours, Start: start, End: start + 1 + r.IntN(whole.Length/4), WillFail: whole.Failed, FirstLog: 5}
		machine.Trace(env, msg, state, part.Hooks(options))
		ours, start = part.Text, part.End
	}
	var got, want any
	if json.Unmarshal(ours, &got) != nil || json.Unmarshal(theirs, &want) != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("\n got %s\nwant %s", ours, theirs)
	}
}
