//go:build slow

package reads_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/testnet"
)

// viem hangs up on a reply of over 10 MiB.
func TestBlockFiltersShareTheRoomOfABatchOfPolls(t *testing.T) {
	const blockFilters, blocks, events = 400, 80, 4500
	c := start(t, devnet.Config{Shape: smallest}).client(0)
	ids := []string{c.Call("eth_newFilter", object{}).Str}
	for range blockFilters {
		ids = append(ids, c.Call("eth_newBlockFilter").Str)
	}
	last := testnet.Quantity(c.Call("eth_blockNumber")) + blocks
	for range 45 { // small ones, since a page of events mostly ends with a transaction
		c.Call("eth_sendRawTransactionSync", testnet.Sign(testnet.NewKey(), 0, nil, hostile.Log(events/45, 1000)))
	}
	for testnet.Quantity(c.Call("eth_blockNumber")) < last {
		time.Sleep(50 * time.Millisecond)
	}
	lastHash := c.Call("eth_getBlockByNumber", rpc.BlockNumber(last), false).Get("hash").Str

	given, isDone := make([][]gjson.Result, len(ids)), make([]bool, len(ids))
	for deadline, left := time.Now().Add(testnet.Patience), len(ids); left > 0; {
		if time.Now().After(deadline) {
			t.Fatalf("%d filters have not caught up", left)
		}
		polls, bytes := make([]rpc.BatchElem, len(ids)), 0
		for i := range polls {
			polls[i] = rpc.BatchElem{Method: "eth_getFilterChanges", Args: []any{ids[i]}, Result: new(json.RawMessage)}
		}
		if err := c.RPC.BatchCall(polls); err != nil {
			t.Log(err) // no filter has moved
			continue
		}
		for i, poll := range polls {
			page := *poll.Result.(*json.RawMessage)
			bytes += len(page)
			for _, change := range gjson.ParseBytes(page).Array() {
				if change.Get("transactionIndex").Str == "0x0" { // an opening log
					continue
				}
				if given[i] = append(given[i], change); !isDone[i] && (change.Str == lastHash || len(given[i]) == events) {
					isDone[i], left = true, left-1
				}
			}
		}
		if bytes > 10<<20 {
			t.Fatalf("a batch gave %d bytes", bytes)
		}
	}
	numbers := map[string]uint64{}
	for i, hashes := range given[1:] {
		for n, hash := range hashes {
			if numbers[hash.Str] == 0 {
				numbers[hash.Str] = testnet.Quantity(c.Call("eth_getBlockByHash", hash.Str, false).Get("number"))
			}
			if first := numbers[hashes[0].Str]; first > last-blocks+1 || numbers[hash.Str] != first+uint64(n) {
				t.Fatalf("filter %d began with block %d, and its change %d is block %d", i, first, n, numbers[hash.Str])
			}
		}
	}
}
