//go:build slow

package clients_test

import (
	"context"
	"encoding/json"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/gorilla/websocket"

	"weft.dev/weft/lab/testnet"
)

// One client without a key has a few dozen subscriptions that match nothing, and emits events that nearly
// match them, within its share of gas. Another client's subscription must still get its own events in time.
func TestSubscriptionsThatMatchNothingDoNotHoldUpOthersEvents(t *testing.T) {
	const lasts, allowed = 30 * time.Second, 5 * time.Second
	for _, subscriptions := range []int{0, 55} {
		t.Run(map[bool]string{true: "control", false: "attack"}[subscriptions == 0], func(t *testing.T) {
			n := testnet.Init(t)
			team := n.ClientAt(0, bystanderHost, n.Operate("team", "add", "shop"))
			shop := deploy(team, testnet.Assemble(0, 0, vm.LOG0))
			listener := subscribe(t, team, 1, map[string]any{"address": shop})
			var mu sync.Mutex
			heardAt, receiptAt := map[common.Hash]time.Time{}, map[common.Hash]time.Time{}
			go func() {
				for {
					var event struct {
						Params struct {
							Result struct{ TransactionHash common.Hash }
						}
					}
					if listener.ReadJSON(&event) != nil {
						return
					}
					mu.Lock()
					heardAt[event.Params.Result.TransactionHash] = time.Now()
					mu.Unlock()
				}
			}()

			// Each list has the events' topic, 1,000, at its end, but for the last, which lacks it.
			topics := make([][]common.Hash, 4)
			for i := range topics {
				for value := 1; value <= 1000-i/3; value++ {
					topics[i] = append(topics[i], common.BigToHash(big.NewInt(int64(value))))
				}
			}
			attacker := n.ClientAt(0, attackerHost, "")
			subscribe(t, attacker, subscriptions, map[string]any{"topics": topics})
			emit := testnet.Assemble(testnet.Label("loop"), 1000, vm.DUP1, vm.DUP1, vm.DUP1, 0, 0, vm.LOG4, 5000, vm.GAS, vm.GT, testnet.To("loop"), vm.JUMPI)
			ctx, cancel := context.WithTimeout(t.Context(), lasts)
			defer cancel()
			go func() {
				for ticks := time.Tick(150 * time.Millisecond); ctx.Err() == nil; <-ticks {
					go attacker.Send(ctx, testnet.Private.Sign(testnet.NewKey(), 0, nil, 1_400_000, emit))
				}
			}()
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				receipt := team.MustSend(testnet.Private.Sign(testnet.NewKey(), 0, &shop, 50_000, nil))
				receiptAt[receipt.TransactionHash] = time.Now()
			}
			time.Sleep(time.Second)

			mu.Lock()
			defer mu.Unlock()
			var worst time.Duration
			for hash, at := range receiptAt {
				if heard, ok := heardAt[hash]; ok {
					worst = max(worst, heard.Sub(at))
				} else {
					worst = max(worst, time.Since(at))
				}
			}
			report := t.Logf
			if worst > allowed {
				report = t.Errorf
			}
			report("the other team has heard %d of its %d events, and waited for up to %v after the receipt", len(heardAt), len(receiptAt), worst.Round(time.Millisecond))
		})
	}
}

// subscribe asks for so many subscriptions to logs on a new socket. It does not mind if some are turned away.
func subscribe(t *testing.T, c *testnet.Client, count int, filter any) *websocket.Conn {
	conn := c.WebSocket()
	for i := range count {
		var reply struct{ Error json.RawMessage }
		if conn.WriteMessage(websocket.TextMessage, testnet.Request("eth_subscribe", "logs", filter)) != nil || conn.ReadJSON(&reply) != nil || reply.Error != nil {
			t.Logf("subscription %d was turned away: %s", i+1, reply.Error)
			break
		}
	}
	return conn
}
