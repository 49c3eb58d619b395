package evm

import (
	"math"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
)

// Without the budget, each of these would run for hours, or for most of a minute.
func TestABudgetStopsARun(t *testing.T) {
	p := program.New
	spin := func() *program.Program { return p().Op(vm.JUMPDEST, vm.PUSH0, vm.JUMP) }
	for name, code := range map[string]*program.Program{
		"a loop":           spin(),
		"in a callee":      p().Call(nil, b, 0, 0, 0, 0, 0),
		"in a constructor": p().Create2(spin().Bytes(), 0),
		"a precompile":     p().Mstore(blakeInput(math.MaxUint32), 0).StaticCall(nil, 9, 0, 213, 0, 0),
	} {
		r := NewMachine(1).Run(Env{Budget: 100_000}, &Message{From: sender, To: &a, Call: true, Gas: 1 << 42}, newMemory(code, spin()))
		if !reflect.DeepEqual(r, &Result{OverBudget: true}) {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

func TestABudgetIsExactAndInvisible(t *testing.T) {
	state := newMemory(program.New().Call(nil, b, 0, 0, 0, 0, 0), program.New().Op(vm.GAS, vm.PUSH0, vm.SSTORE))
	machine, msg := NewMachine(1), &Message{From: sender, To: &a, Nonce: 1, Gas: MaxTxGas}
	free := machine.Run(Env{}, msg, state)
	if r := machine.Run(Env{Budget: free.PeakGas - 1}, msg, state); !r.OverBudget {
		t.Errorf("one gas too little gave %+v", r)
	}
	if r := machine.Run(Env{Budget: free.PeakGas}, msg, state); r.OverBudget || !reflect.DeepEqual(r.Accesses, free.Accesses) {
		t.Errorf("just enough gave %+v, want %+v", r, free)
	}
}

func TestAPrecompileThatIsNotRunCostsNoBudget(t *testing.T) {
	for _, op := range []vm.OpCode{vm.CALL, vm.CALLCODE} {
		code := program.New().Mstore(blakeInput(1_000_000), 0).Push(0).Push(0).Push(213).Push(0).Push(math.MaxInt64).Push(9).Op(vm.GAS, op)
		tw, state, msg := newTwins(t), newMemory(code, program.New()), &Message{From: sender, To: &a, Nonce: 1, Gas: MaxTxGas}
		tw.checkBudget(Env{}, msg, state, tw.run(Env{}, msg, state, 0).PeakGas)
	}
}

func TestARunSaysWhatItReadOfItsBlock(t *testing.T) {
	for op, want := range map[vm.OpCode][2]bool{vm.CHAINID: {}, vm.NUMBER: {true, false}, vm.BLOCKHASH: {true, false}, vm.PREVRANDAO: {true, false}, vm.TIMESTAMP: {false, true}} {
		state := newMemory(program.New().StaticCall(nil, b, 0, 0, 0, 0), program.New().Op(vm.PUSH0, op, vm.STOP, vm.NUMBER, vm.TIMESTAMP))
		r := NewMachine(1).Run(Env{Budget: NoLimit}, &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000}, state)
		if got := [2]bool{r.ReadNumber, r.ReadTime}; got != want {
			t.Errorf("%v: read the number and the time: %v", op, got)
		}
	}
}

func TestAnUnfundedTransferIsWithinAnyBudget(t *testing.T) {
	msg := &Message{From: sender, To: &a, Nonce: 1, Gas: MaxTxGas}
	msg.Value.SetAllOne()
	if r := NewMachine(1).Run(Env{Budget: 100_000}, msg, newMemory(program.New(), program.New())); r.Err != ErrInsufficientFunds {
		t.Errorf("got %+v", r)
	}
}
