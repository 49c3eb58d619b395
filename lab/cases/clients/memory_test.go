//go:build slow

package clients_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

const (
	// The limits let one client hold 256 MiB of requests and as much of replies, and a gateway keeps up to 768 MiB of garbage.
	allowedMiB = 3000
	// The test kills a gateway that has this much, as the kernel would do sooner or later.
	machineMiB = 6000
)

// measure runs an attack until it returns, the time is up or the gateway has outgrown machineMiB.
func measure(t *testing.T, n *testnet.Net, lasts time.Duration, attack func(context.Context), sentBytes *atomic.Int64) {
	gateway := n.Node("gateway-0")
	pid := n.Process(gateway.Name).PID
	before, began := testnet.ResidentMiB(pid), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	go func() {
		defer cancel()
		attack(ctx)
	}()
	peak := before
	for ; ctx.Err() == nil && peak < machineMiB; time.Sleep(10 * time.Millisecond) {
		peak = max(peak, testnet.ResidentMiB(pid))
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	if peak >= machineMiB {
		n.Do(launch.Kill, gateway.Name)
	}
	report := t.Logf
	if peak > allowedMiB {
		report = t.Errorf
	}
	report("one client without a key sent %d KiB, and took the gateway from %d MiB to %d MiB in %v", sentBytes.Load()>>10, before, peak, took)
}

// Forty calls, each within requestBytes, and together within the client's share of heldBytes.
func TestSimulationsDoNotFillAGatewaysMemory(t *testing.T) {
	const calls = 40
	n := testnet.Init(t)
	attacker := n.ClientAt(0, attackerHost, "")
	body := []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_simulateV1","params":[{"blockStateCalls":[{"calls":[` + strings.Repeat("{},", 1_700_000) + `{}]}]}]}`)
	var sent atomic.Int64
	measure(t, n, 40*time.Second, func(ctx context.Context) {
		replies := make(chan []byte, calls)
		for range calls {
			sent.Add(int64(len(body)))
			go func() {
				reply, _ := attacker.Post(ctx, body)
				replies <- reply
			}()
		}
		for range calls {
			<-replies
		}
	}, &sent)
}

// Batches of 2 KB whose elements are no calls, on sockets whose replies are read.
func TestSmallBatchesDoNotFillAGatewaysMemory(t *testing.T) {
	const sockets, batchesEach = 4, 30_000
	n := testnet.Init(t)
	attacker := n.ClientAt(0, attackerHost, "")
	batch := []byte("[" + strings.Repeat("0,", 999) + "0]")
	var sent atomic.Int64
	measure(t, n, 40*time.Second, func(ctx context.Context) {
		closed := make(chan struct{}, sockets)
		for range sockets {
			conn, err := attacker.WebSocket()
			if err != nil {
				t.Error(err)
				return
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			go func() {
				for i := 0; i < batchesEach && conn.WriteMessage(websocket.TextMessage, batch) == nil; i++ {
					sent.Add(int64(len(batch)))
				}
			}()
			go func() {
				_, _ = io.Copy(io.Discard, conn.NetConn())
				closed <- struct{}{}
			}()
		}
		for range sockets {
			<-closed
		}
	}, &sent)
}

// Calls that read many slots put their client in debt for keys. Its other calls, which return megabytes and
// read one slot, then wait for that debt with their results in hand.
func TestWaitingCallsDoNotFillAGatewaysMemory(t *testing.T) {
	n := testnet.Init(t)
	attacker, contract := n.ClientAt(0, attackerHost, ""), common.Address{0xcc}
	callOf := func(code ...any) []byte {
		return testnet.Request("eth_call", map[string]any{"to": contract}, "latest", map[common.Address]any{contract: map[string]any{"code": hexutil.Bytes(testnet.Assemble(code...))}})
	}
	reader := callOf(10_000, testnet.Label("loop"), vm.DUP1, vm.SLOAD, vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, testnet.To("loop"), vm.JUMPI)
	returner := callOf(4_900_000, vm.MLOAD, 0, vm.SLOAD, 4_900_000, 0, vm.RETURN)
	var sent atomic.Int64
	measure(t, n, 40*time.Second, func(ctx context.Context) {
		post := func(body []byte) {
			sent.Add(int64(len(body)))
			go attacker.Post(ctx, body)
		}
		for range 500 {
			post(reader)
		}
		time.Sleep(9 * time.Second)
		for i := 0; i < 3000 && ctx.Err() == nil; i++ {
			post(returner)
			time.Sleep(2 * time.Millisecond)
		}
		<-ctx.Done()
	}, &sent)
}
