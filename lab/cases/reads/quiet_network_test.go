//go:build slow

package reads_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/testnet"
)

func TestTheEndOfAQuietLogIsReadWithoutHistory(t *testing.T) {
	returning := func(push string) string { return "0x" + push + "5f5260205ff3" }
	seven, number, timestamp, parentHash := common.Address{7}, common.Address{8}, common.Address{9}, common.Address{10}
	const loop = "62013880" + "5b6001900380600457" // takes over 2 million gas, and so puts its call in the slow class
	heavy := common.Address{11}
	n := start(t, devnet.Config{Shape: smallest, Retention: 2 * time.Second, Genesis: map[common.Address]cluster.Account{
		seven: {Code: common.FromHex(returning("6007"))}, number: {Code: common.FromHex(returning("43"))},
		timestamp: {Code: common.FromHex(returning("42"))}, parentHash: {Code: common.FromHex(returning("6001430340"))},
		heavy: {Code: common.FromHex(returning(loop + "6007"))},
	}})
	c, from := n.client(0), testnet.NewAccount()
	block := c.Call("eth_getBlockByNumber", c.emit(from, 1).Get("blockNumber").Str, false)
	at := object{"position": c.Call("weft_position").Str}
	isPruned := testnet.Within(testnet.Patience, func() bool {
		_, err := peers.Ask(t.Context(), n.Operator.Relays(), protocol.Block, &protocol.BlockRequest{At: 1, Open: true}, peers.Patience)
		return rpc.CodeOf(err) == rpc.Pruned
	})
	if !isPruned {
		t.Fatal("setting up: the relays never pruned the block")
	}
	n.Restart("gateway-0") // so that it forgets the block
	c = n.client(0)

	n.Do(launch.Kill, "role:history")
	for _, read := range []struct {
		method string
		of     any
		want   uint64
	}{
		{"eth_getBalance", from.Address, 0}, {"eth_getTransactionCount", from.Address, 1}, {"eth_getCode", from.Address, 0},
		{"eth_call", object{"to": seven}, 7}, {"eth_estimateGas", object{"to": from.Address}, 21_000},
		{"eth_call", object{"to": heavy}, 7},
	} {
		if got, err := c.Try(read.method, read.of, at); err != nil || testnet.Quantity(got) != read.want {
			t.Errorf("%s gave %s and %v", read.method, got, err)
		}
	}

	// A call that looks at its block must still see that of the position.
	n.Do(launch.Start, "role:history")
	n.AwaitReady("role:history")
	heavyNumber := object{heavy.Hex(): object{"code": returning(loop + "43")}}
	if got := c.Call("eth_call", object{"to": heavy}, at, heavyNumber); testnet.Quantity(got) != testnet.Quantity(block.Get("number")) {
		t.Errorf("its number is %s, and a heavy call saw %s", block.Get("number").Str, got)
	}
	for contract, field := range map[common.Address]string{number: "number", timestamp: "timestamp", parentHash: "parentHash"} {
		if got := c.Call("eth_call", object{"to": contract}, at).Str; common.HexToHash(got) != common.HexToHash(block.Get(field).Str) {
			t.Errorf("its %s is %s, and a call saw %s", field, block.Get(field).Str, got)
		}
	}
}
