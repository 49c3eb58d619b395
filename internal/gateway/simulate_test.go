//go:build slow

package gateway_test

import (
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/ops/verify"
)

func simulated(blocks ...object) object { return object{"blockStateCalls": blocks} }

func TestSimulatedCallsAreThoseThatWouldRun(t *testing.T) {
	u := newUser(t)
	old := u.deployToken()
	fresh := crypto.CreateAddress(u.address, 2)
	calls := []struct {
		to   *common.Address
		data []byte
	}{
		{old, transfer(5)},
		{nil, token.Deploy(common.Address{}, [3]common.Address{})},
		{&fresh, transfer(7)},
		{&fresh, token.Call("transfer", old, new(big.Int).Lsh(common.Big1, 200))},
		{old, transfer(0)},
		{&fresh, transfer(1)},
	}
	var args []object
	for _, c := range calls {
		args = append(args, object{"from": u.address, "to": c.to, "input": hexutil.Bytes(c.data)})
	}
	blocks := u.call("eth_simulateV1", simulated(object{"calls": args[:3]}, object{"calls": args[3:]}))
	results := blocks.Get("#.calls|@flatten").Array()
	u.equal("calls", len(results), len(calls))
	u.equal("the revert", results[3].Get("error.[code,message]"), `[3,"execution reverted: balance too low"]`)
	u.equal("the nonce afterwards", u.call("eth_getTransactionCount", u.address), "0x1")
	const essence = "[status,gasUsed,logs.#.address,logs.#.topics,logs.#.data]"
	for i, c := range calls {
		u.equal(fmt.Sprint("call ", i), results[i].Get(essence), u.send(c.to, c.data).Get(essence))
	}
}

func TestSimulatedBlocksFollowARealOne(t *testing.T) {
	u := newUser(t)
	base := u.call("eth_getBlockByHash", u.send(&u.address, nil).Get("blockHash").Str, false)
	n, now := number(base.Get("number")), number(base.Get("timestamp"))
	clock := common.Address{0xc1}
	code := program.New().Push(1).Op(vm.NUMBER, vm.SUB, vm.BLOCKHASH, vm.PUSH0, vm.MSTORE, vm.TIMESTAMP).Push(32).Op(vm.MSTORE).Return(0, 64)
	asks := []object{{"to": clock}}
	blocks := u.call("eth_simulateV1", simulated(
		object{"calls": asks, "stateOverrides": object{clock.Hex(): object{"code": hexutil.Bytes(code.Bytes())}}},
		object{"calls": asks, "blockOverrides": object{"number": hexutil.Uint64(n + 4), "time": hexutil.Uint64(now + 60)}},
	), base.Get("hash").Str).Array()
	u.equal("blocks", len(blocks), 4)
	for i, b := range blocks {
		header, err := verify.ParseHeader([]byte(b.Raw))
		u.equal("hash", err, nil)
		u.equal("parent", []any{header.Number, header.ParentHash}, []any{n + 1 + uint64(i), append([]gjson.Result{base}, blocks...)[i].Get("hash")})
		for _, call := range b.Get("calls").Array() {
			u.equal("what the call saw", call.Get("returnData"), fmt.Sprintf("%v%064x", header.ParentHash, header.Time))
		}
	}
	u.equal("the last time", number(blocks[3].Get("timestamp")), now+60)

	with := func(overrides object) object { return simulated(object{"blockOverrides": overrides}) }
	u.fails(-38020, "in order", "eth_simulateV1", with(object{"number": "0x1"}))
	u.fails(-38021, "in order", "eth_simulateV1", with(object{"time": "0x1"}))
	u.fails(-38026, "too many blocks", "eth_simulateV1", with(object{"number": "0xffffffff"}))
	u.fails(-32602, "can be overridden", "eth_simulateV1", with(object{"baseFeePerGas": "0x1"}))
	u.fails(-38014, "insufficient funds", "eth_simulateV1", simulated(object{"calls": []object{{"from": u.address, "to": clock, "value": "0x1"}}}))
	u.fails(-38026, "gas in all", "eth_simulateV1", simulated(object{"calls": []object{{"input": "0xfe"}, {"to": clock}}}))
	stale := simulated(object{"calls": []object{{"from": u.address, "to": clock, "nonce": "0x0"}}})
	u.call("eth_simulateV1", stale)
	stale["validation"] = true
	u.fails(-38010, "nonce too low", "eth_simulateV1", stale)
}

func TestSimulatedTransfersShowAsLogs(t *testing.T) {
	u := newUser(t)
	payee, refuser := common.Address{0xd1}, u.deploy(program.New().Op(vm.PUSH0, vm.PUSH0, vm.REVERT))
	splitter := u.deploy(program.New().Call(nil, refuser, 1, 0, 0, 0, 0).Op(vm.PUSH0, vm.PUSH0, vm.LOG0).Call(nil, payee, 2, 0, 0, 0, 0))
	args := simulated(object{
		"stateOverrides": object{u.address.Hex(): object{"balance": "0x5"}},
		"calls":          []object{{"from": u.address, "to": splitter, "value": "0x5"}, {"from": payee, "to": u.address, "value": "0x2"}},
	})
	args["traceTransfers"] = true
	var got []string
	for _, log := range u.call("eth_simulateV1", args).Get("0.calls.#.logs|@flatten").Array() {
		got = append(got, fmt.Sprint(log.Get("logIndex").Str, " ", len(log.Get("topics").Array()), " ", number(log.Get("data"))))
	}
	u.equal("index, topics and value", got, []string{"0x0 3 5", "0x1 0 0", "0x2 3 2", "0x3 3 2"})
}

