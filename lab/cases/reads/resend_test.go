//go:build slow

package reads_test

import (
	"encoding/json"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The socket also carries a flood of resends for a group that stays paused.
func TestAResendIsServedOnceAnotherCallHasGotItsReceipt(t *testing.T) {
	const groups, sends, patience = 3, 20, 200 * time.Millisecond
	contractIn := func(g entry.Group) common.Address { return testnet.AddressIn(g, groups, "contract") }
	callIn := func(g entry.Group) hexutil.Bytes {
		return testnet.Sign(testnet.NewKeyIn(0, groups), 0, new(contractIn(g)), make([]byte, 32))
	}
	counter := cluster.Account{Nonce: 1, Code: common.FromHex("5f546001015f5500")} // adds one to slot 0
	n := start(t, devnet.Config{
		Shape:   cluster.Shape{Sequencers: 1, Groups: groups, Replicas: 1, Gateways: 1},
		Genesis: map[common.Address]cluster.Account{contractIn(1): counter, contractIn(2): counter},
	})
	n.Do(launch.Pause, "host-1-0", "host-2-0")
	socket, stuck := n.Socket(0, 1), callIn(2)
	var raws []hexutil.Bytes
	for range sends {
		raws = append(raws, callIn(1))
		if socket.Send(raws[len(raws)-1], patience) == nil {
			t.Fatal("setting up: it ran without its group")
		}
	}
	var waiting sync.WaitGroup
	for _, raw := range raws {
		waiting.Go(func() {
			if _, err := n.Client(0).Within(time.Minute).Try("eth_sendRawTransactionSync", raw); err != nil {
				t.Error(err)
			}
		})
	}
	testnet.Repeat(t, 10*time.Millisecond, func() error {
		for range 200 {
			socket.Start(func(json.RawMessage, error) {}, "eth_sendRawTransactionSync", stuck, patience.Milliseconds())
		}
		return nil
	})
	n.Do(launch.Resume, "host-1-0")
	waiting.Wait()
	for _, raw := range raws {
		waiting.Go(func() {
			if err := socket.Send(raw, patience); err != nil {
				t.Error(err)
			}
		})
	}
	waiting.Wait()
}
