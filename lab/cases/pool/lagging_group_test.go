//go:build slow

package pool_test

import (
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// One group's only host runs for a fifth of the time. A client keeps 500 first transactions of that group's accounts
// in flight, and the gateway gives their receipts without the host. It must not get ever further ahead of that.
func TestFirstTransactionsDoNotLeaveARealHostBehind(t *testing.T) {
	const inFlight, runsFor, stopsFor = 500, 15 * time.Millisecond, 60 * time.Millisecond
	hasher := testnet.AddressIn(0, groups, "hasher")
	code := program.New().Push(20)
	_, hash := code.Jumpdest()
	code.Push(32<<10).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.MSTORE).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(hash).Op(vm.JUMPI)
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Gateways: 1, Replicas: 1}, Genesis: map[common.Address]cluster.Account{hasher: {Code: code.Bytes()}}})
	host, socket := n.Hosts(1)[0], n.Socket(0, 2)

	var receipts, open atomic.Int64
	flood := func() (given, ran int) {
		for end := time.Now().Add(15 * time.Second); time.Now().Before(end); {
			n.Do(launch.Pause, host)
			stopped := time.Now()
			for open.Load() < inFlight && time.Since(stopped) < stopsFor {
				open.Add(1)
				socket.Start(func(_ json.RawMessage, err error) {
					if open.Add(-1); err == nil {
						receipts.Add(1)
					}
				}, "eth_sendRawTransactionSync", testnet.Dev.Sign(testnet.NewKeyIn(1, groups), 0, &hasher, 1_000_000, nil))
			}
			time.Sleep(stopsFor - time.Since(stopped))
			n.Do(launch.Resume, host)
			time.Sleep(runsFor)
		}
		count := n.Metric(host, `weft_host_executed_total{verdict="committed"}`)
		if count == 0 {
			t.Fatal("the host has run nothing, or does not say")
		}
		return int(receipts.Load()), int(count)
	}
	givenFirst, ranFirst := flood()
	given, ran := flood()
	t.Logf("the host had run %d of %d, and then %d of %d. %s", ranFirst, givenFirst, ran, given, n.Metrics("gateway-0", "brakes", "weft_gateway_waiting"))
	if given-givenFirst > 2*(ran-ranFirst) {
		t.Error("receipts are still given over twice as fast as the host runs the entries")
	}
}
