//go:build slow

package clients_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"

	"weft.dev/weft/lab/testnet"
)

// One client without a key sends the same transaction again and again, within its rate of calls. The transaction
// waits for a nonce, so all those calls wait too, and each has a time-out that ends at the same moment.
func TestManyWaitsForOneTransactionDoNotStopAGateway(t *testing.T) {
	const lasts, perSecond, allowed = 100 * time.Second, 950, 3 * time.Second
	n := testnet.Init(t)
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

	waiting := testnet.Private.Sign(key, 5000, &common.Address{0xee}, 21_000, nil)
	began := time.Now()
	end := began.Add(lasts + time.Second)
	sent, nonce := 0, uint64(0)
	for ; time.Since(began) < lasts; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Duration(nonce)*2*time.Second { // a sender whose nonces move is not refused for its gap
			go attacker.Send(t.Context(), testnet.Private.Sign(key, nonce, &common.Address{0xee}, 21_000, nil))
			nonce++
		}
		for ; sent < int(time.Since(began).Seconds()*perSecond); sent++ {
			if conn.WriteMessage(websocket.TextMessage, testnet.Request("eth_sendRawTransactionSync", waiting, time.Until(end).Milliseconds())) != nil {
				t.Log("the gateway has hung up")
				end, began = time.Now(), began.Add(-lasts)
				break
			}
		}
	}
	control, words := others.Take()
	t.Logf("while %d calls gathered, of which %d were answered: %s", sent, timedOut.Load()+otherwise.Load(), words)
	if control > allowed/2 {
		t.Skip("the machine is too busy to tell")
	}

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
