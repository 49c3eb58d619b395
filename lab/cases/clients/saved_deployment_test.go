//go:build slow

package clients_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/mispredict"
	"weft.dev/weft/lab/testnet"
)

// A call to a factory is saved with a prediction that deploys nothing. The gateway that adopts it does not know who sent it.
func TestASavedCallThatMayNotDeployFails(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 1}})
	client := n.Client(0).Within(time.Minute)
	code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0).Create2(testnet.Creation([]byte{0xfe}), 0).Bytes()
	factory := common.HexToAddress(client.Call("eth_sendRawTransactionSync", testnet.NewAccount().Sign(nil, testnet.Creation(code))).Get("contractAddress").Str)
	n.Operate("team", "set", "anonymous", "--deploy=false")

	raw := testnet.NewAccount().Sign(&factory, nil)
	hash := crypto.Keccak256Hash(raw)
	n.Must(mispredict.SubmitFor(t.Context(), n.ClusterFile, cluster.Anonymous, raw))
	n.Until("it has run", func() bool { return client.Call("eth_getTransactionReceipt", hash).IsObject() })

	receipt, limit := client.Call("eth_getTransactionReceipt", hash), client.Call("eth_getTransactionByHash", hash).Get("gas").Str
	if receipt.Get("[status,logs,mayDeploy]").Raw != `["0x0",[],false]` || receipt.Get("gasUsed").Str != limit {
		t.Errorf("the receipt is %s", receipt)
	}
	trace := client.Call("debug_traceTransaction", hash, testnet.Object{"tracer": "callTracer", "tracerConfig": testnet.Object{"withLog": true}})
	if trace.Get("error").Str != evm.ErrMayNotDeploy.Error() || trace.Get("gasUsed").Str != limit || trace.Get("logs").Exists() {
		t.Errorf("the trace is %s", trace)
	}
	if code := client.Call("eth_getCode", trace.Get("calls.0.to").Str, "latest").Str; code != "0x" {
		t.Errorf("it has deployed %s", code)
	}
	n.Operate("verify")
}
