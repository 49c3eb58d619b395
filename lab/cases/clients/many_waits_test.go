//go:build slow

package clients_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// One client without a key sends the same transaction again and again, within its rate of calls. The transaction
// waits for a nonce, so all those calls wait too, and each has a time-out that ends at the same moment.
func TestManyWaitsForOneTransactionDoNotStopAGateway(t *testing.T) {
	gatherWaits(t, testnet.Init(t), testnet.Private, 100*time.Second, 950)
}

// A dev network has no limit on the rate, and a client's share of "sends" is 200,000.
func TestManyCallsForOneTransactionDoNotFreezeTheGateway(t *testing.T) {
	gatherWaits(t, testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: 3, Replicas: 1}}), testnet.Dev, 12*time.Second, 10_000)
}

func gatherWaits(t *testing.T, n *testnet.Net, chain testnet.Chain, lasts time.Duration, perSecond float64) {
	const allowed = 3 * time.Second
	plainCall := func() hexutil.Bytes { return chain.Sign(testnet.NewKey(), 0, &common.Address{0xee}, 21_000, nil) }
	attacker, key := n.ClientAt(0, attackerHost, ""), testnet.NewKey()
	others := n.ClientAt(0, bystanderHost, "").Stream(100*time.Millisecond, plainCall)
	conn := attacker.WebSocket()
	var timedOut, otherwise atomic.Int64
	go func() {
		for {
			_, reply, err := conn.ReadMessage()
			if err != nil {
				return
			} else if bytes.Contains(reply, []byte("timed out")) {
				timedOut.Add(1)
			} else {
				otherwise.Add(1)
			}
		}
	}()

	waiting := chain.Sign(key, 5000, &common.Address{0xee}, 21_000, nil)
	began := time.Now()
	end := began.Add(lasts + time.Second)
	sent, nonce := 0, uint64(0)
	for ; time.Since(began) < lasts; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Duration(nonce)*2*time.Second { // a sender whose nonces move is not refused for its gap
			go attacker.Send(t.Context(), chain.Sign(key, nonce, &common.Address{0xee}, 21_000, nil))
			nonce++
		}
		for ; sent < int(min(time.Since(began), lasts).Seconds()*perSecond); sent++ {
			if conn.WriteMessage(websocket.TextMessage, testnet.Request("eth_sendRawTransactionSync", waiting, max(time.Until(end).Milliseconds(), 1))) != nil {
				t.Log("the gateway has hung up")
				end, began = time.Now(), began.Add(-lasts)
				break
			}
		}
	}
	control, words := others.Take()
	t.Logf("while %d calls gathered, of which %d were answered: %s", sent, timedOut.Load()+otherwise.Load(), words)

	time.Sleep(time.Until(end) + 2*time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err := n.ClientAt(0, bystanderHost, "").Send(ctx, plainCall())
	time.Sleep(time.Second)
	longest, words := others.Take()
	t.Logf("when they timed out: %s", words)
	if longest > allowed || err != nil {
		t.Errorf("another address's plain transaction waited for %v (error: %v); before, the longest wait was %v", longest.Round(time.Millisecond), err, control.Round(time.Millisecond))
	}
}
