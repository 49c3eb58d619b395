package ethapi_test

import (
	"bytes"
	"encoding/json"
	"io"
	"math/big"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

type object = map[string]any

// A network has one gateway, in the test's process.
type network struct {
	*testing.T
	c *nodetest.Cluster
}

func start(t *testing.T, limits cluster.Limits) network {
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	c.File.Limits = limits
	var envs []*node.Env
	for _, member := range c.File.Nodes {
		envs = append(envs, c.Start(member.Name, roles.Run))
	}
	for slices.ContainsFunc(envs, func(env *node.Env) bool { return env.NotReady() != "" }) {
		time.Sleep(10 * time.Millisecond)
	}
	return network{t, c}
}

func request(method string, params ...any) object {
	return object{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
}

// post returns once the reply has begun.
func (n network) post(request any) io.ReadCloser {
	text, _ := json.Marshal(request)
	r, _ := http.NewRequestWithContext(n.Context(), http.MethodPost, n.c.File.URLs()[0], bytes.NewReader(text))
	r.Header.Set("Accept-Encoding", "identity")
	reply, err := http.DefaultClient.Do(r)
	if err != nil {
		n.Fatal(err)
	}
	return reply.Body
}

func (n network) ask(request any) gjson.Result {
	body := n.post(request)
	defer body.Close()
	text, err := io.ReadAll(body)
	if err != nil {
		n.Fatal(err)
	}
	return gjson.ParseBytes(text)
}

// run sends a transaction that has only init code, and returns its hash.
func (n network) run(code []byte) string {
	key, _ := crypto.GenerateKey()
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{Gas: evm.MaxTxGas, Data: code}).MarshalBinary()
	reply := n.ask(request("eth_sendRawTransactionSync", hexutil.Bytes(raw)))
	if !reply.Get("result").Exists() {
		n.Fatal(reply.Raw)
	}
	return reply.Get("result.transactionHash").Str
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Bug 622. The transaction has 45 KB, and its trace has 3 MB of logs, which it reverts. The client reads none of the reply.
func TestTheStreamsOfABatchKeepNothingWhileTheyWait(t *testing.T) {
	if clocktest.Run(t, TestTheStreamsOfABatchKeepNothingWhileTheyWait) {
		return
	}
	n, code := start(t, cluster.Limits{ReplyBytes: 2 << 20}), program.New()
	for range 170 {
		code.StaticCall(nil, 0xdead, 0, 1<<16, 0, 0).Op(vm.POP)
	}
	for range 25 {
		code.Push(1<<16).Op(vm.PUSH0, vm.LOG0)
	}
	hash := n.run(append(code.Op(vm.PUSH0, vm.PUSH0, vm.REVERT).Bytes(), make([]byte, 40_000)...))
	for calls, one := range map[int]object{
		12:  request("debug_traceTransaction", hash, object{"tracer": "callTracer", "tracerConfig": object{"withLog": true}}),
		700: request("trace_transaction", hash),
	} {
		before := liveBytes()
		body := n.post(slices.Repeat([]object{one}, calls))
		time.Sleep(time.Second)
		if held := liveBytes() - before; held > 16<<20 { // the connection has buffers
			t.Errorf("%d calls of %s hold %d bytes", calls, one["method"], held)
		}
		body.Close()
		time.Sleep(time.Second)
	}
}

func TestATraceIsStreamedIfItsBatchHasNoRoomForItsReceipt(t *testing.T) {
	if clocktest.Run(t, TestATraceIsStreamedIfItsBatchHasNoRoomForItsReceipt) {
		return
	}
	n := start(t, cluster.Limits{ReplyBytes: 1 << 20})
	hash := n.run(program.New().Push(200_000).Op(vm.PUSH0, vm.REVERT).Bytes())
	for _, one := range []object{request("debug_traceTransaction", hash, object{"tracer": "callTracer"}), request("ots_traceTransaction", hash)} {
		const calls = 40 // some begin when the others have filled the reply
		all := n.ask(slices.Repeat([]object{one}, calls))
		if traces := all.Get("#.result|#").Int(); traces != calls {
			t.Errorf("%s gives %d traces, and %s", one["method"], traces, all.Get("#.error.message"))
		}
	}
}

// Bug 624.
func TestACallWithOverridesNeverMeetsCompiledTraces(t *testing.T) {
	if clocktest.Run(t, TestACallWithOverridesNeverMeetsCompiledTraces) {
		return
	}
	n, to := start(t, cluster.Limits{}), common.Address{7}
	call, overrides := object{"to": to}, object{to.Hex(): object{"code": hexutil.Bytes(program.New().Sstore(1, 2).Return(0, 1).Bytes())}}
	before := evm.Traces.Compiled.Load()
	for _, one := range []object{
		request("eth_call", call, "latest", overrides), request("eth_estimateGas", call, "latest", overrides), request("eth_createAccessList", call, "latest", overrides),
		request("debug_traceCall", call, "latest", object{"stateOverrides": overrides}),
		request("eth_simulateV1", object{"blockStateCalls": []object{{"stateOverrides": overrides, "calls": []object{call}}}}),
	} {
		if reply := n.ask(one); !reply.Get("result").Exists() || evm.Traces.Compiled.Load() != before {
			t.Fatalf("%s gives %s, and has compiled %d traces", one["method"], reply.Raw, evm.Traces.Compiled.Load()-before)
		}
	}
}

// Under an override of all storage nothing is fetched. The limit on a reply is what shows whether a call counts what it keeps.
func TestWhatACallKeepsOfOverriddenStorageIsCounted(t *testing.T) {
	if clocktest.Run(t, TestWhatACallKeepsOfOverriddenStorageIsCounted) {
		return
	}
	n, to, code := start(t, cluster.Limits{ReplyBytes: 100_000}), common.Address{7}, program.New()
	for slot := range 1000 {
		code.Sstore(slot, 1)
	}
	call, overrides := object{"to": to}, object{to.Hex(): object{"code": hexutil.Bytes(code.Bytes()), "state": object{}}}
	for _, one := range []object{
		request("eth_createAccessList", call, "latest", overrides),
		request("eth_simulateV1", object{"blockStateCalls": []object{{"stateOverrides": overrides, "calls": []object{call}}}}),
	} {
		if reply := n.ask(one); !strings.Contains(reply.Get("error.message").Str, "too large") {
			t.Errorf("%s gives %.200s", one["method"], reply.Raw)
		}
	}
}

// Bug 680. The first calls put their client in debt for a second or more, so the others wait until their outputs may be encoded.
func TestACallThatWaitsToBeEncodedKeepsOnlyItsOutput(t *testing.T) {
	if clocktest.Run(t, TestACallThatWaitsToBeEncodedKeepsOnlyItsOutput) {
		return
	}
	n, to := start(t, cluster.Limits{ReplyBytes: 1 << 20}), common.Address{7}
	calls := func(count int, code *program.Program) []object {
		return slices.Repeat([]object{request("eth_call", object{"to": to}, "latest", object{to.Hex(): object{"code": hexutil.Bytes(code.Bytes())}})}, count)
	}
	for range 20 {
		n.ask(calls(1, program.New().Return(0, 4_000_000)))
	}
	before := liveBytes()
	var waiting sync.WaitGroup
	waiting.Go(func() { n.ask(calls(12, program.New().Push(3_000_000).Op(vm.PUSH0, vm.LOG0).Return(0, 40_000))) })
	time.Sleep(500 * time.Millisecond)
	if held := liveBytes() - before; held > 12<<20 {
		t.Errorf("the calls hold %d bytes", held)
	}
	waiting.Wait()
}

// Bug 682. The transaction has 7,000 claims, which take a megabyte. Reads of it wait for its host, which is down.
func TestAReadThatWaitsKeepsNoClaims(t *testing.T) {
	if clocktest.Run(t, TestAReadThatWaitsKeepsNoClaims) {
		return
	}
	n, code := start(t, cluster.Limits{}), program.New()
	for slot := range 7000 {
		code.Push(slot).Op(vm.SLOAD, vm.POP)
	}
	hash := n.run(code.Bytes())
	n.c.Stop(n.c.File.WithRole(cluster.Host)[0].Name)
	before := liveBytes()
	var waiting sync.WaitGroup
	for _, method := range []string{"eth_getTransactionReceipt", "trace_transaction", "weft_status"} {
		waiting.Go(func() { n.ask(slices.Repeat([]object{request(method, hash)}, 20)) })
	}
	time.Sleep(400 * time.Millisecond)
	if held := liveBytes() - before; held > 10<<20 {
		t.Errorf("the reads hold %d bytes", held)
	}
	waiting.Wait()
}
