//go:build slow

package clients_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

const (
	// The limits let one client hold 256 MiB of requests and as much of replies, and a gateway keeps up to 768 MiB of garbage.
	allowedMiB = 3000
	// allowedOnDevMiB is for the smaller attacks on a dev network: that client's part twice over, for the garbage collector, and as much again.
	allowedOnDevMiB = 2048
)

func startSmallest(t *testing.T) *testnet.Net {
	return testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
}

// measure runs an attack until it returns, the time is up, or the gateway has outgrown mostMiB. The test ends there, to spare the machine.
func measure(n *testnet.Net, lasts time.Duration, mostMiB int, attack func(context.Context, *testnet.Client)) {
	pid, began := n.Process("gateway-0").PID, time.Now()
	ctx, cancel := context.WithTimeout(n.T.Context(), lasts)
	defer cancel()
	go func() {
		defer cancel()
		attack(ctx, n.ClientAt(0, attackerHost, ""))
	}()
	testnet.Within(lasts, func() bool { return ctx.Err() != nil || testnet.PeakMiB(pid) > mostMiB })
	peak := testnet.PeakMiB(pid)
	if n.T.Logf("one client without a key took the gateway to %d MiB in %v", peak, time.Since(began)); peak == 0 || peak > mostMiB {
		n.T.Errorf("the gateway has died, or passed %d MiB", mostMiB)
	}
}

// simulations sends so many requests of 5 MB at once. Each is within requestBytes, and forty are within the client's share of heldBytes.
func simulations(count int) func(context.Context, *testnet.Client) {
	body := []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_simulateV1","params":[{"blockStateCalls":[{"calls":[` + strings.Repeat("{},", 1_700_000) + `{}]}]}]}`)
	return func(ctx context.Context, attacker *testnet.Client) {
		var posts sync.WaitGroup
		for range count {
			posts.Go(func() { _, _ = attacker.Post(ctx, body) })
		}
		posts.Wait()
	}
}

func TestSimulationsDoNotFillAGatewaysMemory(t *testing.T) {
	measure(testnet.Init(t), 40*time.Second, allowedMiB, simulations(40))
}

func TestSimulationsKeepWithinTheGatewaysMemory(t *testing.T) {
	measure(startSmallest(t), 2*testnet.Patience, allowedOnDevMiB, simulations(16))
}

// repeated sends a request so many times on each of some sockets, whose replies are read.
func repeated(sockets, times int, request []byte) func(context.Context, *testnet.Client) {
	return func(ctx context.Context, attacker *testnet.Client) {
		for range sockets {
			conn := attacker.DrainedSocket()
			go func() {
				for i := 0; i < times && conn.WriteMessage(websocket.TextMessage, request) == nil; i++ {
				}
			}()
		}
		<-ctx.Done()
	}
}

// smallBatch has 2 KB, and a thousand elements that are no calls.
var smallBatch = []byte("[" + strings.Repeat("1,", 999) + "1]")

func TestSmallBatchesDoNotFillAGatewaysMemory(t *testing.T) {
	measure(testnet.Init(t), 40*time.Second, allowedMiB, repeated(4, 30_000, smallBatch))
}

func TestSmallBatchesKeepWithinTheGatewaysMemory(t *testing.T) {
	measure(startSmallest(t), 33*time.Second, allowedOnDevMiB, repeated(1, 100_000, smallBatch))
}

// callOf returns an eth_call of some code.
func callOf(code ...any) []byte {
	contract := common.Address{0xcc}
	return testnet.Request("eth_call", testnet.Object{"to": contract}, "latest", map[common.Address]any{contract: testnet.Object{"code": hexutil.Bytes(testnet.Assemble(code...))}})
}

// While a group is paused, one client makes 4,000 small calls. Each reads one of that group's slots, and returns 800 kB.
func TestWaitingCallsKeepWithinTheGatewaysMemory(t *testing.T) {
	n := startSmallest(t)
	n.Do(launch.Pause, "group:0")
	call, failure := callOf(0, vm.SLOAD, 800_000, 0, vm.RETURN), make(chan error, 1)
	measure(n, 28*time.Second, allowedOnDevMiB, func(ctx context.Context, attacker *testnet.Client) {
		conn := attacker.DrainedSocket()
		for range 4000 {
			if err := conn.WriteMessage(websocket.TextMessage, call); err != nil {
				failure <- err
				return
			}
		}
		<-ctx.Done()
	})
	if len(failure) > 0 {
		t.Errorf("the load was not sent: %v", <-failure)
	}
}

// Calls that read many slots put their client in debt for keys. Its other calls, which return megabytes and
// read one slot, then wait for that debt with their results in hand.
func TestWaitingCallsDoNotFillAGatewaysMemory(t *testing.T) {
	reader := callOf(10_000, testnet.Label("loop"), vm.DUP1, vm.SLOAD, vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, testnet.To("loop"), vm.JUMPI)
	returner := callOf(4_900_000, vm.MLOAD, 0, vm.SLOAD, 4_900_000, 0, vm.RETURN)
	measure(testnet.Init(t), 40*time.Second, allowedMiB, func(ctx context.Context, attacker *testnet.Client) {
		for range 500 {
			go attacker.Post(ctx, reader)
		}
		time.Sleep(9 * time.Second)
		for i := 0; i < 3000 && ctx.Err() == nil; i++ {
			go attacker.Post(ctx, returner)
			time.Sleep(2 * time.Millisecond)
		}
		<-ctx.Done()
	})
}
