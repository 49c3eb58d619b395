package dryrun

import (
	"context"
	"errors"
	"math/big"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A library is a source whose only state is code. Nothing may wait for the address outOfReach.
type library map[common.Address][]byte

var outOfReach = common.Address{0xde, 0xad}

func (l library) Read(_ context.Context, _ entry.Position, keys []entry.Key) ([]Answer, error) {
	if keys[0].Address == outOfReach {
		return nil, errors.New("it waits for a key that it does not need")
	}
	answers := make([]Answer, len(keys))
	for i, k := range keys {
		if answers[i].Found = k.Address != outOfReach; k.Kind == entry.Code && l[k.Address] != nil {
			answers[i].Value = crypto.Keccak256Hash(l[k.Address])
		}
	}
	return answers, nil
}

func (l library) Code(_ context.Context, address common.Address, _ common.Hash) ([]byte, error) {
	if address == outOfReach {
		return nil, errors.New("it waits for code that it does not need")
	}
	return l[address], nil
}

// addSizes returns a program that adds up the sizes of so many new codes, which have three bytes each.
func (l library) addSizes(codes int) *program.Program {
	p := program.New().Op(vm.PUSH0)
	for i := range codes {
		address := common.Address{17: 1, 18: byte(i >> 8), 19: byte(i)}
		l[address] = []byte{byte(vm.PUSH2), byte(i >> 8), byte(i)}
		p.Push(address).Op(vm.EXTCODESIZE, vm.ADD)
	}
	return p
}

// expectSum runs a program to its end, and checks the top of its stack.
func expectSum(t *testing.T, r *Runner, p *program.Program, want int) (runs int) {
	message := &evm.Message{Gas: evm.MaxTxGas, Data: p.Op(vm.PUSH0, vm.MSTORE).Return(0, 32).Bytes()}
	result, err := r.At(1).Do(t.Context(), evm.Env{}, func(m *evm.Machine, env evm.Env, state evm.State) *evm.Result {
		runs++
		return m.Run(env, message, state)
	})
	if err != nil {
		t.Fatal(err)
	}
	if got := new(big.Int).SetBytes(result.Output); result.Err != nil || got.Int64() != int64(want) {
		t.Errorf("got %v and %v, want %d", got, result.Err, want)
	}
	return runs
}

func TestACallDoesNotRunAgainForEachCodeThatItLacks(t *testing.T) {
	const codes = 2000
	for _, knowsHashes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := library{}
			r, p := On(l, 1), l.addSizes(codes)
			for address, code := range l {
				if knowsHashes {
					r.memory.witnessed(entry.Key{Address: address, Kind: entry.Code}, entry.Witness{Value: crypto.Keccak256Hash(code)})
				}
			}
			if runs := expectSum(t, r, p, 3*codes); runs > codes/20 {
				t.Errorf("it ran %d times", runs)
			}
		})
	}
}

// The call goes to a group that is down only if one of its codes is empty.
func TestACallWaitsForNothingThatItMeetsOnlyForLackOfCode(t *testing.T) {
	const codes = 30
	for _, look := range []vm.OpCode{vm.BALANCE, vm.EXTCODESIZE} {
		synctest.Test(t, func(t *testing.T) {
			l := library{}
			r, p := On(l, 1), l.addSizes(codes)
			r.memory.witnessed(entry.Key{Address: outOfReach, Kind: entry.Code}, entry.Witness{Value: common.Hash{1}})
			const end = 250
			p.Op(vm.DUP1).Push(3 * codes).Op(vm.EQ).Push(end).Op(vm.JUMPI).Push(outOfReach).Op(look)
			expectSum(t, r, p.Append(make([]byte, end-p.Size())).Op(vm.JUMPDEST), 3*codes)
		})
	}
}

// As Solidity does, the caller fails at once if a contract returns nothing. So going on without a code finds no other.
func TestACallThatNeedsEachContractsAnswerDoesNotRunAgainForEach(t *testing.T) {
	const codes = 600
	for _, knowsHashes := range []bool{false, true} {
		for _, look := range []vm.OpCode{vm.CALLDATALOAD, vm.SLOAD} {
			synctest.Test(t, func(t *testing.T) {
				l := library{}
				r, p := On(l, 1), program.New().Op(vm.PUSH0)
				for i := range codes {
					address := common.Address{17: 1, 18: byte(i >> 8), 19: byte(i)}
					l[address] = program.New().Push(i).Op(look, vm.ISZERO, vm.PUSH0, vm.MSTORE).Return(0, 32).Bytes()
					if knowsHashes {
						r.memory.witnessed(entry.Key{Address: address, Kind: entry.Code}, entry.Witness{Value: crypto.Keccak256Hash(l[address])})
					}
					p.StaticCall(nil, address, 0, 0, 0, 0).Op(vm.POP).Push(32).Op(vm.PUSH0, vm.PUSH0, vm.RETURNDATACOPY, vm.PUSH0, vm.MLOAD, vm.ADD)
				}
				if runs := expectSum(t, r, p, codes); runs > codes/20 {
					t.Errorf("with %v and knowsHashes=%v, it ran %d times", look, knowsHashes, runs)
				}
			})
		}
	}
}
