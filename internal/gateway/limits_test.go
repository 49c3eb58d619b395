//go:build slow

package gateway_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/known"
)

// greedy signs the user's next transaction with all the gas that it may have.
func (u *user) greedy(to *common.Address, data []byte) hexutil.Bytes {
	u.nonce++
	return u.signed(&types.DynamicFeeTx{Nonce: u.nonce - 1, To: to, Data: data, Gas: limits.TxGas})
}

func (u *user) succeed(to *common.Address, data []byte) (receipt gjson.Result) {
	u.Helper()
	receipt = u.call("eth_sendRawTransactionSync", u.greedy(to, data))
	u.equal("status", receipt.Get("status"), "0x1")
	return receipt
}

func (u *user) create(code []byte) *common.Address {
	u.Helper()
	return new(common.HexToAddress(u.succeed(nil, code).Get("contractAddress").Str))
}

func TestATransactionThatLooksAtTooMuchCodeIsRefused(t *testing.T) {
	u := newUser(t)
	inspector := u.create(hostile.Inspector(vm.EXTCODEHASH, false))
	var contracts []byte
	for len(contracts) < 32*limits.Codes {
		contracts = slices.Concat(contracts, hostile.Spawned(u.address, u.nonce, 256))
		u.succeed(nil, hostile.Spawn(256, 140))
	}
	u.succeed(inspector, contracts[32:]) // its own code is one more
	call := object{"to": inspector, "data": hexutil.Bytes(contracts)}
	u.fails(jsonrpc.Failed, "code limit exceeded", "eth_estimateGas", call)
	u.fails(jsonrpc.LimitExceeded, "code limit exceeded", "debug_traceCall", call, "latest", object{"tracer": "callTracer"})
	u.fails(5, "code limit exceeded", "eth_sendRawTransactionSync", u.greedy(inspector, contracts))
	u.nonce--
	u.succeed(&common.Address{1}, nil)
}

func TestTracesStopAtTheirBound(t *testing.T) {
	u := newUser(t)
	wide := object{"data": hexutil.Bytes(hostile.Call(common.Address{1}, 500, 1<<20))}
	deep := object{"to": u.create(hostile.Recursor()), "data": make(hexutil.Bytes, 8<<10)}
	long := object{"data": hexutil.Bytes(hostile.Call(common.Address{1}, 50_000, 0))}
	u.fails(jsonrpc.LimitExceeded, "trace too large", "debug_traceCall", wide, "latest", object{"tracer": "callTracer"})
	u.fails(jsonrpc.LimitExceeded, "trace too large", "debug_traceCall", wide, "latest", object{"tracer": "flatCallTracer"})
	u.fails(jsonrpc.LimitExceeded, "trace too large", "debug_traceCall", deep, "latest", object{"tracer": "callTracer"})
	u.fails(jsonrpc.LimitExceeded, "trace too large", "debug_traceCall", long, "latest")
	u.fails(jsonrpc.Failed, "max initcode size", "debug_traceCall", object{"data": make(hexutil.Bytes, 50_000)}, "latest", object{"tracer": "flatCallTracer"})
	u.equal("the top call", u.call("debug_traceCall", wide, "latest", object{"tracer": "callTracer", "tracerConfig": object{"onlyTopCall": true}}).Get("type"), "CREATE")
	u.equal("the start", u.call("debug_traceCall", long, "latest", object{"limit": 1000}).Get("structLogs.0.op"), "PUSH2")

	receipt := u.succeed(nil, wide["data"].(hexutil.Bytes))
	traces := u.call("debug_traceBlockByNumber", receipt.Get("blockNumber").Str, object{"tracer": "callTracer"})
	u.equal("traces of the block that failed", traces.Get(`#(error%"trace too large*")#.txHash`), `["`+receipt.Get("transactionHash").Str+`"]`)
}

