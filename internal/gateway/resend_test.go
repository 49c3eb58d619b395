//go:build slow

package gateway_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/mispredict"
)

func TestWhatHasRunIsAlreadyKnownAtEveryGateway(t *testing.T) {
	u := newUser(t)
	reverter := u.deploy(program.New().Push(0).Push(0).Op(vm.REVERT))
	for _, to := range []*common.Address{&u.address, reverter} {
		raw := u.next(to, nil)
		hash := crypto.Keccak256Hash(raw)
		u.equal("the first answer", u.call("eth_sendRawTransaction", raw), hash)
		receipt := u.call("eth_getTransactionReceipt", hash)
		for range 2 {
			u.equal("the error's data", u.fails(7, "already known", "eth_sendRawTransaction", raw), hash)
			u.equal("a synchronous resend", u.call("eth_sendRawTransactionSync", raw), receipt)
			u.sends, u.reads = u.reads, u.sends
		}
	}
}

// stuckCall pauses a group until the test ends, and signs a call that needs it.
func stuckCall(t *testing.T, u *user, contract *common.Address) hexutil.Bytes {
	breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(int(u.call("weft_groupOf", contract).Int())))
	return u.next(contract, crypto.Keccak256(u.address[:]))
}

// unreadContract writes the slot that its input names, so no gateway has a witness of that.
func (u *user) unreadContract() *common.Address {
	for {
		contract := u.deploy(program.New().Push(1).Push(0).Op(vm.CALLDATALOAD, vm.SSTORE))
		if u.call("weft_groupOf", contract).Int() != u.call("weft_groupOf", u.address).Int() {
			return contract
		}
	}
}

func TestEveryCopyOfWhatIsUnderWayGetsTheHash(t *testing.T) {
	u := newUser(t)
	contract, batches := u.unreadContract(), [2][2]rpc.BatchElem{}
	var sending sync.WaitGroup
	var raw hexutil.Bytes
	t.Run("while its group is paused", func(t *testing.T) {
		raw = stuckCall(t, u, contract)
		for i, client := range []*rpc.Client{u.sends, u.reads} {
			for k := range batches[i] {
				batches[i][k] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{raw}, Result: new(common.Hash)}
			}
			sending.Go(func() { _ = client.BatchCall(batches[i][:]) }) // a failure leaves the results empty
		}
		u.fails(4, "timed out", "eth_sendRawTransactionSync", raw, 1000)
	})
	sending.Wait()
	for _, call := range append(batches[0][:], batches[1][:]...) {
		u.equal("the error", call.Error, nil)
		u.equal("the hash", call.Result, crypto.Keccak256Hash(raw))
	}
}

func TestNothingThatIsSentAfterAnAcknowledgementRunsBeforeIt(t *testing.T) {
	u, other := newUser(t), newUser(t)
	contract := u.unreadContract()
	for u.call("weft_groupOf", contract).Int() == u.call("weft_groupOf", other.address).Int() {
		other = newUser(t)
	}
	var raw hexutil.Bytes
	t.Run("while its only attempt is void", func(t *testing.T) {
		raw = stuckCall(t, u, contract)
		u.equal("a wrong prediction", mispredict.Submit(t.Context(), network().ClusterFile, raw), nil)
		u.fails(4, "will execute", "eth_sendRawTransaction", raw) // a hash would come before the next receipt
		other.send(&other.address, nil)
	})
	u.equal("its status", u.call("eth_sendRawTransactionSync", raw).Get("status"), "0x1")
	u.equal("its first verdict", u.call("weft_attempts", crypto.Keccak256Hash(raw)).Get("0.verdict"), "void")
}

