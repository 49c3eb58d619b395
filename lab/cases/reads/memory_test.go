//go:build slow

package reads_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// A gateway's defaults allow 512 MiB for requests, and as much for replies, of which one client gets half.
// mostMiB is that client's part twice over, for the garbage collector, and as much again for everything else.
const mostMiB = 2048

// watchMemory returns a channel that closes once the gateway has passed mostMiB. The tests stop there, to spare the machine.
func watchMemory(n *network) <-chan struct{} {
	passed := make(chan struct{})
	pid := n.Process("gateway-0").PID
	go func() {
		for n.T.Context().Err() == nil && testnet.PeakMiB(pid) <= mostMiB {
			time.Sleep(10 * time.Millisecond)
		}
		close(passed)
	}()
	return passed
}

func gatewaysPeakMiB(n *network) int {
	peak := testnet.PeakMiB(n.Process("gateway-0").PID)
	if peak == 0 {
		n.T.Fatal("the gateway has died")
	}
	return peak
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// One WebSocket sends batches of 2 kB, each of a thousand elements that are no calls, and reads every reply.
func TestSmallBatchesKeepWithinTheGatewaysMemory(t *testing.T) {
	n := start(t, devnet.Config{Shape: smallest})
	conn := n.bareSocket(0)
	go func() { _, _ = io.Copy(io.Discard, conn.NetConn()) }()

	passed, began, sent := watchMemory(n), time.Now(), 0
	batch := []byte("[" + strings.Repeat("1,", 999) + "1]")
	n.Must(conn.SetWriteDeadline(began.Add(30 * time.Second)))
	for ; sent < 100_000 && !isClosed(passed) && conn.WriteMessage(websocket.TextMessage, batch) == nil; sent++ {
	}
	select {
	case <-passed:
	case <-time.After(3 * time.Second):
	}
	if peak := gatewaysPeakMiB(n); peak > mostMiB {
		t.Errorf("after %d MiB of requests on one connection, in %v, the gateway has %d MiB", sent*len(batch)>>20, time.Since(began).Round(time.Millisecond), peak)
	}
}

// Sixteen requests of 5 MB, a third of what one client may have at a gateway at once, each list 1.7 million empty calls.
func TestSimulationsKeepWithinTheGatewaysMemory(t *testing.T) {
	n := start(t, devnet.Config{Shape: smallest})
	request := []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_simulateV1","params":[{"blockStateCalls":[{"calls":[` + strings.Repeat("{},", 1_700_000) + `{}]}]}]}`)
	const requests = 16
	passed, answered, began := watchMemory(n), make(chan struct{}), time.Now()
	var asking sync.WaitGroup
	for range requests {
		asking.Go(func() {
			if response, err := http.Post(n.URLs()[0], "application/json", bytes.NewReader(request)); err == nil {
				response.Body.Close()
			}
		})
	}
	go func() { asking.Wait(); close(answered) }()
	select {
	case <-passed:
	case <-answered:
	}
	if peak := gatewaysPeakMiB(n); peak > mostMiB {
		t.Errorf("%v after %d MiB of requests, the gateway has %d MiB", time.Since(began).Round(time.Millisecond), requests*len(request)>>20, peak)
	}
}

// While a group is paused, one client makes 4,000 small calls. Each reads one of that group's slots, and returns 800 kB.
func TestWaitingCallsKeepWithinTheGatewaysMemory(t *testing.T) {
	contract := common.Address{0: 0xc0}
	n := start(t, devnet.Config{Shape: smallest})
	n.Do(launch.Pause, "group:0")
	conn := n.bareSocket(0)
	go func() { _, _ = io.Copy(io.Discard, conn.NetConn()) }()

	const code, calls = "0x5f54620c35005ff3", 4000 // PUSH0 SLOAD PUSH3 800000 PUSH0 RETURN
	request := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"eth_call","params":[{"to":"%s"},"latest",{"%s":{"code":"%s"}}]}`, contract, contract, code)
	passed, began := watchMemory(n), time.Now()
	for range calls {
		n.Must(conn.WriteMessage(websocket.TextMessage, request))
	}
	select {
	case <-passed:
	case <-time.After(28 * time.Second):
	}
	if peak := gatewaysPeakMiB(n); peak > mostMiB {
		t.Errorf("%v after %d KiB of requests, the gateway has %d MiB", time.Since(began).Round(time.Millisecond), calls*len(request)>>10, peak)
	}
}
