//go:build slow

package gateway_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/gateway/jsonrpc"
)

// gethForms are calls that go-ethereum answers, each with a path into its result and what is there.
var gethForms = []struct{ method, params, path, want string }{
	{"eth_call", `[{"to":ECHO,"data":"0x","input":"0xc0ffee"}]`, "@this", "0xc0ffee"},
	{"eth_call", `[{"to":ECHO,"data":"0x01","input":"0x"},null,null,null]`, "@this", "0x"},
	{"eth_call", `[{"TO":ECHO,"Data":"0XC0FFEE","input":null,"from":null,"gas":null,"value":"","nonce":"0x0","type":2,"v":1}]`, "@this", "0xc0ffee"},
	{"eth_call", `[{"to":ECHO,"data":"0x01","value":"0X0","accessList":[],"authorizationList":null,"blobVersionedHashes":null,"chainId":null}]`, "@this", "0x01"},
	{"eth_call", `[{"to":ECHO,"data":"0x01"},{"blockHash":BLOCKHASH,"requireCanonical":true}]`, "@this", "0x01"},
	{"eth_call", `[{"to":ECHO,"data":"0x01"},{"blockNumber":"safe","blockHash":null}]`, "@this", "0x01"},
	{"eth_call", `[{"to":ECHO,"data":"0x01"},BLOCKHASH,{},{}]`, "@this", "0x01"},
	{"eth_call", `[{"to":NOBODY},"latest",{NOBODY:null},{"number":null,"Time":"0X1","baseFeePerGas":"0x0"}]`, "@this", "0x"},
	{"eth_call", `[{"to":NOBODY},"pending",{NOBODY:{"Code":"0X60015ff3","balance":"","nonce":null,"state":null,"stateDiff":{},"movePrecompileToAddress":null}}]`, "@this", "0x00"},
	{"eth_estimateGas", `[{"to":NOBODY,"data":"0xffff","input":"0x"}]`, "@this", "0x5208"},
	{"eth_estimateGas", `[{"to":NOBODY,"gas":"0x1"},null,null,null]`, "@this", "0x5208"},
	{"eth_createAccessList", `[{"to":NOBODY,"data":"0xffff","input":"0x"},null,null]`, "gasUsed", "0x5208"},
	{"debug_traceCall", `[{"to":ECHO,"data":"0x","input":"0x01"},"latest",{"tracer":"callTracer","tracerConfig":null,"timeout":null,"reexec":128}]`, "output", "0x01"},
	{"debug_traceCall", `[{"to":NOBODY},"latest",{"tracer":null,"disableMemory":true,"overrides":null,"stateOverrides":null,"blockOverrides":null,"txIndex":null}]`, "gas", "21000"},
	{"eth_simulateV1", `[{"blockStateCalls":[{"blockOverrides":null,"stateOverrides":null,"calls":[{"to":ECHO,"data":"0x","input":"0x01"}]}],"validation":null},null]`, "0.calls.0.returnData", "0x01"},
	{"eth_simulateV1", `[{"blockStateCalls":[{"calls":[{"to":NOBODY,"type":2},{"to":NOBODY,"type":"0x02"},{"to":NOBODY,"type":"eip1559"},{"to":NOBODY,"type":null}]},null]}]`, "0.calls.#", "4"},
	{"eth_fillTransaction", `[{"to":NOBODY,"type":"0x02","gas":"0x5208"}]`, "tx.type", "0x2"},
	{"eth_getStorageAt", `[NOBODY,"0X1F"]`, "@this", common.Hash{}.Hex()},
	{"eth_getStorageAt", `[NOBODY,"f",null]`, "@this", common.Hash{}.Hex()},
	{"eth_getStorageAt", `[NOBODY,"","earliest"]`, "@this", common.Hash{}.Hex()},
	{"eth_getBalance", `[NOBODY,{"blockNumber":"0X0"}]`, "@this", "0x0"},
	{"eth_getTransactionCount", `[NOBODY]`, "@this", "0x0"},
	{"eth_getCode", `[NOBODY,"finalized"]`, "@this", "0x"},
	{"eth_getBlockByNumber", `["0X0",false]`, "number", "0x0"},
	{"eth_feeHistory", `[1,"latest",[]]`, "gasUsedRatio.#", "1"},
	{"eth_feeHistory", `["1","0x0",[]]`, "gasUsedRatio.#", "1"},
	{"eth_feeHistory", `["0x01","latest",[0,50.5,100]]`, "reward.0.#", "3"},
	{"eth_getLogs", `[{"address":NOBODY,"topics":[null,[],[null,"anything"],BLOCKHASH],"fromBlock":null,"toBlock":null,"blockHash":null}]`, "#", "0"},
	{"eth_getLogs", `[{"Address":[NOBODY],"topics":null,"blockHash":BLOCKHASH,"limit":5}]`, "#", "0"},
	{"eth_getLogs", `[{"address":[],"topics":[BLOCKHASH],"fromBlock":"earliest","toBlock":"earliest"}]`, "#", "0"},
}

