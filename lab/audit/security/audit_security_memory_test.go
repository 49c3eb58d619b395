//go:build slow

package security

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
)

const (
	// The limits let one client hold 256 MiB of requests and as much of replies, and a gateway keeps up to 768 MiB of garbage.
	secAllowedMiB = 3000
	// The test kills a gateway that has this much, as the kernel would do sooner or later.
	secMachineMiB = 6000
)

// secMeasure runs an attack until it returns, the time is up or the gateway has outgrown secMachineMiB.
func secMeasure(t *testing.T, n *secNetwork, lasts time.Duration, attack func(context.Context), sentBytes *atomic.Int64) {
	gateway := n.gateway(0)
	pid := n.do(launch.Status, gateway).PID
	before, began := secResidentMiB(pid), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	go func() {
		defer cancel()
		attack(ctx)
	}()
	peak := before
	for ; ctx.Err() == nil && peak < secMachineMiB; time.Sleep(10 * time.Millisecond) {
		peak = max(peak, secResidentMiB(pid))
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	if peak >= secMachineMiB {
		n.do(launch.Kill, gateway)
	}
	report := t.Logf
	if peak > secAllowedMiB {
		report = t.Errorf
	}
	report("one client without a key sent %d KiB, and took the gateway from %d MiB to %d MiB in %v", sentBytes.Load()>>10, before, peak, took)
}

// Forty calls, each within requestBytes, and together within the client's share of heldBytes.
func TestAuditSimulationsDoNotFillAGatewaysMemory(t *testing.T) {
	const calls = 40
	n := secStart(t)
	attacker := n.client(0, secAttackerIP, "")
	body := []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_simulateV1","params":[{"blockStateCalls":[{"calls":[` + strings.Repeat("{},", 1_700_000) + `{}]}]}]}`)
	var sent atomic.Int64
	secMeasure(t, n, 40*time.Second, func(ctx context.Context) {
		replies := make(chan []byte, calls)
		for range calls {
			sent.Add(int64(len(body)))
			go func() {
				reply, _ := attacker.post(ctx, body)
				replies <- reply
			}()
		}
		for range calls {
			<-replies
		}
	}, &sent)
}

// Batches of 2 KB whose elements are no calls, on sockets whose replies are read.
func TestAuditSmallBatchesDoNotFillAGatewaysMemory(t *testing.T) {
	const sockets, batchesEach = 4, 30_000
	n := secStart(t)
	attacker := n.client(0, secAttackerIP, "")
	batch := []byte("[" + strings.Repeat("0,", 999) + "0]")
	var sent atomic.Int64
	secMeasure(t, n, 40*time.Second, func(ctx context.Context) {
		closed := make(chan struct{}, sockets)
		for range sockets {
			conn, err := attacker.socket()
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
func TestAuditWaitingCallsDoNotFillAGatewaysMemory(t *testing.T) {
	n := secStart(t)
	attacker, contract := n.client(0, secAttackerIP, ""), common.Address{0xcc}
	callOf := func(code ...any) []byte {
		return secRequest("eth_call", map[string]any{"to": contract}, "latest", map[common.Address]any{contract: map[string]any{"code": hexutil.Bytes(secAssemble(code...))}})
	}
	reader := callOf(10_000, secLabel("loop"), vm.DUP1, vm.SLOAD, vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, secTo("loop"), vm.JUMPI)
	returner := callOf(4_900_000, vm.MLOAD, 0, vm.SLOAD, 4_900_000, 0, vm.RETURN)
	var sent atomic.Int64
	secMeasure(t, n, 40*time.Second, func(ctx context.Context) {
		post := func(body []byte) {
			sent.Add(int64(len(body)))
			go attacker.post(ctx, body)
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
