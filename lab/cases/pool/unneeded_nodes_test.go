//go:build slow

package pool_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// "While a group is down, … everything else goes on, its logs and receipts included" (docs/developers.md).
//
// A transaction writes to groups 0 and 1, and another only to group 0. Then group 0 is paused, and both receipts are asked for again and
// again while they pass out of the retention and into history. Every answer should come, though the group stays paused.
func TestReceiptsOutliveTheirGroupWhileTheyArePruned(t *testing.T) {
	const groups, retention = 3, 4 * time.Second
	both, second := testnet.AddressIn(0, groups, "both"), testnet.AddressIn(1, groups, "second")
	alone, other := testnet.AddressIn(0, groups, "alone"), testnet.AddressIn(1, groups, "other")
	callsSecond := slices.Concat(common.FromHex("5f5f5f5f5f73"), second[:], common.FromHex("5af150"))
	counter := cluster.Account{Nonce: 1, Code: counterCode}
	n := testnet.Start(t, devnet.Config{
		Shape: cluster.Shape{Sequencers: 1, Gateways: 1, Groups: groups, Replicas: 1}, Retention: retention,
		Genesis: map[common.Address]cluster.Account{both: {Nonce: 1, Code: slices.Concat(callsSecond, counterCode)}, second: counter, alone: counter, other: counter},
	}, testnet.WithLinks)
	clients := n.Clients(0)
	type sent struct {
		name string
		raw  hexutil.Bytes
		testnet.Receipt
	}
	var all []*sent
	for range 20 { // over two seconds, so that some are pruned at each moment
		for name, to := range map[string]common.Address{"groups 0 and 1": both, "group 0 alone": alone} {
			tx := &sent{name: name, raw: smallCall(to)}
			n.Must(clients[0].Within(20*time.Second).Get(&tx.Receipt, "eth_sendRawTransactionSync", tx.raw))
			all = append(all, tx)
		}
		time.Sleep(100 * time.Millisecond)
	}
	n.Do(launch.Pause, launch.Group(0))

	var asking sync.WaitGroup
	var mu sync.Mutex
	asked, hung := 0, map[string]int{}
	for i, end := 0, time.Now().Add(3*retention); time.Now().Before(end); i++ {
		if i%10 == 0 { // the log goes on
			n.Must(clients[0].Within(20*time.Second).Get(nil, "eth_sendRawTransactionSync", smallCall(other)))
		}
		tx := all[len(all)-1-i/3%len(all)]
		question := [][]any{
			{"eth_getTransactionReceipt", tx.TransactionHash},
			{"eth_getLogs", map[string]any{"address": []common.Address{both, alone}, "fromBlock": tx.BlockNumber, "toBlock": tx.BlockNumber}},
			{"eth_sendRawTransactionSync", tx.raw},
		}[i%3]
		asking.Go(func() {
			var answer json.RawMessage
			err := clients[0].Within(10*time.Second).Get(&answer, question[0].(string), question[1])
			mu.Lock()
			defer mu.Unlock()
			if asked++; err != nil || !strings.Contains(string(answer), tx.TransactionHash.Hex()) {
				hung[fmt.Sprintf("%s of a transaction of %s: %v", question[0], tx.name, err)]++
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	asking.Wait()
	for what, times := range hung {
		t.Errorf("%d times in %d calls, no answer within 10 s while group 0 was paused: %s", times, asked, what)
	}
}

// "No transaction waits for history", and while every history node is down "sends and recent reads work" (docs/history.md).
//
// Each transaction is new, and goes to three gateways at once, as from a client that hedges or a load balancer that retries.
func TestANewTransactionAtSeveralGatewaysNeedsNoHistory(t *testing.T) {
	const gateways = 3
	mint := testnet.AddressIn(0, 1, "mint")
	n := testnet.Start(t, devnet.Config{
		Shape: cluster.Shape{Sequencers: 3, Gateways: gateways, Groups: 1, Replicas: 1}, Retention: 2 * time.Second,
		Genesis: map[common.Address]cluster.Account{mint: {Nonce: 1, Code: mintCode().Bytes()}},
	}, testnet.WithLinks)
	clients := n.Clients(0)
	var first testnet.Receipt
	n.Must(clients[0].Within(20*time.Second).Get(&first, "eth_sendRawTransactionSync", smallCall(mint)))
	sendFor := func(d time.Duration) (sends int, failures []error) {
		var sending sync.WaitGroup
		var mu sync.Mutex
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			raw := smallCall(mint)
			for g := range gateways {
				sends++
				sending.Go(func() {
					if err := clients[g].Within(4*time.Second).Get(nil, "eth_sendRawTransactionSync", raw); err != nil {
						mu.Lock()
						defer mu.Unlock()
						failures = append(failures, err)
					}
				})
			}
		}
		sending.Wait()
		return sends, failures
	}
	if sends, failures := sendFor(8 * time.Second); len(failures) > 0 { // meanwhile the relays prune their first blocks
		t.Fatalf("the test's premise fails: with history up, %d of %d sends failed: %v", len(failures), sends, failures[0])
	}
	n.Do(launch.Kill, "role:history")
	if sends, failures := sendFor(5 * time.Second); len(failures) > 0 {
		t.Errorf("with history down, %d of %d sends had no receipt within 4 s: %v", len(failures), sends, failures[0])
	}
}

// counterCode adds one to slot 0, and emits an event.
var counterCode = common.FromHex("5f546001015f55" + "5f5fa0" + "00")

// smallCall returns a new account's call, with little gas.
func smallCall(to common.Address) hexutil.Bytes {
	return testnet.Dev.Sign(testnet.NewKey(), 0, &to, 500_000, nil)
}
