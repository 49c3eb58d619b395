//go:build slow

package reads_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// An account begins with nonce 5 in the genesis, and sends nothing. Its nonce at an old block must stay 5 once relays have pruned that block.
func TestAnOldNonceOfAGenesisAccountNeverChanges(t *testing.T) {
	holder := common.Address{0: 0xaa}
	n := start(t, devnet.Config{Shape: smallest, Retention: 2 * time.Second, Genesis: map[common.Address]cluster.Account{holder: {Nonce: 5}}})
	editor := n.Editor()
	n.Must(editor.Add(t.Context(), []cluster.Node{{Name: "archive-0", Role: cluster.Host, Archive: true}}, "", true))

	c, from := n.client(0), newAccount()
	block := c.emit(from, 0).Get("blockNumber").Str
	for began := time.Now(); time.Since(began) < 25*time.Second; time.Sleep(200 * time.Millisecond) {
		c.emit(from, 0)
		if nonce := testnet.Quantity(c.Call("eth_getTransactionCount", holder, block)); nonce != 5 {
			t.Fatalf("%v later, the nonce at block %s is %d; it was 5", time.Since(began).Round(time.Second), block, nonce)
		}
	}
}

// Each of these arguments changes go-ethereum's answer. A gateway has to give that answer, or an error.
func TestACallIgnoresNoArgumentSilently(t *testing.T) {
	counter, coinbase := common.Address{0: 0xc0}, common.Address{0: 0xc1}
	n := start(t, devnet.Config{Shape: smallest, Genesis: map[common.Address]cluster.Account{
		counter:  {Nonce: 1, Code: common.FromHex("5f54805f526001015f5560205ff3")}, // returns slot 0, and adds one to it
		coinbase: {Nonce: 1, Code: common.FromHex("415f5260205ff3")},               // returns COINBASE
	}})
	c := n.client(0)

	t.Run("txIndex of debug_traceCall", func(t *testing.T) {
		receipt := c.Call("eth_sendRawTransactionSync", newAccount().Sign(&counter, nil))
		config := object{"tracer": "callTracer", "txIndex": receipt.Get("transactionIndex").Str}
		trace, err := c.Try("debug_traceCall", object{"to": counter}, receipt.Get("blockNumber").Str, config)
		if count := testnet.Quantity(trace.Get("output")); err == nil && count != 0 {
			t.Errorf("just before the only transaction that adds to it, the counter is %d", count)
		}
	})
	t.Run("code in place of a precompile", func(t *testing.T) {
		ecrecover := common.Address{19: 1}
		output, err := c.Try("eth_call", object{"to": ecrecover}, "latest", object{ecrecover.Hex(): object{"code": "0x602a5f5260205ff3"}})
		if err == nil && testnet.Quantity(output) != 42 {
			t.Errorf("code that returns 42 gave %s", output.Raw)
		}
	})
	t.Run("feeRecipient of eth_call", func(t *testing.T) {
		output, err := c.Try("eth_call", object{"to": coinbase}, "latest", object{}, object{"feeRecipient": common.Address{19: 42}})
		if err == nil && testnet.Quantity(output) != 42 {
			t.Errorf("COINBASE was set to 42, and is %d", testnet.Quantity(output))
		}
	})
}

// An account that has sent three transactions is given code by an override, as wallets do to try a batch of calls.
func TestAnAccountWithOverriddenCodeKeepsItsNonce(t *testing.T) {
	c, owner := start(t, devnet.Config{Shape: smallest}).client(0), newAccount()
	for range 3 {
		c.emit(owner, 0)
	}
	overrides := object{owner.Address.Hex(): object{"code": "0x5f5f5ff05f5260205ff3"}} // creates a contract, and returns its address
	created := common.HexToAddress(c.Call("eth_call", object{"to": owner.Address}, "latest", overrides).Str)
	if want := crypto.CreateAddress(owner.Address, 3); created != want {
		t.Errorf("it created %v; nonce 3 gives %v, and nonce 1 gives %v", created, want, crypto.CreateAddress(owner.Address, 1))
	}
}

// A call at "latest" must see the number and the time of one block.
func TestACallAtLatestSeesItsBlocksTime(t *testing.T) {
	clock := common.Address{0: 0xc0}
	n := start(t, devnet.Config{Shape: smallest, Genesis: map[common.Address]cluster.Account{
		clock: {Nonce: 1, Code: common.FromHex("435f524260205260405ff3")}, // returns NUMBER and TIMESTAMP
	}})
	c := n.client(0)
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
		output := common.FromHex(c.Call("eth_call", object{"to": clock}, "latest").Str)
		number, seen := common.BytesToHash(output[:32]).Big().Uint64(), common.BytesToHash(output[32:]).Big().Uint64()
		if stamp := testnet.Quantity(c.Call("eth_getBlockByNumber", hexutil.Uint64(number), false).Get("timestamp")); stamp != seen {
			t.Fatalf("a call saw block %d with the time %d, but that block's time is %d", number, seen, stamp)
		}
	}
}
