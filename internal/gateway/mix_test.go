//go:build slow

package gateway_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
)

// The slot that this contract writes is its block's mix, so the gateway has to foresee that.
func TestPrevrandaoIsTheServedMix(t *testing.T) {
	u := newUser(t)
	contract := u.deploy(program.New().Push(1).Op(vm.PREVRANDAO, vm.SSTORE, vm.PREVRANDAO, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0).Return(0, 32))
	for range 5 {
		receipt := u.send(contract, nil)
		hash := receipt.Get("transactionHash").Str
		mix := u.call("eth_getBlockByHash", receipt.Get("blockHash").Str, false).Get("mixHash")
		if common.HexToHash(mix.Str) == (common.Hash{}) {
			t.Fatal("the mix is zero")
		}
		u.equal("in the transaction", receipt.Get("logs.0.data"), mix)
		u.equal("in a call", u.call("eth_call", object{"to": contract}, receipt.Get("blockNumber").Str), mix)
		u.equal("in a trace", u.call("debug_traceTransaction", hash, object{"tracer": "callTracer"}).Get("output"), mix)
		u.equal("attempts", u.call("weft_attempts", hash).Get("#"), 1)
	}
	for _, chosen := range []common.Hash{{}, {7}} {
		override := object{"prevRandao": chosen}
		u.equal("overridden", u.call("eth_call", object{"to": contract}, "latest", nil, override), chosen.Hex())
		simulated := u.call("eth_simulateV1", object{"blockStateCalls": []object{{"blockOverrides": override, "calls": []object{{"to": contract}}}}})
		u.equal("simulated", simulated.Get("0.[mixHash,calls.0.returnData]"), `["`+chosen.Hex()+`","`+chosen.Hex()+`"]`)
	}
}

// Bug 324. The same questions are asked from one old block, so any true value of a later block in their answers was worked out, and not looked up.
func TestNoAnswerForetellsABlock(t *testing.T) {
	const ahead = 30
	u := newUser(t)
	look := program.New().Op(vm.PREVRANDAO, vm.PUSH0, vm.MSTORE, vm.PREVRANDAO, vm.SLOAD)
	look.Push(1).Op(vm.NUMBER, vm.SUB, vm.BLOCKHASH, vm.DUP1, vm.SLOAD, vm.POP).Push(32).Op(vm.MSTORE).Push(64).Op(vm.PUSH0, vm.REVERT)
	call := object{"input": hexutil.Bytes(look.Bytes())}
	base := number(u.send(&u.address, nil).Get("blockNumber"))
	at := hexutil.Uint64(base)

	var answers strings.Builder
	ask := func(method string, params ...any) {
		answer, err := u.try(method, params...)
		if answers.WriteString(answer.Raw); err != nil {
			answers.WriteString(u.fails(3, "reverted", method, params...).(string))
		}
	}
	var blocks []object
	var secrets []string
	for n := base + 1; n <= base+ahead; n++ {
		block := u.awaitBlock(n)
		secrets = append(secrets, block.Get("hash").Str, block.Get("mixHash").Str)
		override := object{"number": hexutil.Uint64(n), "time": block.Get("timestamp").Str}
		blocks = append(blocks, object{"blockOverrides": override, "calls": []object{call}})
		ask("eth_call", call, at, nil, override)
		ask("eth_estimateGas", call, at, nil, override)
		ask("debug_traceCall", call, at, object{"blockOverrides": override})
	}
	ask("eth_createAccessList", call, at)
	ask("eth_simulateV1", object{"blockStateCalls": blocks}, at)
	known := common.HexToHash(u.awaitBlock(base).Get("mixHash").Str)
	answers.WriteString(crypto.Keccak256Hash(known[:]).Hex())
	for i, secret := range secrets {
		if strings.Contains(answers.String(), secret[2:]) {
			t.Errorf("from block %d, the %s of block %d could be worked out", base, []string{"hash", "mix"}[i%2], base+1+uint64(i/2))
		}
	}
}