// Ponder and Subsquid need a result for each of a block's transactions.
func TestEveryTransactionOfABlockHasACallTrace(t *testing.T) {
	known.Bug(t, 245).FailsWith("trace too large")
	u := newUser(t).overHTTP()
	receipt := u.succeed(nil, hostile.Call(common.Address{1}, 500, 1<<20))
	traces := u.call("debug_traceBlockByNumber", receipt.Get("blockNumber").Str, object{"tracer": "callTracer"})
	u.equal("errors", traces.Get("#.error"), "[]")
}

// JSON makes six bytes of each of the reason's zeros.
func TestARevertsReasonCountsTowardsATracesBound(t *testing.T) {
	const bytes = 2_500_000
	code := program.New().Mstore(common.FromHex("08c379a0"), 0).Push(32).Push(4).Op(vm.MSTORE).Push(bytes).Push(36).Op(vm.MSTORE).Push(68 + bytes).Push(0).Op(vm.REVERT)
	newUser(t).fails(jsonrpc.LimitExceeded, "trace too large", "debug_traceCall", object{"data": hexutil.Bytes(code.Bytes())}, "latest", object{"tracer": "callTracer"})
}

func TestLargeLogsComeInPages(t *testing.T) {
	u := newUser(t)
	// go-ethereum's client takes no WebSocket message as large as a full reply.
	u.reads, _ = rpc.Dial(network().URLs()[1])
	filter := u.call("eth_newFilter", entriesLogs).Str
	const count = limits.EventBytes>>20 + 6
	var hashes, blocks []string
	for range count {
		receipt := u.succeed(nil, hostile.Log(1, 1<<20))
		hashes, blocks = append(hashes, receipt.Get("transactionHash").Str), append(blocks, receipt.Get("blockNumber").Str)
	}
	u.fails(jsonrpc.LimitExceeded, "query returned more than 50000 results", "eth_getLogs", object{"fromBlock": blocks[0]})
	var polled []string
	for polls := 1; len(polled) < count; polls++ {
		page := u.call("eth_getFilterChanges", filter).Get("#.transactionHash").Array()
		if len(page) == 0 || len(page) == count {
			t.Fatalf("poll %d gave %d events", polls, len(page))
		}
		for _, hash := range page {
			polled = append(polled, hash.Str)
		}
	}
	u.equal("the filter's events", polled, hashes)
}

func TestOneClientCannotTakeEveryFilter(t *testing.T) {
	greedy := hostile.Dial(network().URLs()[1])
	var ids []string
	defer func() {
		for _, id := range ids {
			greedy.Call(t.Context(), "eth_uninstallFilter", id)
		}
	}()
	for range (cluster.Limits{}).WithDefaults().Filters {
		if reply, err := greedy.Call(t.Context(), "eth_newBlockFilter"); err != nil {
			t.Fatal(err)
		} else if reply.Get("error.code").Int() == jsonrpc.LimitExceeded {
			newUser(t).call("eth_newBlockFilter")
			return
		} else {
			ids = append(ids, reply.Get("result").Str)
		}
	}
	t.Error("it got them all")
}

func TestAFilterKeepsTheEventsThatItsReplyHasNoRoomFor(t *testing.T) {
	u := newUser(t)
	u.reads, _ = rpc.Dial(network().URLs()[1])
	const filters, events = 10, 4 // together more than one request may get back
	polls := make([]rpc.BatchElem, filters)
	for i := range polls {
		polls[i] = rpc.BatchElem{Method: "eth_getFilterChanges", Args: []any{u.call("eth_newFilter", entriesLogs).Str}, Result: new([]struct{})}
	}
	for range events {
		u.succeed(nil, hostile.Log(1, 1<<20))
	}
	if err := u.reads.BatchCall(polls); err != nil || !slices.ContainsFunc(polls, func(p rpc.BatchElem) bool { return p.Error != nil }) {
		t.Fatalf("all had room: %v", err)
	}
	for _, poll := range polls {
		u.equal("a filter's events", len(*poll.Result.(*[]struct{}))+len(u.call(poll.Method, poll.Args...).Array()), events)
	}
}

