package verify

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

var alice, bob, contract = common.Address{0xa}, common.Address{0xb}, common.Address{0xc}

func oracleWith(code *program.Program) *Oracle {
	o := New(7)
	o.Load(types.GenesisAlloc{alice: {Balance: big.NewInt(10)}, contract: {Nonce: 1, Code: code.Bytes()}})
	return o
}

func TestBlockContext(t *testing.T) {
	chain, ancestry := NewChain(), entry.Ancestry("")
	for n := uint64(1); n <= 8; n++ {
		if err := chain.Reach(Block{Number: n, Time: 40 + n/3, Mix: entry.MixSeed{1}.Mix(n)}); err != nil {
			t.Fatal(err)
		}
		ancestry = ancestry.Next(40+n/3, entry.MixSeed{1}.Mix(n))
	}
	for op, want := range map[vm.OpCode]common.Hash{
		vm.COINBASE: {}, vm.BASEFEE: {}, vm.GASPRICE: {}, vm.PREVRANDAO: {9},
		vm.BLOBBASEFEE: {31: 1}, vm.CHAINID: {31: 7}, vm.NUMBER: {31: 9}, vm.TIMESTAMP: {31: 50},
		vm.GASLIMIT: uint256.NewInt(entry.BlockGasLimit).Bytes32(), vm.BLOCKHASH: ancestry.Hash(),
	} {
		o := oracleWith(program.New().Push(8).Op(op).Push(0).Op(vm.MSTORE).Return(0, 32))
		o.SetBlockHashes(chain.Hash)
		got, err := o.Call(core.Message{From: bob, To: &contract, GasLimit: 1e5, GasPrice: uint256.NewInt(5)}, Block{Number: 9, Time: 50, Mix: common.Hash{9}})
		if err != nil || common.BytesToHash(got) != want {
			t.Errorf("%v: got %x, %v", op, got, err)
		}
	}
}

func TestLackingTheValueUsesTheNonceAndTheLeastGas(t *testing.T) {
	o := oracleWith(program.New())
	msg := core.Message{From: alice, To: &bob, Value: uint256.NewInt(11), GasLimit: 1e5, Data: []byte{1, 0}}
	if got, err := o.Apply(msg, Block{}); err != nil || got.OK || got.GasUsed != 21000+5*10 {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := o.Apply(msg, Block{}); err == nil {
		t.Error("the nonce ran twice")
	}
	msg.Nonce, msg.Value = 1, uint256.NewInt(10)
	if got, err := o.Apply(msg, Block{}); err != nil || !got.OK || !slices.Contains(o.Touched(), alice) {
		t.Errorf("got %v, %v, touching %v", got, err, o.Touched())
	}
}

func TestStateOutlivesItsStateDBAndCallsLeaveNone(t *testing.T) {
	o := oracleWith(program.New().Push(0).Op(vm.SLOAD).Push(1).Op(vm.ADD).Push(0).Op(vm.SSTORE))
	const n = 2*txsPerStateDB + 1
	for nonce := range uint64(n) {
		msg := core.Message{From: bob, Nonce: nonce, To: &contract, GasLimit: 1e5}
		o.Call(msg, Block{})
		if _, err := o.Apply(msg, Block{}); err != nil {
			t.Fatal(err)
		}
	}
	if got := o.StateDB().GetState(contract, common.Hash{}).Big(); got.Int64() != n || !slices.Equal(o.Touched(), []common.Address{contract}) {
		t.Errorf("counted %v of %d, touching %v", got, n, o.Touched())
	}
}

func TestARunFailsForABlockHashThatTheOracleLacks(t *testing.T) {
	o := oracleWith(program.New().Push(8).Op(vm.BLOCKHASH))
	if _, err := o.Apply(core.Message{From: bob, To: &contract, GasLimit: 1e5}, Block{Number: 9, Time: 50}); err == nil {
		t.Error("it made up a hash")
	}
}

func TestALargestContractRunsAfterMuchOtherCode(t *testing.T) {
	o, largest := New(7), make([]byte, params.MaxCodeSize)
	o.world.keepCode(common.Hash{1}, make([]byte, 257<<20))
	o.Load(types.GenesisAlloc{contract: {Nonce: 1, Code: largest}})
	o.flush()
	if _, err := o.Apply(core.Message{From: alice, To: &contract, GasLimit: 1e5}, Block{}); err != nil {
		t.Error(err)
	}
}