func TestPrestateHasTrueNoncesAndBlocksTraceAsTheirTransactions(t *testing.T) {
	u, other := newUser(t), newUser(t)
	for range 3 {
		other.send(&other.address, nil)
	}
	counter := u.deploy(program.New().Push(other.address).Op(vm.BALANCE, vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE))
	u.send(counter, nil)
	receipt := u.send(counter, nil)
	other.send(&other.address, nil)
	name := func(a common.Address) string { return strings.ToLower(a.Hex()) }
	hash, slot := receipt.Get("transactionHash").Str, ".storage."+common.Hash{}.Hex()
	facts := "[" + name(u.address) + ".nonce," + name(other.address) + ".nonce," + name(*counter) + slot + "]"

	prestate, diff := object{"tracer": "prestateTracer"}, object{"tracer": "prestateTracer", "tracerConfig": object{"diffMode": true}}
	u.equal("before", u.call("debug_traceTransaction", hash, prestate).Get(facts), fmt.Sprintf(`[2,3,"%v"]`, common.Hash{31: 1}))
	u.equal("after", u.call("debug_traceTransaction", hash, diff).Get("post").Get(facts), fmt.Sprintf(`[3,"%v"]`, common.Hash{31: 2}))
	u.equal("of a call", u.call("debug_traceCall", object{"from": u.address, "to": counter}, "latest", prestate).Get(facts), fmt.Sprintf(`[3,4,"%v"]`, common.Hash{31: 2}))

	listed := u.call("eth_getBlockByHash", receipt.Get("blockHash").Str, false).Get("transactions")
	for _, config := range []object{nil, diff, {"tracer": "callTracer"}, {"tracer": "flatCallTracer"}} {
		traces := u.call("debug_traceBlockByNumber", receipt.Get("blockNumber").Str, config)
		u.equal("by hash", u.call("debug_traceBlockByHash", receipt.Get("blockHash").Str, config), traces)
		u.equal("transactions", traces.Get("#.txHash"), listed)
		for _, trace := range traces.Array() {
			u.equal("trace", trace.Get("result"), u.call("debug_traceTransaction", trace.Get("txHash").Str, config))
		}
	}
	u.equal("genesis", u.call("debug_traceBlockByNumber", "0x0").Raw, "[]")
	u.fails(-32000, "header not found", "debug_traceBlockByHash", common.Hash{1})
}

// go-ethereum's own nodes list such an account as changed, with a code hash of zero.
func TestADiffLeavesOutAnAccountThatDoesNotExist(t *testing.T) {
	u := newUser(t)
	absent := common.HexToAddress("0xab5e000000000000000000000000000000000001")
	looker := u.deploy(program.New().Push(absent).Op(vm.BALANCE))
	diff := u.call("debug_traceTransaction", u.send(looker, nil).Get("transactionHash").Str, object{"tracer": "prestateTracer", "tracerConfig": object{"diffMode": true}})
	for _, side := range []string{"pre", "post"} {
		u.equal(side, diff.Get(side+".@keys"), fmt.Sprintf(`["%s"]`, strings.ToLower(u.address.Hex())))
	}
}

func TestALogInATraceHasItsReceiptsIndex(t *testing.T) {
	u := newUser(t)
	receipt := u.send(u.deploy(program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0, vm.PUSH0, vm.PUSH0, vm.LOG0)), nil)
	trace := u.call("debug_traceTransaction", receipt.Get("transactionHash").Str, object{"tracer": "callTracer", "tracerConfig": object{"withLog": true}})
	u.equal("logs", trace.Get("logs.#"), 2)
	u.equal("indexes", trace.Get("logs.#.index"), receipt.Get("logs.#.logIndex"))
}

func TestANullFieldOfACallIsAnAbsentOne(t *testing.T) {
	u := newUser(t)
	caller := u.deploy(program.New().Op(vm.CALLER, vm.PUSH0, vm.MSTORE).Return(0, 32))
	block := object{"feeRecipient": nil, "prevRandao": nil, "beaconRoot": nil}
	u.equal("the caller", u.call("eth_call", object{"from": nil, "to": caller}, "latest", nil, block).Str, common.Hash{})
}

// The gateway remembers the factory's latest nonce, and would guess that for the earlier position.
func TestAPrestateOfACreationByAContractAtAnEarlierPosition(t *testing.T) {
	u := newUser(t)
	factory := u.deploy(program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.CREATE))
	earlier := object{"position": u.send(factory, nil).Get("position").Str}
	u.send(factory, nil)
	call := object{"from": factory, "input": hexutil.Bytes(program.New().Sstore(1, 1).Bytes())}
	config := object{"tracer": "prestateTracer", "tracerConfig": object{"diffMode": true}}
	for i, at := range []any{"latest", earlier} {
		nonce := uint64(3 - i)
		diff := u.call("debug_traceCall", call, at, config)
		u.equal("the factory's nonce", diff.Get("pre."+strings.ToLower(factory.Hex())+".nonce"), nonce)
		u.equal("its nonce afterwards", diff.Get("post."+strings.ToLower(factory.Hex())+".nonce"), nonce+1)
		u.equal("the new contract's slots", diff.Get("post."+strings.ToLower(crypto.CreateAddress(*factory, nonce).Hex())+".storage.@keys.#"), 1)
	}
}