func paramsOf(t *testing.T, text, blockHash string) (params []any) {
	words := strings.NewReplacer("ECHO", `"`+common.Address{19: 4}.Hex()+`"`, "NOBODY", `"`+common.Address{0xee}.Hex()+`"`, "BLOCKHASH", `"`+blockHash+`"`)
	var each []json.RawMessage
	if err := json.Unmarshal([]byte(words.Replace(text)), &each); err != nil {
		t.Fatal(err)
	}
	for _, param := range each {
		params = append(params, param)
	}
	return params
}

func TestEveryFormOfAnArgumentThatGoEthereumTakesIsTaken(t *testing.T) {
	u := newUser(t)
	blockHash := u.send(&u.address, nil).Get("blockHash").Str
	for _, c := range gethForms {
		if result, err := u.try(c.method, paramsOf(t, c.params, blockHash)...); err != nil || result.Get(c.path).String() != c.want {
			t.Errorf("%s %s gave %.200s and %v, want %s at %s", c.method, c.params, result.Raw, err, c.want, c.path)
		}
	}
	u.fails(jsonrpc.InvalidParams, "not equal", "eth_fillTransaction", object{"to": u.address, "data": "0x", "input": "0x01"})
}

func TestAnImpossibleRangeOfLogsIsAnError(t *testing.T) {
	u := newUser(t)
	early := u.send(&u.address, nil)
	u.call("eth_getBlockByNumber", early.Get("blockNumber").Str, false) // waits for the block's end
	late := u.send(&u.address, nil)
	far, at := hexutil.Uint64(1<<40), func(position any) object { return object{"position": position} }
	for words, ranges := range map[string][][2]any{
		"beyond current head": {{far, "latest"}, {far, "pending"}, {far, nil}, {"0x0", far}, {nil, far}, {far, far}, {at(1), far}},
		"beyond the end":      {{at(far), "latest"}, {"0x0", at(far)}},
		"invalid block range": {
			{"latest", early.Get("blockNumber").Str}, {nil, "earliest"}, {late.Get("blockNumber").Str, early.Get("blockNumber").Str},
			{at(late.Get("position").Str), early.Get("blockNumber").Str}, {late.Get("blockNumber").Str, at(early.Get("position").Str)},
		},
	} {
		for _, ends := range ranges {
			u.fails(jsonrpc.InvalidParams, words, "eth_getLogs", object{"fromBlock": ends[0], "toBlock": ends[1]})
		}
	}
}

func TestABlockThatOneGatewayHasNamedIsNotBeyondTheHeadOfAnother(t *testing.T) {
	u := newUser(t)
	coin, sender := u.deployToken(), u.at(0) // u reads at the other gateway
	for range 5 {
		receipt := u.send(coin, transfer(1))
		block := receipt.Get("blockNumber").Str
		u.equal("the receipt's block", u.call("eth_getLogs", object{"address": coin, "fromBlock": block, "toBlock": block}), receipt.Get("logs"))
		next := hexutil.Uint64(number(receipt.Get("blockNumber")) + 1)
		u.equal("what a poller asks next", u.call("eth_getLogs", object{"address": coin, "fromBlock": next}), "[]")
		latest := sender.call("eth_blockNumber").Str
		u.equal("the latest block", u.call("eth_getLogs", object{"address": coin, "fromBlock": latest, "toBlock": latest}), "[]")
	}
}

// A receipt comes while its block is still open, so the next block has not begun (bug 344).
func TestARangeMayBeginAtTheBlockAfterTheLatest(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	for range 10 {
		next := hexutil.Uint64(number(u.send(coin, transfer(1)).Get("blockNumber")) + 1)
		u.equal("what follows a receipt's block", u.call("eth_getLogs", object{"address": coin, "fromBlock": next, "toBlock": "latest"}), "[]")
	}
}
