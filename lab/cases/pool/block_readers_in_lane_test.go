//go:build slow

package pool_test

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// This is txpool's TestCallsThatReadTheBlockDoNotStopTheLane on real processes, with eight addresses.
// That one is exact. This one needs the lane to miss a block while it has a queue, and four cores that are otherwise idle.
//
// GOMAXPROCS gives the lane the six cores that it takes on a machine with twelve. On a small machine the gateways would be too slow to give it
// a queue, so the calls are cheap until a flag is set, and wait in the lane for their senders' first nonces. Then each takes 1.4M gas.
// After that burst, four calls a second come for 30 s. A sender's quick nonces go to the lane.
func TestCallsThatReadTheBlockDoNotStopARealLane(t *testing.T) {
	const gas, number = 0x5a, 0x43 // opcodes
	for name, seed := range map[string]byte{"control": gas, "NUMBER": number} {
		t.Run(name, func(t *testing.T) {
			flag, burner, counter, somewhere := testnet.NewKey(), testnet.AddressIn(0, 2, "burner"), testnet.AddressIn(1, 2, "counter"), testnet.AddressIn(0, 2, "somewhere")
			// If the flag's account exists, it runs 1,400,000 rounds of BLAKE2F, on its caller's address and the seed.
			code := slices.Concat([]byte{0x73}, testnet.Address(flag).Bytes(), common.FromHex("3f601a57005b"),
				common.FromHex("62155cc060e01b5f52"+"33602052"), []byte{seed}, common.FromHex("604052"+"5f5f60d55f60095afa"))
			n := testnet.Start(t, devnet.Config{Env: []string{"GOMAXPROCS=12"}, Shape: cluster.Shape{Groups: 2, Replicas: 1, Gateways: 2, Lanes: 1}, Genesis: map[common.Address]cluster.Account{
				burner: {Code: code}, counter: {Code: common.FromHex("5f546001015f55")},
			}}, testnet.WithLinks)
			clients := n.Clients(90 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
			defer cancel()
			batchOf := func(to common.Address, keys []*ecdsa.PrivateKey, nonces ...uint64) (batch []rpc.BatchElem) {
				for _, key := range keys {
					for _, nonce := range nonces {
						batch = append(batch, rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{testnet.Sign(key, nonce, &to, nil)}, Result: new(json.RawMessage)})
					}
				}
				return batch
			}
			var unanswered atomic.Int64
			send := func(client *rpc.Client, batch []rpc.BatchElem) {
				if client.BatchCallContext(ctx, batch) != nil {
					unanswered.Add(1)
				}
			}
			one := func() []*ecdsa.PrivateKey { return []*ecdsa.PrivateKey{testnet.NewKey()} }
			var hostile [8]*rpc.Client
			for i := range hostile {
				hostile[i] = n.ClientAt(i%2, byte(2+i), "").RPC
				send(hostile[i], batchOf(burner, one(), 0, 1, 2))
			}

			var sends sync.WaitGroup
			var early, first [len(hostile)][]rpc.BatchElem
			for i := range hostile {
				var keys []*ecdsa.PrivateKey
				for range 12 {
					keys = append(keys, testnet.NewKey())
				}
				early[i], first[i] = batchOf(burner, keys, 1, 2), batchOf(somewhere, keys, 0)
			}
			for i, client := range hostile {
				sends.Go(func() { send(client, early[i]) })
			}
			time.Sleep(250 * time.Millisecond)
			send(hostile[0], batchOf(somewhere, []*ecdsa.PrivateKey{flag}, 0))
			for i, client := range hostile {
				sends.Go(func() { send(client, first[i]) })
			}

			waits := make([]time.Duration, 60)
			for i := range waits {
				time.Sleep(500 * time.Millisecond)
				sends.Go(func() { send(hostile[i%len(hostile)], batchOf(burner, one(), 0, 1)) })
				sends.Go(func() {
					began := time.Now()
					send(clients[0].RPC, batchOf(counter, one(), 0, 1))
					waits[i] = time.Since(began)
				})
			}
			sends.Wait()

			slices.Sort(waits)
			median, longest := waits[len(waits)/2], waits[len(waits)-1]
			t.Logf("another client's light calls usually waited for %v, and at most for %v; %d batches had no answer after 45 s", median, longest, unanswered.Load())
			if unanswered.Load() > 0 {
				t.Error("the lane has not recovered from the burst")
			}
		})
	}
}
