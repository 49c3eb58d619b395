//go:build slow

package reads_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

// Two clients queue heavy calls, and then ask for four traces each. A third client's trace must not wait for their queues.
func TestATraceDoesNotWaitForOtherClientsHeavyCalls(t *testing.T) {
	for _, traces := range []int{0, 4} {
		t.Run(fmt.Sprint(traces, " traces each"), func(t *testing.T) {
			spinner := common.Address{0: 0xc0}
			n := start(t, devnet.Config{Shape: smallest, Genesis: map[common.Address]cluster.Account{
				spinner: {Nonce: 1, Code: common.FromHex("5b5f56")}, // loops until its gas is gone
			}})
			c := n.client(0)
			receipt := c.emit(newAccount(), 1)
			opening := c.Call("eth_getBlockByNumber", receipt.Get("blockNumber").Str, false).Get("transactions.0").Str

			sockets := []*websocket.Conn{n.ClientAt(0, 2, "").DrainedSocket(), n.ClientAt(0, 3, "").DrainedSocket()}
			send := func(times int, method, params string) {
				for _, socket := range sockets {
					for range times {
						n.Must(socket.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)))
					}
				}
			}

			send(500, "eth_call", fmt.Sprintf(`{"to":"%s"}`, spinner))
			time.Sleep(3 * time.Second)
			send(500, "eth_call", fmt.Sprintf(`{"to":"%s"}`, spinner))
			time.Sleep(time.Second)
			send(traces, "debug_traceTransaction", fmt.Sprintf(`%q`, opening))
			time.Sleep(time.Second)

			began := time.Now()
			_, err := c.Try("debug_traceTransaction", receipt.Get("transactionHash").Str, object{"tracer": "callTracer"})
			if took := time.Since(began).Round(time.Millisecond); err != nil || took > 10*time.Second {
				t.Errorf("the third client's trace took %v, with error %v", took, err)
			} else {
				t.Logf("the third client's trace took %v", took)
			}
		})
	}
}
