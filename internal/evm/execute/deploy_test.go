package execute_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/ops/verify"
)

func TestARunThatMayNotDeployFailsAsTheOracleSays(t *testing.T) {
	const gas = 1_000_000
	sender, factory, helper := common.Address{'S'}, common.Address{'F'}, common.Address{'H'}
	lasting := program.New().ReturnData([]byte{byte(vm.CALLER), byte(vm.SELFDESTRUCT)}).Bytes() // until it is called
	begin := func() *program.Program { return program.New().Sstore(1, 1).Op(vm.PUSH0, vm.PUSH0, vm.LOG0) }
	for name, c := range map[string]struct {
		factory, helper *program.Program
		fails           bool
	}{
		"CREATE2":            {factory: begin().Create2(lasting, 0), fails: true},
		"CREATE":             {factory: begin().Mstore(lasting, 0).Push(len(lasting)).Op(vm.PUSH0, vm.PUSH0, vm.CREATE), fails: true},
		"in an inner call":   {begin().Call(nil, helper, 0, 0, 0, 0, 0), begin().Create2(lasting, 0), true},
		"by the transaction": {fails: true},
		"reverted":           {begin().Call(nil, helper, 0, 0, 0, 0, 0), begin().Create2(lasting, 0).Op(vm.PUSH0, vm.PUSH0, vm.REVERT), false},
		"without code":       {factory: begin().Create2([]byte{byte(vm.STOP)}, 0)},
		"destroyed again":    {factory: begin().Create2(lasting, 0).Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.DUP6, vm.GAS, vm.CALL)},
		"no creation":        {factory: begin()},
	} {
		t.Run(name, func(t *testing.T) {
			state, msg := onlyCode{}, &evm.Message{From: sender, Gas: gas, Data: lasting}
			if c.factory != nil {
				state[factory], msg.To = types.Account{Code: c.factory.Bytes()}, &factory
			}
			if c.helper != nil {
				state[helper] = types.Account{Code: c.helper.Bytes()}
			}
			oracle := verify.New(1)
			oracle.Load(types.GenesisAlloc(state))
			want, err := oracle.Apply(core.Message{From: sender, To: msg.To, GasLimit: gas, Data: msg.Data}, verify.Block{NoDeploy: true})
			written := oracle.Slot(factory, common.Hash{31: 1}) != common.Hash{}
			if err != nil || want.OK == c.fails || written == c.fails || c.fails != (want.GasUsed == gas) || oracle.Account(sender).Nonce != 1 {
				t.Fatalf("the oracle says %v, %v, and wrote the slot: %v", want, err, written)
			}

			machine, env := evm.NewMachine(1), evm.Env{NoDeploy: true}
			free := machine.Run(evm.Env{}, msg, state)
			var shown error
			hooks := &tracing.Hooks{OnExit: func(_ int, _ []byte, _ uint64, err error, _ bool) { shown = err }}
			for _, r := range []*evm.Result{machine.Trace(env, msg, state, hooks), machine.Run(env, msg, state), machine.Run(env, msg, state)} {
				if (r.Err == evm.ErrMayNotDeploy) != c.fails || shown != r.Err || r.GasUsed != uint64(want.GasUsed) || len(r.Logs) != int(want.Logs) || len(r.Code) > 0 {
					t.Fatalf("got %+v, and the tracer saw %v; want %v", r, shown, want)
				}
				if r.PeakGas != free.PeakGas || !slices.EqualFunc(r.Accesses, free.Accesses, func(a, b evm.Access) bool { return a.Key == b.Key }) {
					t.Error("it needs other claims than a run that may deploy")
				}
				for _, a := range r.Accesses {
					if hasSent := a.Key.Address == sender; c.fails && (a.After != a.Before) != hasSent {
						t.Errorf("the failed run left %+v", a)
					}
				}
			}
			if !evm.Traces.On() {
				t.Error("the compiled traces have differed from the interpreter")
			}
		})
	}
}