// As above, but other calls have taken the room, so that the poll fails while it gathers its events.
func TestAFilterKeepsItsEventsIfOtherCallsFillTheReply(t *testing.T) {
	u := newUser(t)
	u.reads, _ = rpc.Dial(network().URLs()[1])
	const events = 4
	filter, first := u.call("eth_newFilter", entriesLogs).Str, u.succeed(nil, hostile.Log(1, 1<<20))
	for range events - 1 {
		u.succeed(nil, hostile.Log(1, 1<<20))
	}
	calls := make([]rpc.BatchElem, 100) // each gets 2 MiB, and the last begins when most have ended
	for i := range calls {
		calls[i] = rpc.BatchElem{Method: "eth_getTransactionReceipt", Args: []any{first.Get("transactionHash").Str}, Result: new(struct{})}
	}
	poll := &calls[len(calls)-1]
	*poll = rpc.BatchElem{Method: "eth_getFilterChanges", Args: []any{filter}, Result: new([]struct{})}
	u.equal("the batch", u.reads.BatchCall(calls), nil)
	u.equal("the filter's events", len(*poll.Result.(*[]struct{}))+len(u.call(poll.Method, filter).Array()), events)
}

// viem hangs up on a larger reply. One transaction's events are more than that.
func TestNoPollGivesMoreThanTenMiB(t *testing.T) {
	u := newUser(t)
	u.reads, _ = rpc.Dial(network().URLs()[1])
	filter := u.call("eth_newFilter", entriesLogs).Str
	var sent, polled []string
	note := func(events gjson.Result, list *[]string) {
		for _, e := range events.Array() {
			*list = append(*list, e.Get("position").Str+e.Get("logIndex").Str)
		}
	}
	for _, count := range []int{3, 30_000, 10_000, 10_000, 3} {
		note(u.succeed(nil, hostile.Log(count, 0)).Get("logs"), &sent)
	}
	for page := u.call("eth_getFilterChanges", filter); page.Raw != "[]"; page = u.call("eth_getFilterChanges", filter) {
		if note(page, &polled); len(page.Raw) > 10<<20 {
			t.Fatalf("a poll gave %d bytes", len(page.Raw))
		}
	}
	if !slices.Equal(polled, sent) {
		t.Errorf("the polls gave %d events, which are not the %d that were emitted", len(polled), len(sent))
	}
}

// viem can put all its watchers' polls into one request. Each of these would fit alone.
func TestNoBatchOfPollsGivesMoreThanTenMiB(t *testing.T) {
	u := newUser(t)
	u.reads, _ = rpc.Dial(network().URLs()[1])
	const filters, events = 3, 12_000
	var ids [filters]string
	for i := range ids {
		ids[i] = u.call("eth_newFilter", entriesLogs).Str
	}
	first := number(u.succeed(nil, hostile.Log(events, 0)).Get("logs.0.logIndex"))
	var given [filters]uint64
	for more := true; more; {
		polls, bytes := make([]rpc.BatchElem, filters), 0
		for i := range polls {
			polls[i] = rpc.BatchElem{Method: "eth_getFilterChanges", Args: []any{ids[i]}, Result: new(json.RawMessage)}
		}
		u.equal("the batch", u.reads.BatchCall(polls), nil)
		more = false
		for i, poll := range polls {
			page := *poll.Result.(*json.RawMessage)
			bytes += len(page)
			for _, index := range gjson.GetBytes(page, "#.logIndex").Array() {
				if number(index) != first+given[i] {
					t.Fatalf("event %s came in place of %d", index, given[i])
				}
				given[i]++
				more = true
			}
		}
		if bytes > 10<<20 {
			t.Fatalf("a batch gave %d bytes", bytes)
		}
	}
	u.equal("the events of each filter", given, [filters]uint64{events, events, events})
}

// entriesLogs selects every log but those of the blocks' opening transactions, which have no position.
var entriesLogs = object{"fromBlock": object{"position": 1}}
