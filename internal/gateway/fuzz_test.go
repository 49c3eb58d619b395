//go:build slow

package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc"
)

// A sample is a well-formed call, whose parameters the tests then spoil.
type sample struct{ method, params string }

func samples(t testing.TB) []sample {
	u := newUser(t)
	coin := u.deployToken()
	raw := u.next(coin, transfer(1))
	receipt := u.call("eth_sendRawTransactionSync", raw)
	fill := strings.NewReplacer(
		"ADDRESS", `"`+coin.Hex()+`"`, "RAW", `"`+raw.String()+`"`, "TX", receipt.Get("transactionHash").Raw, "HASH", receipt.Get("blockHash").Raw,
		"BLOCK", receipt.Get("blockNumber").Raw, "AT", `{"position":`+receipt.Get("position").Raw+`}`, "DATA", `"`+hexutil.Encode(transfer(1))+`"`,
	)
	const (
		call      = `{"from":ADDRESS,"to":ADDRESS,"gas":"0xfffff","value":"0x0","input":DATA,"accessList":[{"address":ADDRESS,"storageKeys":[TX]}]}`
		overrides = `{ADDRESS:{"balance":"0x1","nonce":"0x1","code":"0x5f54","stateDiff":{TX:TX}}}`
		criteria  = `{"fromBlock":BLOCK,"toBlock":AT,"address":[ADDRESS],"topics":[[TX],null]}`
	)
	all := []sample{
		{"eth_sendRawTransaction", `"` + u.next(coin, transfer(1)).String() + `"`}, {"eth_sendRawTransactionSync", `RAW,1000`},
		{"eth_call", call + `,AT,` + overrides + `,{"number":"0x1","time":"0x1"}`}, {"eth_call", `{"data":"0x5f"},{"blockHash":HASH}`},
		{"eth_estimateGas", call + `,"pending",` + overrides}, {"eth_createAccessList", call + `,BLOCK`},
		{"debug_traceCall", call + `,AT,{"limit":99,"enableMemory":true,"stateOverrides":` + overrides + `}`},
		{"debug_traceCall", call + `,AT,{"tracer":"flatCallTracer"}`},
		{"debug_traceTransaction", `TX,{"tracer":"callTracer","tracerConfig":{"withLog":true}}`},
		{"debug_traceBlockByNumber", `BLOCK,{"tracer":"prestateTracer","tracerConfig":{"diffMode":true}}`}, {"debug_traceBlockByHash", `HASH`},
		{"eth_simulateV1", `{"blockStateCalls":[{"blockOverrides":{"time":"0xffffffffff","gasLimit":"0x10000000000"},"stateOverrides":` + overrides + `,"calls":[` + call + `,{"nonce":"0x0"}]}],"traceTransfers":true,"validation":true,"returnFullTransactions":true},AT`},
		{"eth_fillTransaction", `{"from":ADDRESS,"to":ADDRESS,"input":DATA,"type":"0x2","chainId":"0x7a69","maxFeePerGas":"0x2","maxPriorityFeePerGas":"0x1"}`},
		{"eth_getBalance", `ADDRESS,AT`}, {"eth_getCode", `ADDRESS,HASH`}, {"eth_getStorageAt", `ADDRESS,"0x1",BLOCK`}, {"eth_getTransactionCount", `ADDRESS,AT`},
		{"eth_getBlockByNumber", `AT,true`}, {"eth_getBlockByHash", `HASH,false`}, {"eth_getBlockReceipts", `BLOCK`},
		{"eth_getBlockTransactionCountByNumber", `BLOCK`}, {"eth_getTransactionByBlockHashAndIndex", `HASH,"0x0"`},
		{"eth_getTransactionByHash", `TX`}, {"eth_getRawTransactionByHash", `TX`}, {"eth_getTransactionReceipt", `TX`},
		{"eth_getLogs", criteria}, {"eth_newFilter", criteria}, {"eth_getFilterChanges", u.call("eth_newBlockFilter").Raw}, {"eth_uninstallFilter", `"0x1"`},
		{"eth_feeHistory", `"0x4",BLOCK,[10,50]`}, {"web3_sha3", `DATA`},
		{"trace_block", `BLOCK`}, {"trace_filter", `{"fromBlock":"0x1","toBlock":"0x1","mode":"union","after":0,"count":1}`},
		{"ots_getBlockTransactions", `BLOCK,0,25`}, {"ots_hasCode", `ADDRESS,BLOCK`}, {"ots_getTransactionBySenderAndNonce", `ADDRESS,0`}, {"erigon_getHeaderByNumber", `1`},
		{"weft_groupOf", `ADDRESS`}, {"weft_digests", `"0x1"`}, {"weft_attempts", `TX`},
	}
	for i := range all {
		all[i].params = "[" + fill.Replace(all[i].params) + "]"
	}
	return all
}

// probe makes a call, which must get a result or a clear error.
func probe(t *testing.T, method, params string) gjson.Result {
	name, _ := json.Marshal(method)
	request := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%s,"params":%s}`, name, params)
	response, err := http.Post(network().URLs()[1], "application/json", strings.NewReader(request))
	if err != nil {
		t.Fatalf("%s: %v", request, err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	reply := gjson.ParseBytes(body)
	answered := reply.Get("result").Exists() != (reply.Get("error.message").Str != "")
	if !json.Valid(body) || !answered || reply.Get("error.code").Int() == jsonrpc.Internal || strings.Contains(reply.Get("error").Raw, "deadline") {
		t.Fatalf("%s got %s", request, body)
	}
	return reply
}

var hostileValues = []string{
	`null`, `true`, `-1`, `0`, `1e99`, `18446744073709551615`, `""`, `"0x"`, `"0x0"`, `"0x1"`, `"pending"`, `"earliest"`, `[]`, `[null]`, `[[]]`, `{}`,
	`"0x7fffffffffffffff"`, `"0xffffffffffffffff"`, `"0x` + strings.Repeat("f", 64) + `"`, `"0x` + strings.Repeat("0", 40) + `"`, `{"position":null}`,
}

// Every value in every sample, however deep, is replaced by each hostile value in turn.
func TestHostileParameters(t *testing.T) {
	for _, s := range samples(t) {
		if reply := probe(t, s.method, s.params); !reply.Get("result").Exists() {
			t.Fatalf("%v got %s", s, reply)
		}
		var spoil func(value gjson.Result)
		spoil = func(value gjson.Result) {
			for _, hostile := range hostileValues {
				probe(t, s.method, s.params[:value.Index]+hostile+s.params[value.Index+len(value.Raw):])
			}
			if value.Type == gjson.JSON {
				value.ForEach(func(_, inner gjson.Result) bool { spoil(inner); return true })
			}
		}
		spoil(gjson.Parse(s.params))
	}
}

func FuzzCall(f *testing.F) {
	for _, s := range samples(f) {
		f.Add(s.method, s.params)
	}
	f.Fuzz(func(t *testing.T, method, params string) { probe(t, method, params) })
}
