//go:build slow

package gateway_test

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/tidwall/gjson"
)

func TestTheGatewayOfASendGivesTheSameReceiptAsTheLog(t *testing.T) {
	u := newUser(t)
	for _, code := range [][]byte{{0x5f, 0x5f, 0x5f, 0xa1}, {0x60, 0x01, 0x5f, 0xfd}} { // one logs, and one reverts with a byte
		hash := u.call("eth_sendRawTransaction", u.next(nil, code)).Str
		var own json.RawMessage
		u.equal("error", u.sends.Call(&own, "eth_getTransactionReceipt", hash), nil)
		u.equal("receipt", string(own), u.call("eth_getTransactionReceipt", hash).Raw)
	}
}

func (u *user) failToDeploy(init []byte, gas uint64) (receipt gjson.Result) {
	u.nonce++
	receipt = u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: u.nonce - 1, Data: init, Gas: gas}))
	u.equal("status", receipt.Get("status").Str, "0x0")
	u.equal("the other gateway's", u.call("eth_getTransactionReceipt", receipt.Get("transactionHash").Str).Raw, receipt.Raw)
	return receipt
}

var revertsWithAByte = program.New().Push(1).Op(vm.PUSH0, vm.REVERT).Bytes()

func TestADeploymentThatCannotStoreItsCodeHasNoRevertReason(t *testing.T) {
	u := newUser(t)
	u.equal("without the gas for it", u.failToDeploy(program.New().Return(0, 500).Bytes(), 90_000).Get("revertReason").Raw, "")
	u.equal("too long", u.failToDeploy(program.New().Return(0, 28<<10).Bytes(), 9_000_000).Get("revertReason").Raw, "")
	u.equal("with a reserved first byte", u.failToDeploy(program.New().ReturnData([]byte{0xef, 0}).Bytes(), 90_000).Get("revertReason").Raw, "")
	calls := []object{{"input": hexutil.Bytes(program.New().Return(0, 500).Bytes()), "gas": hexutil.Uint64(90_000)}}
	u.equal("simulated", u.call("eth_simulateV1", simulated(object{"calls": calls})).Get("0.calls.0.[status,returnData]").Raw, `["0x0","0x"]`)
	u.equal("a revert", u.failToDeploy(revertsWithAByte, 90_000).Get("revertReason").Str, "0x00")
}

func TestADeploymentThatRevertsWithItsLastGasHasItsReason(t *testing.T) {
	u := newUser(t)
	used := number(u.failToDeploy(revertsWithAByte, 90_000).Get("gasUsed"))
	u.equal("the reason", u.failToDeploy(revertsWithAByte, used).Get("revertReason").Str, "0x00")
}

// BenchmarkSendAndGetReceipt is what most client libraries do.
func BenchmarkSendAndGetReceipt(b *testing.B) {
	u := newUser(b)
	for b.Loop() {
		var receipt json.RawMessage
		u.equal("error", u.sends.Call(&receipt, "eth_getTransactionReceipt", u.call("eth_sendRawTransaction", u.next(&u.address, nil)).Str), nil)
	}
}