func TestNoAnswerNamesABlockThatStillTakesTransactions(t *testing.T) {
	u := newUser(t)
	teller := u.deploy(program.New().Op(vm.NUMBER).Push(0).Op(vm.MSTORE).Return(0, 32))
	packer := u.deploy(program.New().Op(vm.NUMBER).Push(0).Op(vm.MSTORE).Return(28, 4))
	quoter := u.deploy(program.New().Op(vm.NUMBER).Push(0).Op(vm.MSTORE).Push(32).Push(0).Op(vm.REVERT))
	for name, newest := range map[string]func() uint64{
		"eth_blockNumber":          func() uint64 { return number(u.call("eth_blockNumber")) },
		"eth_getBlockByNumber":     func() uint64 { return number(u.call("eth_getBlockByNumber", "latest", false).Get("number")) },
		"eth_feeHistory":           func() uint64 { return number(u.call("eth_feeHistory", 1, "latest", nil).Get("oldestBlock")) },
		"erigon_getHeaderByNumber": func() uint64 { return number(u.call("erigon_getHeaderByNumber", "latest").Get("number")) },
		"ots_getBlockDetails":      func() uint64 { return number(u.call("ots_getBlockDetails", "latest").Get("block.number")) },
		"ots_getBlockTransactions": func() uint64 {
			return number(u.call("ots_getBlockTransactions", "latest", 0, 1).Get("fullblock.number"))
		},
		"trace_block": func() uint64 { return u.call("trace_block", "latest").Get("0.blockNumber").Uint() },
		"trace_filter": func() uint64 {
			return u.call("trace_filter", object{"fromBlock": "latest"}).Get("0.blockNumber").Uint()
		},
		"trace_filter of an address": func() uint64 {
			return u.call("trace_filter", object{"fromAddress": []any{u.address}}).Get("@reverse.0.blockNumber").Uint()
		},
		"debug_traceBlockByNumber": func() uint64 {
			return u.call("debug_traceBlockByNumber", "latest", object{"tracer": "flatCallTracer"}).Get("0.result.0.blockNumber").Uint()
		},
		"debug_getRawHeader": func() uint64 { return decoded[types.Header](u, u.call("debug_getRawHeader", "latest")).Number.Uint64() },
		"debug_getRawBlock":  func() uint64 { return decoded[types.Block](u, u.call("debug_getRawBlock", "latest")).NumberU64() },
		"debug_getRawReceipts": func() uint64 {
			var opening types.Receipt
			u.equal("the first receipt", opening.UnmarshalBinary(common.FromHex(u.call("debug_getRawReceipts", "latest").Get("0").Str)), nil)
			return common.BytesToHash(slices.Concat(opening.Logs[0].Topics[len(opening.Logs[0].Topics)-1][:], opening.Logs[0].Data)).Big().Uint64()
		},
		"weft_getCheckpoint": func() uint64 { return number(u.call("weft_getCheckpoint", "latest").Get("number")) },
		"eth_call":           func() uint64 { return number(u.call("eth_call", object{"to": teller}, "latest")) },
		"a packed result":    func() uint64 { return number(u.call("eth_call", object{"to": packer}, "latest")) },
		"a call at another time": func() uint64 {
			return number(u.call("eth_call", object{"to": teller}, "latest", nil, object{"time": "0xffffffff"}))
		},
		"a revert": func() uint64 {
			return common.HexToHash(u.fails(3, "reverted", "eth_call", object{"to": quoter}, "latest").(string)).Big().Uint64()
		},
	} {
		for range 10 {
			before := number(u.send(&u.address, nil).Get("blockNumber"))
			named := newest()
			if after := number(u.send(&u.address, nil).Get("blockNumber")); named < before || after <= named {
				t.Errorf("%s named block %d, between receipts in blocks %d and %d", name, named, before, after)
			}
		}
	}
}

func decoded[T any](u *user, raw gjson.Result) *T {
	value := new(T)
	u.equal("decoding", rlp.DecodeBytes(common.FromHex(raw.Str), value), nil)
	return value
}

func TestABlockFilterGivesNoBlockThatStillTakesTransactions(t *testing.T) {
	u := newUser(t)
	filter := u.call("eth_newBlockFilter").Str
	for range 20 {
		before := u.send(&u.address, nil).Get("blockHash").Str
		given := u.call("eth_getFilterChanges", filter).Raw
		if after := u.send(&u.address, nil).Get("blockHash").Str; strings.Contains(given, after) {
			t.Errorf("the filter gave %s, between receipts in blocks %s and %s", given, before, after)
		}
	}
	u.call("eth_uninstallFilter", filter)
}

func TestTheBlockNumberNeedsNoGroup(t *testing.T) {
	u := newUser(t)
	raw := u.next(&u.address, nil)
	t.Run("while all are paused", func(t *testing.T) {
		for group := range 3 {
			breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(group))
		}
		u.equal("an attempt that no host can end", mispredict.Submit(t.Context(), network().ClusterFile, raw), nil)
		u.call("eth_blockNumber")
		u.call("eth_feeHistory", 1, "latest", nil)
	})
	u.call("eth_sendRawTransactionSync", raw) // or it would run in another test's block
}
