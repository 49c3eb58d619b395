//go:build slow

package reads_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// Nothing fails here. A contract that emits events is moved back and forth, while a client of another
// gateway asks for its events in the latest block. Each answer has to have all that the block's receipts have.
func TestGetLogsOfTheLatestBlockFollowsAMove(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 2}})
	sender, reader, operator := n.client(0), n.client(1), n.Dial()

	var over atomic.Bool
	var running sync.WaitGroup
	for range 8 {
		running.Go(func() {
			for from := newAccount(); !over.Load(); time.Sleep(rand.N(10 * time.Millisecond)) {
				if _, err := sender.Try("eth_sendRawTransactionSync", from.Sign(&emitter, nil)); err != nil {
					t.Errorf("sending: %v", err)
					return
				}
			}
		})
	}
	answers := map[string]int{} // how many events each block was said to have
	running.Go(func() {
		for !over.Load() {
			events, err := reader.Try("eth_getLogs", object{"address": emitter, "fromBlock": "latest", "toBlock": "latest"})
			if number := events.Get("0.blockNumber").Str; err == nil && number != "" && answers[number] == 0 {
				answers[number] = len(events.Array())
			}
		}
	})
	const moves = 20
	home := operator.Placement().GroupOf(emitter)
	for i := range entry.Group(moves) {
		n.move(operator, emitter, (home+i+1)%2)
		time.Sleep(rand.N(100 * time.Millisecond))
	}
	over.Store(true)
	running.Wait()

	wrong := 0
	for number, given := range answers {
		inReceipts := 0
		for _, receipt := range sender.Call("eth_getBlockReceipts", number).Array()[1:] { // after the opening transaction
			inReceipts += len(receipt.Get("logs").Array())
		}
		if given != inReceipts {
			wrong++
			later := reader.Call("eth_getLogs", object{"address": emitter, "fromBlock": number, "toBlock": number})
			t.Errorf("eth_getLogs gave %d events for block %s, whose receipts have %d; asked again, it gives %d", given, number, inReceipts, len(later.Array()))
		}
	}
	t.Logf("%d moves, %d blocks asked for, %d answered wrongly", moves, len(answers), wrong)
}

// One relay is cut off from the sequencers. A gateway that prefers it goes on serving through the others,
// but never hears of a group that is added meanwhile, and leaves that group's events out of its answers.
func TestGetLogsCoversAGroupThatWasAdded(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1, Relays: 1, Gateways: 2}}, testnet.WithLinks)
	reader, from := n.client(0), newAccount()
	reader.emit(from, 1)
	filter := reader.Call("eth_newFilter", object{"topics": []any{common.Hash{31: 2}}}).Str

	mend := n.Links.Part([]string{"relay-0"}, n.Role(cluster.Sequencer))

	// The operator adds a group and a gateway, and moves the contract to that group.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	editor := n.Editor()
	added := []cluster.Node{{Name: "host-2-0", Role: cluster.Host, Group: 2}, {Name: "gateway-2", Role: cluster.Gateway}}
	n.Must(editor.Add(ctx, added, "", true))
	n.File = editor.File
	n.move(n.Dial(), emitter, 2)

	receipt := n.client(2).emit(from, 2)
	if len(receipt.Get("logs").Array()) != 1 {
		t.Fatalf("setting up: %s", receipt.Raw)
	}
	// An error would be no wrong answer.
	block := receipt.Get("blockNumber").Str
	if events, err := reader.Try("eth_getLogs", object{"fromBlock": "0x0", "toBlock": block}); err == nil && !slices.Equal(numbersOf(events), []int{1, 2}) {
		t.Errorf("eth_getLogs up to block %s gave the events %v and no error; want [1 2]", block, numbersOf(events))
	}
	first, err := reader.Try("eth_getFilterChanges", filter)
	t.Logf("the poll at that gateway: %v, error %v", numbersOf(first), err)
	mend()
	time.Sleep(2 * time.Second)
	if events := reader.Call("eth_getLogs", object{"fromBlock": "0x0", "toBlock": block}); !slices.Equal(numbersOf(events), []int{1, 2}) {
		t.Fatalf("setting up: once the cut is mended, eth_getLogs gives %v", numbersOf(events))
	}
	second := reader.Call("eth_getFilterChanges", filter)
	if polled := slices.Concat(numbersOf(first), numbersOf(second)); !slices.Contains(polled, 2) {
		t.Errorf("the filter has skipped event 2 for good: its polls gave %v", polled)
	}
}

// A group is cut off from the log, but not from the gateway. Other groups' events go on, and
// have to be served: that group's own can be reproduced from the log, as they are if it is paused.
func TestEventsGoOnWhileAGroupIsCutOffFromTheLog(t *testing.T) {
	for _, outage := range []string{"paused", "cut off from the log"} {
		t.Run(outage, func(t *testing.T) {
			other := testnet.AddressIn(1-placement.ByHash(emitter, 2), 2, "other")
			genesis := map[common.Address]cluster.Account{other: {Nonce: 1, Code: emitterCode}}
			n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1}, Genesis: genesis}, testnet.WithLinks)
			c, from, busy := n.client(0), newAccount(), newAccount()
			c.emit(from, 1)
			events, subscription := n.subscribe(0, object{"topics": []any{common.Hash{31: 2}}})

			// One transaction on the other group's contract is saved just after that group has stopped hearing the log.
			c.Call("eth_sendRawTransactionSync", busy.Sign(&other, nil))
			host := fmt.Sprintf("host-%d-0", placement.ByHash(other, 2))
			if outage == "paused" {
				n.Do(launch.Pause, host)
			} else {
				n.Links.Part([]string{host}, n.Role(cluster.Sequencer))
			}
			c.Call("eth_sendRawTransactionSync", busy.Sign(&other, nil))
			time.Sleep(3 * time.Second)
			block, began := c.emit(from, 2).Get("blockNumber").Str, time.Now()

			found, err := c.Try("eth_getLogs", object{"fromBlock": block, "toBlock": block})
			if !slices.Equal(numbersOf(found.Get(`#(transactionIndex!="0x0")#`)), []int{2}) {
				t.Errorf("eth_getLogs of block %s gave %v after %v, with error %v", block, numbersOf(found), time.Since(began).Round(time.Second), err)
			}
			select {
			case <-events:
			case <-subscription.Err():
			case <-time.After(5 * time.Second):
				t.Errorf("%v after the event's receipt, the subscription has neither got it nor been closed", time.Since(began).Round(time.Second))
			}
		})
	}
}
