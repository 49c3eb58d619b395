package execute_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/verify"
)

// onlyCode is a state in which contracts have nothing but their code.
type onlyCode types.GenesisAlloc

func (s onlyCode) Get(k entry.Key) (common.Hash, bool) {
	if code := s[k.Address].Code; k.Kind == entry.Code && code != nil {
		return crypto.Keccak256Hash(code), true
	}
	return common.Hash{}, true
}

func (s onlyCode) Code(address common.Address, _ common.Hash) ([]byte, bool) {
	return s[address].Code, true
}

func TestTheCodeLimitFailsARunAsTheOracleSays(t *testing.T) {
	looks := map[string]func(*program.Program, common.Address){
		"hash": func(p *program.Program, a common.Address) { p.Push(a).Op(vm.EXTCODEHASH, vm.POP) },
		"size": func(p *program.Program, a common.Address) { p.Push(a).Op(vm.EXTCODESIZE, vm.POP) },
		"call": func(p *program.Program, a common.Address) { p.StaticCall(nil, a, 0, 0, 0, 0).Op(vm.POP) },
	}
	sender, looker := common.Address{'S'}, common.Address{'L'}
	for how, look := range looks {
		for _, different := range []int{limits.Codes, limits.Codes + 1} {
			t.Run(fmt.Sprint(how, different), func(t *testing.T) {
				// It writes, logs and calls a contract of its own making, and then looks at more contracts than codes.
				p := program.New().Sstore(1, 1).Push(0).Push(0).Op(vm.LOG0)
				p.Create2(program.New().ReturnData([]byte{byte(vm.STOP)}).Bytes(), 0).Op(vm.EXTCODESIZE, vm.POP)
				state := onlyCode{}
				for i := range different + 100 {
					address := common.BigToAddress(big.NewInt(int64(1000 + i)))
					state[address] = types.Account{Code: binary.BigEndian.AppendUint32(nil, uint32(i%(different-1)))}
					look(p, address)
				}
				state[looker] = types.Account{Code: p.Bytes()}

				oracle := verify.New(1)
				oracle.Load(types.GenesisAlloc(state))
				want, err := oracle.Apply(core.Message{From: sender, To: &looker, GasLimit: limits.TxGas}, verify.Block{})
				if err != nil {
					t.Fatal(err)
				}
				over := different > limits.Codes
				if written := oracle.Slot(looker, common.Hash{31: 1}) != (common.Hash{}); want.OK == over || written == over || oracle.Account(sender).Nonce != 1 {
					t.Fatalf("the oracle says %v, and wrote the slot: %v", want, written)
				}
				machine := evm.NewMachine(1)
				for range 2 {
					r := machine.Run(evm.Env{}, &evm.Message{From: sender, To: &looker, Gas: limits.TxGas}, state)
					if r.Aborted || errors.Is(r.Err, evm.ErrTooMuchCode) != over || r.GasUsed != uint64(want.GasUsed) {
						t.Fatalf("got %v with %d gas, want %v", r.Err, r.GasUsed, want)
					}
					for _, a := range r.Accesses {
						if hasSent := a.Key.Address == sender; over && (a.After != a.Before) != hasSent {
							t.Errorf("the failed run left %+v", a)
						}
					}
					if over && len(r.Logs)+len(r.Code) > 0 {
						t.Error("the failed run left logs or code")
					}
				}
			})
		}
	}
}
